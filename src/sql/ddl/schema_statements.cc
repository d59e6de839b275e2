#include "sql/ddl/schema_statements.h"

#include "sql/access/access_statements.h"
#include "sql/ddl/column_definition.h"
#include "sql/ddl/ddl_statements.h"
#include "sql/ddl/materialized_views.h"
#include "sql/ddl/object_dropper.h"
#include "sql/ddl/sequence_definition.h"
#include "sql/ddl/user_object_statements.h"
#include "sql/parser/expression_text.h"
#include "sql/system/system_catalog.h"

namespace sidedb {
namespace {

// The tables, views and sequences.
std::set<ObjectId> list_relations(const Catalog& catalog, std::string_view schema_name) {
  std::set<ObjectId> relations;
  for (const auto& [id, table] : catalog.tables) {
    if (table->schema_name == schema_name && !table->is_staging) relations.insert(table->get_object_id());
  }
  for (const auto& [id, view] : catalog.views) {
    if (view->schema_name == schema_name) relations.insert(id);
  }
  for (const auto& [id, sequence] : catalog.sequences) {
    if (sequence.schema_name == schema_name) relations.insert(sequence.get_object_id());
  }
  return relations;
}

Status check_schema_name_unused(const Catalog& catalog, std::string_view name) {
  if (name.starts_with("pg_")) {
    return Error{ErrorCode::kReservedName, fmt::format("unacceptable schema name \"{}\"", name),
                 "The prefix \"pg_\" is reserved for system schemas."};
  }
  if (catalog.find_schema(name) == nullptr && name != "information_schema") return Ok{};
  return make_error(ErrorCode::kDuplicateSchema, "schema \"{}\" already exists", name);
}

// Defaults and the conditions of triggers name their sequences in their text.
Task<Status> set_sequence_name(DdlContext& context, Sequence sequence, const QualifiedName& name) {
  const CatalogPointer catalog = context.get_catalog();
  sequence.schema_name = name.schema_name;
  sequence.name = name.name;
  const auto map_name = [&](std::string_view text) -> Result<std::string> {
    SIDEDB_ASSIGN(const QualifiedName written_name, parse_qualified_name(text));
    const Sequence* named = find_relation(*catalog, written_name).sequence;
    return named != nullptr && named->id == sequence.id ? format_sequence_name(sequence) : std::string(text);
  };
  for (const auto& [map, table] : catalog->tables) {
    for (const Column& column : table->columns) {
      if (column.default_value.kind != DefaultKind::kExpression ||
          !does_default_use_sequence(*catalog, column, sequence.id))
        continue;
      SIDEDB_CO_ASSIGN(const std::string text, map_sequence_names(column.default_value.expression, map_name));
      SIDEDB_CO_TRY(co_await context.lock_table(table->get_object_id()));
      SIDEDB_CO_TRY(context.edit_column(table->get_object_id(), column.id,
                                        [&](Column& edited) { edited.default_value.expression = text; }));
    }
    for (size_t i = 0; i < table->triggers.size(); ++i) {
      const std::string& condition = table->triggers[i].condition;
      if (condition.empty()) continue;
      SIDEDB_CO_ASSIGN(const std::string text, map_sequence_names(condition, map_name));
      if (text == condition) continue;
      SIDEDB_CO_TRY(co_await context.lock_table(table->get_object_id()));
      SIDEDB_CO_TRY(
          context.edit_table(table->get_object_id(), [&](Table& edited) { edited.triggers[i].condition = text; }));
    }
  }
  co_return context.change_catalog(PutSequence{std::move(sequence), SequencePart::kAllButPosition});
}

}  // namespace

Task<Status> create_schema(DdlContext& context, const PgQuery__CreateSchemaStmt& statement) {
  if (statement.n_schema_elts > 0) co_return make_unsupported_error("CREATE SCHEMA with the definitions of objects");
  SIDEDB_CO_TRY(co_await context.lock_schema(SchemaLockMode::kAddition));
  const AccessPointer access = context.get_catalog()->access;
  RoleId owner = get_authorization(context.get_session()).get_current_roles().role;
  if (statement.authrole != nullptr) {
    SIDEDB_CO_ASSIGN(owner, resolve_role(context, *statement.authrole));
  }
  SIDEDB_CO_TRY(check_may_create_schema(context, owner));
  std::string name = *statement.schemaname == '\0' ? get_role_name(*access, owner) : statement.schemaname;
  if (const Status status = check_schema_name_unused(*context.get_catalog(), name); !status) {
    co_return context.fail_unless_skipped(
        status.get_error(), statement.if_not_exists != 0 && status.has_error(ErrorCode::kDuplicateSchema));
  }
  const ObjectId id(context.allocate_ids());
  SIDEDB_CO_TRY(context.change_catalog(PutSchema{{id, std::move(name)}}));
  const DefaultPrivilegeKey key{owner, ObjectKind::kSchema, std::nullopt, context.get_catalog()->database};
  co_return context.change_catalog(ChangeAccess{.objects = {{id, define_new_object_access(*access, key)}}});
}

Task<Status> drop_schemas(DdlContext& context, const PgQuery__DropStmt& statement) {
  const auto is_temporary = [](const ParseNode* name) { return is_temporary_schema(get_string(*name)); };
  const bool drops_temporary_schema = std::ranges::any_of(SIDEDB_NODE_LIST(statement, objects), is_temporary);
  SIDEDB_CO_TRY(
      co_await context.lock_schema(drops_temporary_schema ? SchemaLockMode::kExclusive : SchemaLockMode::kChange));
  ObjectDropper dropper(context, statement.behavior);
  const CatalogPointer catalog = context.get_catalog();
  std::set<ObjectId> relations;
  const SystemCatalog objects(context.get_session());
  std::map<uint32_t, std::string> names_by_oid;
  std::set<ObjectId> user_objects;
  for (const ParseNode* object : SIDEDB_NODE_LIST(statement, objects)) {
    const std::string name(get_string(*object));
    if (catalog->find_schema(name) == nullptr) {
      SIDEDB_CO_TRY(context.fail_unless_skipped(context.make_missing_error({name}), statement.missing_ok != 0));
      continue;
    }
    SIDEDB_CO_TRY(check_owner(context.get_session(), describe_object(*catalog->find_schema(name))));
    for (const ObjectId id : list_relations(*catalog, name)) {
      const CatalogRelation relation = find_relation(*catalog, id);
      SIDEDB_CO_TRY(dropper.require_cascade(
          "schema " + name, fmt::format("{} {}", get_relation_noun(relation.kind), relation.get_qualified_name())));
      if (relation.table) SIDEDB_CO_TRY(co_await context.lock_table(id));
      relations.insert(id);
    }
    for (const auto& [id, user_object] : catalog->user_objects) {
      if (user_object->schema_name != name) continue;
      if (!user_object->extension)
        SIDEDB_CO_TRY(dropper.require_cascade("schema " + name, describe_user_object(context, *user_object)));
      user_objects.insert(id);
    }
    names_by_oid[objects.find_schema(name)->oid] = name;
    SIDEDB_CO_TRY(context.change_catalog(DropSchema{name}));
  }
  SIDEDB_CO_TRY(co_await dropper.drop_user_objects(std::move(user_objects), std::move(relations)));
  for (const auto& [oid, name] : names_by_oid)
    SIDEDB_CO_TRY(co_await dropper.drop_dependent_expressions(oid, "schema " + name));
  co_return Ok{};
}

Task<Status> rename_schema(DdlContext& context, std::string old_name, std::string new_name) {
  SIDEDB_CO_TRY(co_await context.lock_schema());
  const CatalogPointer catalog = context.get_catalog();
  const Schema* schema = catalog->find_schema(old_name);
  if (schema == nullptr) co_return context.make_missing_error({old_name});
  SIDEDB_CO_TRY(check_schema_name_unused(*catalog, new_name));
  SIDEDB_CO_TRY(check_owner(context.get_session(), describe_object(*schema)));
  SIDEDB_CO_TRY(check_may_create_schema(context, get_authorization(context.get_session()).get_current_roles().role));
  SIDEDB_CO_TRY(context.change_catalog(PutSchema{{schema->id, new_name, schema->comment}}));
  for (const ObjectId id : list_relations(*catalog, old_name)) {
    QualifiedName name{new_name, find_relation(*catalog, id).get_qualified_name().name};
    SIDEDB_CO_TRY(co_await set_relation_name(context, id, std::move(name)));
  }
  for (const auto& [id, object] : catalog->user_objects) {
    if (object->schema_name != old_name) continue;
    UserObject moved = *object;
    moved.schema_name = new_name;
    SIDEDB_CO_TRY(context.change_catalog(PutUserObject{std::move(moved)}));
  }
  co_return context.change_catalog(DropSchema{std::move(old_name)});
}

Task<Status> set_relation_name(DdlContext& context, ObjectId id, QualifiedName name) {
  SIDEDB_CO_TRY(context.check_relation_name_unused(name));
  const CatalogPointer catalog = context.get_catalog();
  const CatalogRelation relation = find_relation(*catalog, id);
  if (relation.sequence != nullptr) co_return co_await set_sequence_name(context, *relation.sequence, name);
  const auto set_name = [&](auto& definition) {
    definition.schema_name = name.schema_name;
    definition.name = name.name;
  };
  if (relation.view) {
    View view = *relation.view;
    set_name(view);
    co_return context.change_catalog(PutView{std::move(view)});
  }
  if (relation.table->schema_name != name.schema_name) {
    SIDEDB_CO_TRY(context.check_relation_name_unused({name.schema_name, relation.table->primary_key_name}));
    for (const Index& index : relation.table->indexes)
      SIDEDB_CO_TRY(context.check_relation_name_unused({name.schema_name, index.name}));
  }
  SIDEDB_CO_TRY(co_await context.lock_table(id));
  co_return context.edit_table(id, set_name);
}

Task<Status> move_relation(DdlContext& context, const PgQuery__AlterObjectSchemaStmt& statement) {
  SIDEDB_CO_ASSIGN(const auto relation,
                   co_await context.lock_existing_relation(*statement.relation, statement.missing_ok != 0));
  if (!relation) co_return Ok{};
  SIDEDB_CO_TRY(check_altered_object_type(relation, statement.object_type));
  const RelationKind kind = *find_relation_kind(statement.object_type);
  if (kind != RelationKind::kTable || relation.table) SIDEDB_CO_TRY(check_relation_kind(relation, kind));
  if (relation.sequence != nullptr && relation.sequence->owner_table) {
    co_return Error{ErrorCode::kFeatureNotSupported, "cannot move an owned sequence into another schema"};
  }
  QualifiedName name = relation.get_qualified_name();
  if (std::exchange(name.schema_name, statement.newschema) == statement.newschema) co_return Ok{};
  if (context.get_catalog()->find_schema(name.schema_name) == nullptr) co_return context.make_missing_error(name);
  SIDEDB_CO_TRY(check_may_create_in(context.get_session(), name.schema_name));
  SIDEDB_CO_TRY(co_await set_relation_name(context, relation.get_object_id(), name));
  if (!relation.table) co_return Ok{};
  for (const Sequence& sequence : list_owned_sequences(*context.get_catalog(), *relation.table)) {
    name.name = sequence.name;
    SIDEDB_CO_TRY(co_await set_relation_name(context, sequence.get_object_id(), name));
  }
  co_return Ok{};
}

}  // namespace sidedb
