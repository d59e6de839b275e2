#include "sql/ddl/ddl_context.h"

#include <absl/strings/str_join.h>

#include <absl/strings/str_replace.h>

#include <algorithm>

#include "catalog/materialized_view.h"
#include "catalog/user_object_lookup.h"
#include "common/serialization.h"
#include "pgwire/portal_store.h"
#include "sql/access/access_statements.h"
#include "sql/constraints/foreign_key_queue.h"
#include "sql/ddl/routine_statements.h"
#include "sql/ddl/temporary_objects.h"
#include "sql/ddl/user_object_usage.h"
#include "sql/session/plan_execution.h"
#include "sql/system/system_catalog.h"
#include "types/utf8.h"

namespace sidedb {
namespace {

// PostgreSQL's limit.
constexpr size_t kMaximumGeneratedNameBytes = 63;

void remove_last_character(std::string_view& text) { text = get_character_prefix(text, count_characters(text) - 1); }

Error make_missing_schema_error(std::string_view name) {
  if (name == "pg_catalog" || name == "pg_toast" || name == "information_schema")
    return make_unsupported_error(fmt::format("this command on system schema \"{}\"", name));
  return make_error(ErrorCode::kInvalidSchemaName, "schema \"{}\" does not exist", name);
}

Error make_in_use_error(const Table& table) {
  return make_error(ErrorCode::kObjectInUse,
                    "cannot change table \"{}\" because it is being used by active queries in this session",
                    table.name);
}

Status check_no_statement_uses(const SessionState& session, const Table& table,
                               TableLockMode minimum_mode = TableLockMode::kAccessShare) {
  if (session.running_statement == nullptr || !session.running_statement->uses_table(table, minimum_mode)) return Ok{};
  return add_reason(make_in_use_error(table), kOwnRestriction);  // PostgreSQL allows some changes
}

// A statement does not depend on the list of referencing tables being current, nor on the triggers of a table that it
// does not write.
Status check_no_statement_depends(const SessionState& session, const Catalog& catalog, const CatalogChange& change) {
  const auto* drop = std::get_if<DropTable>(&change);
  const auto* put = std::get_if<PutTable>(&change);
  const std::shared_ptr<const Table> table = drop != nullptr  ? catalog.find_table(drop->table)
                                             : put != nullptr ? catalog.find_table(put->table.get_object_id())
                                                              : nullptr;
  if (!table) return Ok{};
  if (drop != nullptr) return check_no_statement_uses(session, *table);
  const std::string old_definition = serialize(*table);
  Table definition = put->table;
  definition.referencing_tables = table->referencing_tables;
  if (serialize(definition) == old_definition) return Ok{};
  definition.triggers = table->triggers;
  const bool changes_only_triggers = serialize(definition) == old_definition;
  return check_no_statement_uses(session, *table,
                                 changes_only_triggers ? TableLockMode::kRowExclusive : TableLockMode::kAccessShare);
}

}  // namespace

const SearchPath& DdlContext::get_search_path() const { return session_.connection.get_settings().get_search_path(); }

BindOptions DdlContext::get_bind_options(DefinitionKind kind) const {
  return {.time_zone = session_.connection.get_settings().get_time_zone(),
          .search_path = &get_search_path(),
          .definition_kind = kind};
}

std::string DdlContext::get_time_zone_name() const { return std::string(session_.get_setting("TimeZone")->value); }

Status DdlContext::check_outside_block(std::string_view command) const {
  if (!is_in_block_) return Ok{};
  return make_error(ErrorCode::kActiveSqlTransaction, "{} cannot run inside a transaction block", command);
}

Status DdlContext::check_starts_transaction(std::string_view command) const {
  SIDEDB_TRY(check_outside_block(command));
  if (!session_.transaction.snapshot_object_id) return Ok{};
  return make_error(ErrorCode::kActiveSqlTransaction, "{} cannot be executed within a pipeline", command);
}

Task<Status> DdlContext::commit_statement() const {
  Status status = co_await session_.engine.commit();
  session_.engine.begin_transaction();
  session_.transaction.snapshot_object_id.reset();
  co_return status;
}

void DdlContext::send_notice(std::string message, ErrorCode code) const {
  session_.connection.send_notice(Severity::kNotice, {code, std::move(message)});
}

Status DdlContext::fail_unless_skipped(const Error& error, bool is_skipped) const {
  if (!is_skipped) return error;
  const bool is_duplicate = error.code == ErrorCode::kDuplicateTable || error.code == ErrorCode::kDuplicateColumn ||
                            error.code == ErrorCode::kDuplicateSchema || error.code == ErrorCode::kDuplicateObject;
  send_notice(error.message + ", skipping", is_duplicate ? error.code : ErrorCode::kSuccessfulCompletion);
  return Ok{};
}

Task<Status> DdlContext::lock_schema(SchemaLockMode mode) {
  const LockTimeoutScope timeout(session_);
  SIDEDB_CO_TRY(co_await session_.engine.lock_schema(mode));
  session_.begin_statement();
  co_return Ok{};
}

Task<Status> DdlContext::lock_schema_for(const PgQuery__RangeVar& name, SchemaLockMode permanent_mode) {
  const std::string_view schema_name = *name.relpersistence == 't' ? "pg_temp" : name.schemaname;
  return lock_schema(choose_lock_mode(schema_name, permanent_mode));
}

SchemaLockMode DdlContext::choose_lock_mode(std::string_view schema_name, SchemaLockMode permanent_mode) const {
  if (schema_name != "pg_temp" && !is_temporary_schema(schema_name)) return permanent_mode;
  const bool is_own =
      schema_name == "pg_temp" || schema_name == session_.connection.get_settings().get_temporary_schema();
  return is_own ? SchemaLockMode::kTemporaryDependencies : SchemaLockMode::kExclusive;
}

Task<Status> DdlContext::begin_access_change(SchemaLockUse lock_use) {
  if (lock_use == SchemaLockUse::kHeld) co_return co_await lock_schema(SchemaLockMode::kAddition);
  session_.begin_statement();
  co_return Ok{};
}

Status DdlContext::check_table_not_in_use(const Table& table) const {
  if (ignores_open_queries_) return Ok{};
  SIDEDB_TRY(check_no_statement_uses(session_, table));
  for (const BoundPortal* bound : session_.connection.get_portals().list_idle_portals()) {
    const auto* result = dynamic_cast<const PendingResult*>(bound->portal.state.get());
    const Plan* plan = result != nullptr ? result->find_running_plan() : nullptr;
    if (plan == nullptr) plan = static_cast<const SqlStatement&>(*bound->portal.statement).plan.get();
    if (plan == nullptr || plan->must_run_to_completion || !plan->reads_table(table.id)) continue;
    return make_in_use_error(table);
  }
  const auto& queue = session_.transaction.foreign_key_queue;
  if (!queue || !queue->has_unchecked_events(table.id)) return Ok{};
  return make_error(ErrorCode::kObjectInUse, "cannot change table \"{}\" because it has pending trigger events",
                    table.name);
}

Task<Status> DdlContext::lock_map(MapId map, TableLockMode mode) {
  const LockTimeoutScope timeout(session_);
  co_return co_await session_.engine.lock_table(map, mode);
}

Task<Result<CatalogRelation>> DdlContext::lock_relation(QualifiedName name, TableLockMode mode,
                                                        PrivilegeSet privileges) {
  const auto find_permitted_relation = [&]() -> Result<CatalogRelation> {
    relation_catalog_ = get_catalog();
    CatalogRelation relation = find_relation(*relation_catalog_, name, get_search_path());
    if (!relation) return relation;
    if (privileges == kMaintainPrivilege && check_relation_owner(session_, relation)) return relation;
    if (privileges != 0) SIDEDB_TRY(check_relation_kind(relation, RelationKind::kTable));
    if ((privileges & ~kMaintainPrivilege) != 0) SIDEDB_TRY(check_is_changeable(*relation.table));
    SIDEDB_TRY(privileges == 0 ? check_relation_owner(session_, relation)
                               : check_relation_privileges(session_, relation, privileges));
    return relation;
  };
  const auto get_lock_id = [](const CatalogRelation& relation) {
    if (relation.sequence != nullptr) return sidedb::get_lock_id(relation.sequence->id);
    return relation.table ? relation.table->id : relation.view ? relation.view->get_lock_id() : MapId();
  };
  const auto choose_schema_mode = [&](const CatalogRelation& relation) {
    if (!relation) return SchemaLockMode::kAddition;
    const bool keeps_dependents = keeps_dependents_ || mode < TableLockMode::kAccessExclusive;
    return choose_lock_mode(relation.get_qualified_name().schema_name,
                            keeps_dependents ? SchemaLockMode::kAddition : SchemaLockMode::kChange);
  };
  while (true) {
    // This first check keeps other users from queuing for the lock, which would block the table's transactions.
    SIDEDB_CO_ASSIGN(CatalogRelation relation, find_permitted_relation());
    const MapId locked_map = get_lock_id(relation);
    const SchemaLockMode schema_mode = choose_schema_mode(relation);
    if (schema_mode == SchemaLockMode::kTemporaryDependencies) {
      SIDEDB_CO_TRY(co_await lock_schema(schema_mode));
      SIDEDB_CO_TRY(co_await lock_map(locked_map, mode));
    } else if (locked_map) {
      const LockTimeoutScope timeout(session_);
      SIDEDB_CO_TRY(co_await session_.engine.lock_table_and_schema(locked_map, mode, schema_mode));
    }
    SIDEDB_CO_TRY(co_await lock_schema(schema_mode));
    SIDEDB_CO_ASSIGN(relation, find_permitted_relation());
    if (!get_lock_id(relation) || get_lock_id(relation) == locked_map) co_return relation;
  }
}

Task<Result<CatalogRelation>> DdlContext::lock_existing_relation(const PgQuery__RangeVar& name, bool is_optional,
                                                                 TableLockMode mode, PrivilegeSet privileges) {
  SIDEDB_CO_ASSIGN(const QualifiedName qualified_name, read_relation_name(name));
  SIDEDB_CO_ASSIGN(CatalogRelation relation, co_await lock_relation(qualified_name, mode, privileges));
  if (!relation) SIDEDB_CO_TRY(fail_unless_skipped(make_missing_error(qualified_name), is_optional));
  if (relation) SIDEDB_CO_TRY(check_relation_session(relation, get_search_path()));
  co_return relation;
}

Task<Result<ObjectId>> DdlContext::lock_table(const PgQuery__RangeVar& name, TableLockMode mode,
                                              PrivilegeSet privileges) {
  SIDEDB_CO_ASSIGN(const CatalogRelation relation, co_await lock_existing_relation(name, false, mode, privileges));
  SIDEDB_CO_TRY(check_relation_kind(relation, RelationKind::kTable));
  co_return relation.get_object_id();
}

Task<Status> DdlContext::lock_table(ObjectId table) {
  SIDEDB_CO_ASSIGN(const auto definition, get_table(table));
  co_return co_await lock_map(definition->id, TableLockMode::kAccessExclusive);
}

Task<Status> DdlContext::lock_view(const View& view) {
  return lock_map(view.get_lock_id(), TableLockMode::kAccessExclusive);
}

Task<Status> DdlContext::lock_sequence(SequenceId sequence) {
  return lock_map(get_lock_id(sequence), TableLockMode::kAccessExclusive);
}

Error DdlContext::make_missing_error(const QualifiedName& name, std::string_view noun) const {
  if (!name.schema_name.empty() &&
      get_catalog()->find_schema(resolve_schema_alias(name.schema_name, get_search_path())) == nullptr)
    return make_missing_schema_error(name.schema_name);
  return make_error(noun == "index" ? ErrorCode::kUndefinedObject : ErrorCode::kUndefinedTable,
                    "{} \"{}\" does not exist", noun, name);
}

Result<std::shared_ptr<const Table>> DdlContext::get_table(ObjectId table) const {
  std::shared_ptr<const Table> definition = get_catalog()->find_table(table);
  if (!definition)
    return make_error(ErrorCode::kUndefinedTable, "table with OID {} does not exist", compute_oid(table));
  return definition;
}

Result<Table> DdlContext::copy_table(ObjectId table) const {
  SIDEDB_ASSIGN(const auto definition, get_table(table));
  return *definition;
}

Status DdlContext::change_catalog(CatalogChange change) const {
  if (session_.call_depth > 0) SIDEDB_TRY(check_no_statement_depends(session_, *get_catalog(), change));
  if (auto* put = std::get_if<PutTable>(&change)) {
    update_environment(*get_catalog(), put->table);
    if (!put->table.triggers.empty()) {
      SIDEDB_ASSIGN(const auto previous, get_table(put->table.get_object_id()));
      follow_column_renames(*previous, put->table);
    }
  }
  if (auto* put = std::get_if<PutTable>(&change); put != nullptr && !put->table.pending_indexes.empty()) {
    Table& table = put->table;
    SIDEDB_ASSIGN(const auto previous, get_table(table.get_object_id()));
    std::erase_if(table.pending_indexes, [&](const Index& index) { return !does_index_fit(index, *previous, table); });
  }
  if (!session_.connection.get_settings().get_temporary_schema().empty())
    SIDEDB_TRY(check_temporary_dependencies(*get_catalog(), change));
  if (session_.engine.get_schema_lock_mode() < SchemaLockMode::kAddition)
    SIDEDB_TRY(check_is_temporary_change(*get_catalog(), change));
  std::optional<ChangeAccess> access =
      define_new_relation_access(*get_catalog(), change, get_authorization(session_).get_current_roles().role);
  SIDEDB_TRY(session_.engine.change_catalog(std::move(change)));
  return access ? session_.engine.change_catalog(*std::move(access)) : Ok{};
}

Status DdlContext::edit_table(ObjectId table, absl::FunctionRef<void(Table&)> edit) const {
  SIDEDB_ASSIGN(Table definition, copy_table(table));
  edit(definition);
  return change_catalog(PutTable{std::move(definition)});
}

Status DdlContext::edit_column(ObjectId table, ColumnId column, absl::FunctionRef<void(Column&)> edit) const {
  return edit_table(table, [&](Table& definition) { edit(definition.columns[definition.get_column_index(column)]); });
}

Result<QualifiedName> DdlContext::qualify_new_name(const PgQuery__RangeVar& name) const {
  SIDEDB_ASSIGN(QualifiedName result, read_relation_name(name));
  if (*name.relpersistence == 't') {
    if (!result.schema_name.empty() && result.schema_name != "pg_temp" && !is_temporary_schema(result.schema_name))
      return Error{ErrorCode::kInvalidTableDefinition, "cannot create temporary relation in non-temporary schema"};
    if (result.schema_name.empty()) result.schema_name = "pg_temp";
  }
  return qualify_new_name(std::move(result));
}

Result<QualifiedName> DdlContext::qualify_new_name(QualifiedName result) const {
  const CatalogPointer catalog = get_catalog();
  if (result.schema_name.empty()) {
    const Schema* schema = find_current_schema(*catalog, get_search_path());
    if (schema == nullptr) return Error{ErrorCode::kInvalidSchemaName, "no schema has been selected to create in"};
    result.schema_name = schema->name;
  }
  if (result.schema_name == "pg_temp" ||
      result.schema_name == session_.connection.get_settings().get_temporary_schema()) {
    SIDEDB_ASSIGN(result.schema_name, prepare_temporary_schema(*this));
    return result;
  }
  if (is_temporary_schema(result.schema_name))
    return Error{ErrorCode::kInvalidTableDefinition, "cannot create relations in temporary schemas of other sessions"};
  if (catalog->find_schema(result.schema_name) == nullptr) return make_missing_schema_error(result.schema_name);
  SIDEDB_TRY(check_may_create_in(session_, result.schema_name));
  return result;
}

Result<std::optional<QualifiedName>> DdlContext::choose_relation_name(const PgQuery__RangeVar& name,
                                                                      bool if_not_exists) const {
  SIDEDB_ASSIGN(QualifiedName result, qualify_new_name(name));
  if (find_user_type(*get_catalog(), result, {}))
    return make_error(ErrorCode::kDuplicateObject, "type \"{}\" already exists", result.name);
  const Status status = check_relation_name_unused(result);
  if (status) return std::optional(std::move(result));
  SIDEDB_TRY(fail_unless_skipped(status.get_error(), if_not_exists));
  return std::nullopt;
}

Status DdlContext::check_relation_name_unused(const QualifiedName& name) const {
  if (!find_relation(*get_catalog(), name)) return Ok{};
  return make_error(ErrorCode::kDuplicateTable, "relation \"{}\" already exists", name.name);
}

std::string DdlContext::generate_name(const Table& table, std::span<const ColumnId> columns, std::string_view suffix,
                                      NameKind kind) const {
  std::vector<std::string_view> names;
  for (const ColumnId column : columns) names.push_back(table.get_column(column).name);
  return generate_name(table, absl::StrJoin(names, "_"), suffix, kind);
}

std::string DdlContext::generate_name(const Table& table, std::string_view column_names, std::string_view suffix,
                                      NameKind kind) const {
  const CatalogPointer catalog = get_catalog();
  const auto is_taken = [&](const std::string& name) {
    const auto has_name = [&](const auto& entry) {
      return entry.second->schema_name == table.schema_name && has_constraint(*entry.second, name);
    };
    return (kind != NameKind::kConstraint && find_relation(*catalog, {table.schema_name, name})) ||
           (kind != NameKind::kRelation && std::ranges::any_of(catalog->tables, has_name));
  };
  std::string_view table_name = table.name;
  for (size_t attempt = 0;;) {
    std::string name = fmt::format("{}{}{}_{}{}", table_name, column_names.empty() ? "" : "_", column_names, suffix,
                                   attempt == 0 ? "" : std::to_string(attempt));
    if (name.size() > kMaximumGeneratedNameBytes) {
      remove_last_character(table_name.size() > column_names.size() ? table_name : column_names);
    } else if (is_taken(name)) {
      ++attempt;
    } else {
      return name;
    }
  }
}

Result<QualifiedName> read_member_relation_name(ParseNodeList name_parts) {
  if (name_parts.size() < 2) return Error{ErrorCode::kSyntaxError, "the name must be qualified with a relation"};
  return read_relation_name(name_parts.first(name_parts.size() - 1));
}

bool does_index_fit(const Index& index, const Table& previous, const Table& table) {
  const auto is_unchanged = [&](ColumnId id) {
    const auto column = std::ranges::find(table.columns, id, &Column::id);
    // The running build has the text of its expressions.
    return column != table.columns.end() && column->type == previous.get_column(id).type &&
           (index.is_plain() || column->name == previous.get_column(id).name);
  };
  const auto can_encode_null = [&](const KeyColumn& part) {
    return part.is_nullable || table.get_column(part.column).is_not_null;
  };
  return table.id == previous.id && std::ranges::all_of(index.list_read_columns(), is_unchanged) &&
         std::ranges::all_of(index.columns, can_encode_null);
}

std::optional<RelationKind> find_relation_kind(PgQuery__ObjectType type) {
  if (type == PG_QUERY__OBJECT_TYPE__OBJECT_TABLE || type == PG_QUERY__OBJECT_TYPE__OBJECT_MATVIEW)
    return RelationKind::kTable;
  if (type == PG_QUERY__OBJECT_TYPE__OBJECT_VIEW) return RelationKind::kView;
  if (type == PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE) return RelationKind::kSequence;
  if (type == PG_QUERY__OBJECT_TYPE__OBJECT_INDEX) return RelationKind::kIndex;
  return std::nullopt;
}

std::string_view get_relation_noun(RelationKind kind) {
  if (kind == RelationKind::kTable) return "table";
  if (kind == RelationKind::kView) return "view";
  return kind == RelationKind::kSequence ? "sequence" : "index";
}

Status check_relation_kind(const CatalogRelation& relation, RelationKind kind) {
  if (get_relation_noun(relation.kind) == get_relation_noun(kind)) return Ok{};
  return make_error(ErrorCode::kWrongObjectType, "\"{}\" is not a{} {}", relation.get_qualified_name().name,
                    kind == RelationKind::kIndex ? "n" : "", get_relation_noun(kind));
}

std::string format_object_type(PgQuery__ObjectType type) {
  return absl::StrReplaceAll(protobuf_c_enum_descriptor_get_value(&pg_query__object_type__descriptor, type)->name,
                             {{"OBJECT_", ""}, {"_", " "}});
}

bool has_constraint(const Table& table, std::string_view name) {
  const auto is_unique_constraint = [&](const Index& index) { return index.is_constraint && index.name == name; };
  return (!table.primary_key.empty() && table.primary_key_name == name) ||
         std::ranges::any_of(table.indexes, is_unique_constraint) ||
         std::ranges::count(table.checks, name, &CheckConstraint::name) > 0 ||
         std::ranges::count(table.foreign_keys, name, &ForeignKey::name) > 0;
}

Status check_constraint_name_unused(const Table& table, std::string_view name) {
  if (!has_constraint(table, name)) return Ok{};
  return make_error(ErrorCode::kDuplicateObject, R"(constraint "{}" for relation "{}" already exists)", name,
                    table.name);
}

Error make_missing_constraint_error(const Table& table, std::string_view name) {
  return make_error(ErrorCode::kUndefinedObject, R"(constraint "{}" of relation "{}" does not exist)", name,
                    table.name);
}

std::vector<ColumnId> list_key_columns(std::span<const KeyColumn> key) {
  std::vector<ColumnId> columns(key.size());
  std::ranges::transform(key, columns.begin(), &KeyColumn::column);
  return columns;
}

}  // namespace sidedb
