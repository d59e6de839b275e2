#include "sql/ddl/materialized_views.h"

#include <absl/cleanup/cleanup.h>

#include "catalog/materialized_view.h"
#include "sql/access/access_checks.h"
#include "sql/binder/statement_binder.h"
#include "sql/ddl/column_definition.h"
#include "sql/ddl/query_result_table.h"
#include "sql/ddl/storage_hints.h"
#include "sql/ddl/table_building.h"
#include "sql/ddl/view_definition.h"
#include "sql/parser/quoting.h"
#include "sql/parser/tokens.h"

namespace sidedb {
namespace {

Result<std::string_view> remove_data_clause(std::string_view statement_text) {
  SIDEDB_ASSIGN(const std::vector<Token> tokens, scan_tokens(std::string(statement_text)));
  auto token = tokens.rbegin();
  if (token++->kind != PG_QUERY__TOKEN__DATA_P) return statement_text;
  if (token->kind == PG_QUERY__TOKEN__NO) ++token;
  return token->kind == PG_QUERY__TOKEN__WITH ? statement_text.substr(0, token->begin) : statement_text;
}

// The stored text means its query only inside a view. So the transaction has such a view while the query runs, and scan
// workers get it with the transaction's other definitions.
Task<Result<uint64_t>> store_view_result(DdlContext& context, Table table) {
  View source = *make_defining_view(table);
  source.id = ObjectId(context.allocate_ids());
  source.name = context.generate_name(table, "", "source", DdlContext::NameKind::kRelation);
  SIDEDB_CO_TRY(context.change_catalog(PutView{source}));
  const std::string text =
      fmt::format("TABLE {}.{}", quote_identifier(source.schema_name), quote_identifier(source.name));
  SIDEDB_CO_ASSIGN(const auto tree, ParseTree::parse(text));
  SIDEDB_CO_ASSIGN(const auto query, co_await plan_source_query(context, tree->get_statement(0)));
  table.object_id = table.get_object_id();
  table.id = MapId(context.allocate_ids());
  SIDEDB_CO_ASSIGN(const uint64_t row_count, co_await store_query_result(context, std::move(table), *query, text));
  SIDEDB_CO_TRY(context.change_catalog(DropView{source.id}));
  co_return row_count;
}

// As in PostgreSQL, the query runs as the view's owner, and its changes of parameters are undone.
Task<Result<uint64_t>> populate_view(DdlContext& context, ObjectId id) {
  SessionSettings& settings = context.get_session().connection.get_settings();
  const absl::Cleanup restore_settings = [&settings, mark = settings.get_mark()] { settings.roll_back_to_mark(mark); };
  const absl::Cleanup restore_temporary_schema = [&settings, name = settings.get_temporary_schema()] {
    settings.set_temporary_schema(name);
  };
  // Otherwise a role with only MAINTAIN could make the owner's functions call its own, also through a temporary view.
  if (!check_relation_owner(context.get_session(), find_relation(*context.get_catalog(), id))) {
    SIDEDB_CO_TRY(settings.set_value("search_path", "pg_catalog, pg_temp", SettingScope::kTransaction));
    settings.set_temporary_schema("");
  }
  const DefinerScope definer(context.get_session(), {get_object_access(*context.get_catalog()->access, id).owner});

  SIDEDB_CO_ASSIGN(Table table, context.copy_table(id));
  table.is_populated = true;
  const std::vector<Index> indexes = std::exchange(table.indexes, {});
  SIDEDB_CO_ASSIGN(const uint64_t row_count, co_await store_view_result(context, std::move(table)));
  for (const Index& index : indexes) SIDEDB_CO_TRY(co_await build_index(context, id, index));
  co_return row_count;
}

// These are only PostgreSQL's conditions: a refresh needs no unique index here.
Status check_can_refresh_concurrently(const Table& table, const PgQuery__RefreshMatViewStmt& statement) {
  if (!table.is_populated)
    return Error{ErrorCode::kFeatureNotSupported,
                 "CONCURRENTLY cannot be used when the materialized view is not populated"};
  if (statement.skip_data != 0)
    return Error{ErrorCode::kSyntaxError, "CONCURRENTLY and WITH NO DATA options cannot be used together"};
  if (std::ranges::any_of(table.indexes, &Index::is_unique)) return Ok{};
  return Error{ErrorCode::kObjectNotInPrerequisiteState,
               fmt::format("cannot refresh materialized view \"{}.{}\" concurrently", table.schema_name, table.name),
               "", "Create a unique index on one or more columns of the materialized view."};
}

}  // namespace

Task<Result<ExecutionResult>> create_materialized_view(DdlContext& context, const PgQuery__CreateTableAsStmt& statement,
                                                       std::string_view statement_text) {
  constexpr std::string_view kCommand = "CREATE MATERIALIZED VIEW";
  const PgQuery__IntoClause& target = *statement.into;
  SIDEDB_CO_TRY(check_supported_fields(target.base, {"rel", "col_names", "options", "skip_data"}));
  if (*target.rel->relpersistence != 'p') co_return make_unsupported_error("an UNLOGGED materialized view");
  SIDEDB_CO_TRY(context.get_session().check_writable(kCommand));
  SIDEDB_CO_TRY(co_await context.lock_schema(SchemaLockMode::kAddition));
  SIDEDB_CO_ASSIGN(const auto name, context.choose_relation_name(*target.rel, statement.if_not_exists != 0));
  if (!name) co_return ExecutionResult{kCommand};

  View view{ObjectId(context.allocate_ids()), name->schema_name, name->name};
  SIDEDB_CO_ASSIGN(statement_text, remove_data_clause(statement_text));
  SIDEDB_CO_TRY(define_view(context, statement_text, *statement.query, SIDEDB_NODE_LIST(target, col_names), view));
  Table table{.id = MapId(view.id.value), .name = view.name, .schema_name = view.schema_name};
  table.view_definition = std::move(view.definition);
  table.view_relations = std::move(view.relations);
  table.is_populated = false;
  for (const Column& column : view.columns) {
    SIDEDB_CO_TRY(check_column_type(column.type.id));
    SIDEDB_CO_TRY(append_column(table, {.name = column.name, .type = column.type}));
  }
  SIDEDB_CO_TRY(set_storage_options(table, SIDEDB_NODE_LIST(target, options)));
  SIDEDB_CO_TRY(context.change_catalog(PutTable{std::move(table)}));
  if (target.skip_data != 0) co_return ExecutionResult{kCommand};
  SIDEDB_CO_ASSIGN(const uint64_t row_count, co_await populate_view(context, view.id));
  co_return ExecutionResult{"SELECT", row_count};
}

Task<Status> refresh_materialized_view(DdlContext& context, const PgQuery__RefreshMatViewStmt& statement) {
  context.keep_dependents();
  // The weaker mode is raised after the query, and that wait for readers holds the schema lock.
  const TableLockMode mode =
      statement.concurrent != 0 ? TableLockMode::kWriteExclusive : TableLockMode::kAccessExclusive;
  SIDEDB_CO_ASSIGN(
      const CatalogRelation relation,
      co_await context.lock_existing_relation(*statement.relation, /*is_optional=*/false, mode, kMaintainPrivilege));
  if (const Status status = check_materialized_view_type(relation, PG_QUERY__OBJECT_TYPE__OBJECT_MATVIEW); !status)
    co_return Error{ErrorCode::kFeatureNotSupported, status.get_error().message};
  Table table = *relation.table;
  SIDEDB_CO_TRY(context.check_table_not_in_use(table));
  if (statement.concurrent != 0) SIDEDB_CO_TRY(check_can_refresh_concurrently(table, statement));
  if (statement.skip_data == 0) {
    SIDEDB_CO_TRY(co_await populate_view(context, table.get_object_id()));
    co_return Ok{};
  }
  SIDEDB_CO_TRY(co_await context.lock_table(table.get_object_id()));
  table.is_populated = false;
  co_return replace_maps(context, std::move(table));
}

Status check_materialized_view_type(const CatalogRelation& relation, PgQuery__ObjectType type) {
  const bool is_materialized = relation.kind == RelationKind::kTable && relation.table->is_materialized_view();
  if (is_materialized == (type == PG_QUERY__OBJECT_TYPE__OBJECT_MATVIEW)) return Ok{};
  return make_error(ErrorCode::kWrongObjectType, "\"{}\" is not a {}", relation.get_qualified_name().name,
                    is_materialized ? "table" : "materialized view");
}

Status check_altered_object_type(const CatalogRelation& relation, PgQuery__ObjectType type) {
  return type == PG_QUERY__OBJECT_TYPE__OBJECT_MATVIEW ? check_materialized_view_type(relation, type) : Ok{};
}

}  // namespace sidedb
