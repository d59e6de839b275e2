// DROP and TRUNCATE.
#include <algorithm>

#include "sql/access/access_checks.h"
#include "sql/bulk_ddl.h"
#include "sql/ddl/ddl_statements.h"
#include "sql/ddl/materialized_views.h"
#include "sql/ddl/object_dropper.h"
#include "sql/ddl/schema_statements.h"
#include "sql/ddl/sequence_definition.h"
#include "sql/ddl/table_building.h"
#include "sql/routines/table_triggers.h"

namespace sidedb {
namespace {

Task<Status> truncate_table(DdlContext& context, ObjectId table, bool restarts_sequences) {
  SIDEDB_CO_ASSIGN(Table truncated, context.copy_table(table));
  ++truncated.truncation_count;
  SIDEDB_CO_TRY(replace_maps(context, std::move(truncated)));
  if (!restarts_sequences) co_return Ok{};
  SIDEDB_CO_ASSIGN(const auto definition, context.get_table(table));
  for (Sequence& sequence : list_owned_sequences(*context.get_catalog(), *definition)) {
    SIDEDB_CO_TRY(check_owner(context.get_session(), {ObjectKind::kSequence, sequence.get_object_id(), sequence.name}));
    SIDEDB_CO_TRY(co_await context.lock_sequence(sequence.id));
    sequence.start = sequence.declared_start;
    sequence.reserved_count = 0;
    SIDEDB_CO_TRY(context.change_catalog(PutSequence{std::move(sequence), SequencePart::kPosition}));
  }
  co_return Ok{};
}

Task<Status> drop_pending_index(DdlContext& context, MapId table_map, MapId index_map) {
  const LockTimeoutScope timeout(context.get_session());
  const Status status =
      co_await context.get_session().engine.get_bulk_ddl_service()->drop_pending_index(table_map, index_map);
  if (status) co_return status;
  Error error = status.get_error();
  error.detail =
      "New queries no longer use the index, and it will be dropped once the older transactions on its table have "
      "ended. Until then, a unique index rejects duplicates.";
  co_return error;
}

// Open transactions may still read the index, so it stays pending, and thus maintained, until they have ended.
Task<Status> drop_index_concurrently(DdlContext& context, ObjectDropper& dropper, ObjectId table, ObjectId index_id) {
  SIDEDB_CO_TRY(co_await dropper.drop_index_dependents(table, index_id));
  SIDEDB_CO_ASSIGN(Table definition, context.copy_table(table));
  const auto index = std::ranges::find(definition.indexes, index_id, &Index::get_object_id);
  const MapId table_map = definition.id;
  const MapId index_map = index->id;
  definition.pending_indexes.push_back(*index);
  definition.indexes.erase(index);
  SIDEDB_CO_TRY(context.change_catalog(PutTable{std::move(definition)}));
  SIDEDB_CO_TRY(co_await context.commit_statement());

  co_return co_await drop_pending_index(context, table_map, index_map);
}

// An index whose concurrent drop was interrupted no longer has a name, but still rejects duplicates. So a repeated
// statement must wait before it reports the index as missing.
Task<Status> finish_interrupted_drop(DdlContext& context, const QualifiedName& name) {
  const BulkDdlService* service = context.get_session().engine.get_bulk_ddl_service();
  const CatalogPointer catalog = context.get_catalog();
  if (service == nullptr || find_relation(*catalog, name, context.get_search_path())) co_return Ok{};
  for (const auto& [id, table] : catalog->tables) {
    if (!name.schema_name.empty() && table->schema_name != name.schema_name) continue;
    for (const Index& index : table->pending_indexes) {
      if (index.name != name.name || !service->is_being_dropped(index.id)) continue;
      SIDEDB_CO_TRY(co_await drop_pending_index(context, id, index.id));
    }
  }
  co_return Ok{};
}

// The triggers can change the definition of none of tables.
Task<Status> fire_truncate_triggers(DdlContext& context, std::span<const ObjectId> tables, bool is_before) {
  SessionState& session = context.get_session();
  ExecutionContext execution{.session = &session};
  RunningStatement running(session, nullptr, &execution);
  for (const ObjectId table : tables) running.add_reached_table(table);
  const TableTriggers::ColumnSet no_columns;
  TriggerQueue queue;
  for (const ObjectId id : tables) {
    SIDEDB_CO_ASSIGN(const auto table, context.get_table(id));
    if (!has_enabled_triggers(*table)) continue;
    const auto triggers = std::make_shared<TableTriggers>(table);
    if (!is_before) {
      SIDEDB_CO_TRY(co_await triggers->add_events(execution, queue, no_columns, kOnTruncate, {}, {}));
      continue;
    }
    SIDEDB_CO_TRY(co_await triggers->fire_before_statement(session, queue, no_columns, kOnTruncate));
  }
  co_return co_await TableTriggers::fire_events(execution, queue);
}

}  // namespace

Task<Status> drop_objects(DdlContext& context, const PgQuery__DropStmt& statement) {
  const std::optional<RelationKind> kind = find_relation_kind(statement.remove_type);
  if (!kind) co_return co_await drop_schemas(context, statement);
  if (statement.concurrent != 0) {
    SIDEDB_CO_TRY(context.check_starts_transaction("DROP INDEX CONCURRENTLY"));
    if (statement.n_objects > 1 || statement.behavior == PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE)
      co_return make_unsupported_error("DROP INDEX CONCURRENTLY with several indexes or with CASCADE");
  }
  const bool is_concurrent =
      statement.concurrent != 0 && context.get_session().engine.get_bulk_ddl_service() != nullptr;
  const TableLockMode mode = is_concurrent ? TableLockMode::kShareUpdateExclusive : TableLockMode::kAccessExclusive;
  std::set<ObjectId> relations;
  std::map<ObjectId, ObjectId> index_tables;
  for (const ParseNode* object : SIDEDB_NODE_LIST(statement, objects)) {
    SIDEDB_CO_ASSIGN(const QualifiedName name, read_relation_name(SIDEDB_NODE_LIST(*object->list, items)));
    // Before the schema lock, which would block all other DDL during the wait.
    if (*kind == RelationKind::kIndex) SIDEDB_CO_TRY(co_await finish_interrupted_drop(context, name));
    SIDEDB_CO_ASSIGN(const CatalogRelation relation, co_await context.lock_relation(name, mode));
    if (!relation) {
      SIDEDB_CO_TRY(context.fail_unless_skipped(context.make_missing_error(name, get_relation_noun(*kind)),
                                                statement.missing_ok != 0));
      continue;
    }
    SIDEDB_CO_TRY(check_relation_kind(relation, *kind));
    SIDEDB_CO_TRY(check_materialized_view_type(relation, statement.remove_type));
    if (*kind != RelationKind::kIndex) {
      relations.insert(relation.get_object_id());
    } else if (relation.index != nullptr && !relation.index->is_constraint) {
      index_tables.emplace(relation.get_object_id(), relation.table->get_object_id());
    } else {
      co_return make_error(ErrorCode::kDependentObjectsStillExist,
                           "cannot drop index {0} because constraint {0} on table {1} requires it", name.name,
                           relation.table->name);
    }
  }
  ObjectDropper dropper(context, statement.behavior);
  for (const auto& [index, table] : index_tables) {
    if (is_concurrent) co_return co_await drop_index_concurrently(context, dropper, table, index);
    SIDEDB_CO_TRY(co_await dropper.drop_index(table, index));
  }
  if (statement.concurrent != 0) co_return co_await context.commit_statement();
  co_return co_await dropper.drop_relations(std::move(relations));
}

Task<Status> truncate_tables(DdlContext& context, const PgQuery__TruncateStmt& statement) {
  context.keep_dependents();
  std::vector<ObjectId> tables;
  for (const ParseNode* name : SIDEDB_NODE_LIST(statement, relations)) {
    SIDEDB_CO_ASSIGN(const ObjectId table, co_await context.lock_table(
                                               *name->range_var, TableLockMode::kAccessExclusive, kTruncatePrivilege));
    if (std::ranges::count(tables, table) == 0) tables.push_back(table);
  }
  for (size_t i = 0; i < tables.size(); ++i) {
    SIDEDB_CO_ASSIGN(const auto table, context.get_table(tables[i]));
    for (const ObjectId child : table->referencing_tables) {
      if (std::ranges::count(tables, child) > 0) continue;
      SIDEDB_CO_ASSIGN(const auto child_table, context.get_table(child));
      const std::string& child_name = child_table->name;
      if (statement.behavior != PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE) {
        co_return Error{
            ErrorCode::kFeatureNotSupported, "cannot truncate a table referenced in a foreign key constraint",
            fmt::format(R"(Table "{}" references "{}".)", child_name, table->name),
            fmt::format(R"(Truncate table "{}" at the same time, or use TRUNCATE ... CASCADE.)", child_name)};
      }
      SIDEDB_CO_TRY(
          check_relation_privileges(context.get_session(), {RelationKind::kTable, child_table}, kTruncatePrivilege));
      context.send_notice(fmt::format("truncate cascades to table \"{}\"", child_name));
      SIDEDB_CO_TRY(co_await context.lock_table(child));
      tables.push_back(child);
    }
  }
  SIDEDB_CO_TRY(co_await fire_truncate_triggers(context, tables, /*is_before=*/true));
  for (const ObjectId id : tables) {
    SIDEDB_CO_ASSIGN(const auto table, context.get_table(id));
    SIDEDB_CO_TRY(context.check_table_not_in_use(*table));  // a trigger may have left a deferred check
    const auto is_truncated = [&](ObjectId child) { return std::ranges::count(tables, child) > 0; };
    if (!std::ranges::all_of(table->referencing_tables, is_truncated))
      co_return make_unsupported_error(
          fmt::format("a foreign key to table \"{}\" that a TRUNCATE trigger adds", table->name));
  }
  for (const ObjectId table : tables)
    SIDEDB_CO_TRY(co_await truncate_table(context, table, statement.restart_seqs != 0));
  co_return co_await fire_truncate_triggers(context, tables, /*is_before=*/false);
}

}  // namespace sidedb
