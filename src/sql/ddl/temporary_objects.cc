#include "sql/ddl/temporary_objects.h"

#include "catalog/materialized_view.h"
#include "catalog/user_object_lookup.h"
#include "sql/access/access_checks.h"
#include "sql/constraints/foreign_key_queue.h"
#include "sql/ddl/column_definition.h"
#include "sql/ddl/database_statements.h"
#include "sql/ddl/dependencies.h"
#include "sql/ddl/object_dropper.h"
#include "sql/ddl/table_building.h"
#include "sql/ddl/user_object_usage.h"

namespace sidedb {
namespace {

bool has_object(const Catalog& catalog, ObjectId id) {
  return id && (catalog.user_objects.contains(id) || find_relation(catalog, id));
}

bool is_temporary_object(const Catalog& catalog, ObjectId id) {
  if (const UserObjectPointer object = find_user_object(catalog, compute_oid(id)))
    return is_temporary_schema(object->schema_name);
  const CatalogRelation relation = find_relation(catalog, id);
  return relation && is_temporary_schema(relation.get_qualified_name().schema_name);
}

bool is_temporary_oid(const Catalog& catalog, uint32_t oid) {
  return is_temporary_object(catalog, ObjectId((oid - kFirstUserOid) / kOidsPerObject));
}

Error make_permanent_dependent_error() {
  Error error = make_unsupported_error("a permanent object that depends on a temporary one");
  error.hint = "Create it as TEMPORARY, or in schema pg_temp.";
  return error;
}

Status check_used_objects(const Catalog& catalog, ObjectId id, std::string_view schema_name,
                          const std::set<uint32_t>& used_oids) {
  const bool is_temporary = is_temporary_schema(schema_name);
  if (has_object(catalog, id) && is_temporary != is_temporary_object(catalog, id))
    return Error{ErrorCode::kFeatureNotSupported, "cannot move objects into or out of temporary schemas"};
  for (const uint32_t oid : used_oids) {
    if (is_temporary || !is_temporary_oid(catalog, oid)) continue;
    return make_permanent_dependent_error();
  }
  return Ok{};
}

std::set<uint32_t> list_view_dependencies(const View& view) {
  std::set<uint32_t> oids = list_used_objects(view);
  for (const ViewRelation& relation : view.relations) oids.insert(compute_oid(relation.object_id));
  return oids;
}

Status check_table_dependencies(const Catalog& catalog, const Table& table) {
  for (const ForeignKey& key : table.foreign_keys) {
    if (key.referenced_table == table.get_object_id() ||
        is_temporary_object(catalog, key.referenced_table) == is_temporary_schema(table.schema_name))
      continue;
    return Error{ErrorCode::kInvalidTableDefinition, "a foreign key cannot join a temporary table and a permanent one"};
  }
  std::set<uint32_t> oids =
      table.is_materialized_view() ? list_view_dependencies(*make_defining_view(table)) : list_used_objects(table);
  for (const Column& column : table.columns) {
    for (const SequenceId sequence : list_default_sequences(catalog, column))
      oids.insert(compute_oid(ObjectId(sequence.value)));
  }
  return check_used_objects(catalog, table.get_object_id(), table.schema_name, oids);
}

// Tables come after the sequences that they own.
std::vector<CatalogChange> list_schema_drops(const Catalog& catalog, std::string_view schema_name) {
  std::vector<CatalogChange> changes;
  for (const auto& [id, sequence] : catalog.sequences) {
    if (sequence.schema_name == schema_name) changes.emplace_back(DropSequence{id});
  }
  for (const auto& [id, view] : catalog.views) {
    if (view->schema_name == schema_name) changes.emplace_back(DropView{id});
  }
  for (const auto& [id, table] : catalog.tables) {
    if (table->schema_name == schema_name) changes.emplace_back(DropTable{id});
  }
  for (const auto& [id, object] : catalog.user_objects) {
    if (object->schema_name == schema_name) changes.emplace_back(DropUserObject{id});
  }
  return changes;
}

// For a table with ON COMMIT DELETE ROWS.
Status check_children_are_emptied(const DdlContext& context, const Table& table) {
  const std::map<ObjectId, bool>& actions = context.get_session().commit_actions;
  for (const ObjectId child : table.referencing_tables) {
    if (const auto action = actions.find(child); action != actions.end() && !action->second) continue;
    SIDEDB_ASSIGN(const auto child_table, context.get_table(child));
    return Error{ErrorCode::kFeatureNotSupported, "unsupported ON COMMIT and foreign key combination",
                 fmt::format(R"(Table "{}" references "{}", but they do not have the same ON COMMIT setting.)",
                             child_table->name, table.name)};
  }
  return Ok{};
}

Task<Status> run_commit_actions(SessionState& session) {
  SIDEDB_CO_TRY(co_await get_foreign_key_queue(session).check_deferred_events(session, true));
  session.transaction.foreign_key_queue = nullptr;
  DdlContext context(session, true);
  context.ignore_open_queries();
  std::erase_if(session.commit_actions, [&](const auto& entry) {
    const std::shared_ptr<const Table> table = context.get_catalog()->find_table(entry.first);
    // An uncommitted drop may yet fail, so the entry of a table without ON COMMIT DROP stays.
    return table ? table->schema_name != session.connection.get_settings().get_temporary_schema() : entry.second;
  });
  for (const auto& [id, drops_table] : session.commit_actions) {
    const std::shared_ptr<const Table> table = context.get_catalog()->find_table(id);
    if (!table) continue;
    if (!drops_table) {
      SIDEDB_CO_TRY(check_children_are_emptied(context, *table));
      Lsn lsn;
      SIDEDB_CO_TRY(co_await session.engine.lock_table(table->id, TableLockMode::kAccessShare));
      session.begin_statement();
      SIDEDB_CO_ASSIGN(const RowBatch batch, co_await session.engine.read_latest_range(table->id, {}, 1, lsn));
      if (batch.rows.empty() && !batch.remaining) continue;
    }
    // So that a commit with independent objects waits for no other session's DDL.
    const bool is_dependent = has_permanent_dependencies(*context.get_catalog(), table->schema_name);
    SIDEDB_CO_TRY(co_await context.lock_schema(is_dependent ? SchemaLockMode::kTemporaryDependencies
                                                            : SchemaLockMode::kTemporaryObjects));
    SIDEDB_CO_TRY(co_await context.lock_table(id));
    if (!drops_table) {
      SIDEDB_CO_TRY(replace_maps(context, *table));
      continue;
    }
    ObjectDropper dropper(context, PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE);
    std::set<ObjectId> relations{id};
    SIDEDB_CO_TRY(co_await dropper.drop_relations(std::move(relations)));
  }
  co_return Ok{};
}

}  // namespace

Result<std::string> prepare_temporary_schema(const DdlContext& context) {
  SessionState& session = context.get_session();
  SIDEDB_TRY(check_database_privilege(context, kTemporaryPrivilege));
  SessionSettings& settings = session.connection.get_settings();
  // The name outlives a rollback, so it cannot be derived from an ObjectId.
  if (settings.get_temporary_schema().empty())
    settings.set_temporary_schema(fmt::format("{}{}", kTemporarySchemaPrefix, get_environment().draw_random()));
  const std::string& name = settings.get_temporary_schema();
  if (context.get_catalog()->find_schema(name) != nullptr) return name;
  const ObjectId id(context.allocate_ids());
  SIDEDB_TRY(context.change_catalog(PutSchema{{id, name}}));
  // The session may change its role. The schema's objects have their own owners.
  SIDEDB_TRY(context.change_catalog(
      ChangeAccess{.objects = {{id, {.grants = Grants{{kPublicRole, kUsagePrivilege | kCreatePrivilege}}}}}}));
  return name;
}

Status set_persistence(const DdlContext& context, Table& table, const PgQuery__RangeVar& name,
                       PgQuery__OnCommitAction action) {
  table.is_unlogged = *name.relpersistence == 'u';
  if (action > PG_QUERY__ON_COMMIT_ACTION__ONCOMMIT_NOOP && !is_temporary_schema(table.schema_name))
    return Error{ErrorCode::kInvalidTableDefinition, "ON COMMIT can only be used on temporary tables"};
  std::map<ObjectId, bool>& actions = context.get_session().commit_actions;
  actions.erase(table.get_object_id());  // of a table that was rolled back
  if (action >= PG_QUERY__ON_COMMIT_ACTION__ONCOMMIT_DELETE_ROWS)
    actions[table.get_object_id()] = action == PG_QUERY__ON_COMMIT_ACTION__ONCOMMIT_DROP;
  return Ok{};
}

Status check_temporary_dependencies(const Catalog& catalog, const CatalogChange& change) {
  if (const auto* put = std::get_if<PutTable>(&change)) return check_table_dependencies(catalog, put->table);
  if (const auto* put = std::get_if<PutView>(&change))
    return check_used_objects(catalog, put->view.id, put->view.schema_name, list_view_dependencies(put->view));
  if (const auto* put = std::get_if<PutSequence>(&change))
    return check_used_objects(catalog, put->sequence.get_object_id(), put->sequence.schema_name, {});
  if (const auto* put = std::get_if<PutUserObject>(&change))
    return check_used_objects(catalog, put->object.id, put->object.schema_name, list_used_objects(put->object));
  return Ok{};
}

Status check_is_temporary_change(const Catalog& catalog, const CatalogChange& change) {
  ObjectId id;
  if (const auto* put = std::get_if<PutTable>(&change)) id = put->table.get_object_id();
  if (const auto* drop = std::get_if<DropTable>(&change)) id = catalog.find_table(drop->table)->get_object_id();
  if (const auto* drop = std::get_if<DropView>(&change)) id = drop->view;
  if (const auto* drop = std::get_if<DropUserObject>(&change)) id = drop->object;
  if (!has_object(catalog, id) || is_temporary_object(catalog, id)) return Ok{};
  return make_permanent_dependent_error();
}

bool has_permanent_dependencies(const Catalog& catalog, std::string_view schema_name) {
  if (schema_name.empty()) return false;
  std::set<uint32_t> oids;
  for (const auto& [id, table] : catalog.tables) {
    if (table->schema_name == schema_name) oids.merge(list_dependencies(catalog, *table));
  }
  // The text of a view or a function may have literals that name any object.
  const auto is_in_schema = [&](const auto& entry) { return entry.second->schema_name == schema_name; };
  return std::ranges::any_of(catalog.views, is_in_schema) || std::ranges::any_of(catalog.user_objects, is_in_schema) ||
         !std::ranges::all_of(oids,
                              [&](uint32_t oid) { return oid < kFirstUserOid || is_temporary_oid(catalog, oid); });
}

bool has_temporary_objects(const Catalog& catalog, std::string_view schema_name) {
  return !schema_name.empty() && !list_schema_drops(catalog, schema_name).empty();
}

Task<Status> drop_temporary_objects(EngineSession& engine, std::string schema_name) {
  if (schema_name.empty() || engine.get_catalog()->find_schema(schema_name) == nullptr) co_return Ok{};
  SIDEDB_CO_TRY(co_await engine.lock_schema(SchemaLockMode::kTemporaryDependencies));
  co_return co_await drop_whole_schema(engine, engine.get_catalog(), {.name = std::move(schema_name)});
}

Task<Status> drop_whole_schema(EngineSession& engine, CatalogPointer catalog, Schema schema) {
  for (CatalogChange& change : list_schema_drops(*catalog, schema.name)) {
    if (const auto* drop = std::get_if<DropTable>(&change))
      SIDEDB_CO_TRY(co_await engine.lock_table(drop->table, TableLockMode::kAccessExclusive));
    SIDEDB_CO_TRY(engine.change_catalog(std::move(change)));
  }
  co_return engine.change_catalog(DropSchema{std::move(schema.name), schema.database});
}

Task<> drop_objects_of_ended_session(std::unique_ptr<EngineSession> engine, std::string schema_name) {
  engine->clear_interrupt();
  engine->release_advisory_locks();
  // After any other error this node is no longer the primary, or cannot write, and the next term drops the schema.
  for (Status status = Error{ErrorCode::kDeadlockDetected}; status.has_error(ErrorCode::kDeadlockDetected);) {
    engine->begin_transaction();
    status = co_await drop_temporary_objects(*engine, schema_name);
    if (!status) engine->rollback();
    if (status) status = co_await engine->commit();
  }
}

Task<Status> run_commit_actions_and_commit(SessionState& session) {
  const Status status = co_await run_commit_actions(session);
  if (status) co_return co_await check_foreign_keys_and_commit(session);
  session.engine.rollback();
  co_return status;
}

}  // namespace sidedb
