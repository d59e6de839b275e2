// CREATE SEQUENCE and ALTER SEQUENCE.
#include "sql/access/access_checks.h"
#include "sql/ddl/ddl_statements.h"
#include "sql/ddl/sequence_definition.h"

namespace sidedb {
namespace {

Status apply_owner_option(const DdlContext& context, const SequenceOptions& options, Sequence& sequence) {
  const PgQuery__DefElem* option = options.find_option("owned_by");
  if (option == nullptr) return Ok{};
  const CatalogPointer catalog = context.get_catalog();
  if (is_identity_sequence(*catalog, sequence))
    return Error{ErrorCode::kFeatureNotSupported, "cannot change ownership of identity sequence"};
  const ParseNodeList name_parts = SIDEDB_NODE_LIST(*option->arg->list, items);
  if (name_parts.size() == 1 && get_string(*name_parts[0]) == "none") {
    sequence.owner_table = {};
    sequence.owner_column = {};
    return Ok{};
  }
  SIDEDB_ASSIGN(const QualifiedName name, read_member_relation_name(name_parts));
  SIDEDB_ASSIGN(const auto table, resolve_table(*catalog, name, context.get_search_path()));
  if (table->schema_name != sequence.schema_name) {
    return Error{ErrorCode::kObjectNotInPrerequisiteState, "sequence must be in same schema as table it is linked to"};
  }
  const RoleId owner = sequence.id ? get_object_access(*catalog->access, sequence.get_object_id()).owner
                                   : get_authorization(context.get_session()).get_current_roles().role;
  if (owner != get_object_access(*catalog->access, table->get_object_id()).owner) {
    return Error{ErrorCode::kObjectNotInPrerequisiteState, "sequence must have same owner as table it is linked to"};
  }
  SIDEDB_ASSIGN(const size_t column_index, resolve_column_name(*table, get_string(*name_parts.back())));
  sequence.owner_table = table->id;
  sequence.owner_column = table->columns[column_index].id;
  return Ok{};
}

}  // namespace

Task<Status> create_sequence(DdlContext& context, const PgQuery__CreateSeqStmt& statement) {
  SIDEDB_CO_TRY(co_await context.lock_schema_for(*statement.sequence));
  SIDEDB_CO_ASSIGN(const auto name, context.choose_relation_name(*statement.sequence, statement.if_not_exists != 0));
  if (!name) co_return Ok{};
  SIDEDB_CO_ASSIGN(const auto options, SequenceOptions::read(SIDEDB_NODE_LIST(statement, options), {"owned_by"}));
  Sequence sequence{.name = name->name, .schema_name = name->schema_name};
  SIDEDB_CO_TRY(options.apply(sequence, true));
  SIDEDB_CO_TRY(apply_owner_option(context, options, sequence));
  SIDEDB_CO_TRY(add_sequence(context, std::move(sequence)));
  co_return Ok{};
}

Task<Status> alter_sequence(DdlContext& context, const PgQuery__AlterSeqStmt& statement) {
  SIDEDB_CO_ASSIGN(const auto relation,
                   co_await context.lock_existing_relation(*statement.sequence, statement.missing_ok != 0));
  if (!relation) co_return Ok{};
  SIDEDB_CO_TRY(check_relation_kind(relation, RelationKind::kSequence));
  SIDEDB_CO_ASSIGN(const auto options, SequenceOptions::read(SIDEDB_NODE_LIST(statement, options), {"owned_by"}));
  Sequence sequence = *relation.sequence;
  SIDEDB_CO_TRY(apply_owner_option(context, options, sequence));
  co_return co_await change_sequence(context, std::move(sequence), options);
}

}  // namespace sidedb
