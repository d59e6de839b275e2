#include "sql/access/access_checks.h"
#include "sql/bulk_ddl.h"
#include "sql/ddl/constraint_definition.h"
#include "sql/ddl/ddl_statements.h"
#include "sql/ddl/staged_building.h"
#include "sql/ddl/storage_hints.h"
#include "sql/ddl/table_building.h"
#include "sql/ddl/table_expressions.h"
#include "sql/system/builtin_objects.h"

namespace sidedb {
namespace {

void add_expression_columns(const ImmutableExpression& expression, Index& index) {
  for (const ColumnId column : expression.columns) {
    if (std::ranges::count(index.expression_columns, column) == 0) index.expression_columns.push_back(column);
  }
}

// Returns the type of the new part.
Result<TypeId> append_column_or_expression(const DdlContext& context, const Table& table,
                                           const PgQuery__IndexElem& element, Index& index) {
  const bool is_descending = element.ordering == PG_QUERY__SORT_BY_DIR__SORTBY_DESC;
  const auto append_column = [&](const Column& column) -> Result<TypeId> {
    SIDEDB_TRY(append_key_column(index.columns, column, is_descending));
    return column.type.id;
  };
  if (element.expr == nullptr) {
    SIDEDB_ASSIGN(const size_t column_index, resolve_column_name(table, element.name));
    return append_column(table.columns[column_index]);
  }
  SIDEDB_ASSIGN(const auto expression, build_immutable_expression(context, table, *element.expr, "index expressions"));
  if (element.expr->node_case == PG_QUERY__NODE__NODE_COLUMN_REF)
    return append_column(table.get_column(expression.columns.front()));
  SIDEDB_TRY(check_column_type(expression.type.id));
  SIDEDB_TRY(append_column({.type = expression.type}));
  index.columns.back().expression = expression.text;
  index.columns.back().expression_type = {expression.type.id};
  add_expression_columns(expression, index);
  return expression.type.id;
}

Status append_index_column(const DdlContext& context, const Table& table, const PgQuery__IndexElem& element,
                           Index& index) {
  SIDEDB_TRY(
      check_supported_fields(element.base, {"name", "expr", "ordering", "nulls_ordering", "opclass", "collation"}));
  SIDEDB_ASSIGN(const TypeId type, append_column_or_expression(context, table, element, index));
  KeyColumn& part = index.columns.back();
  part.is_null_smallest = element.nulls_ordering == (part.is_descending ? PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_LAST
                                                                        : PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_FIRST);
  if (element.n_collation > 0) SIDEDB_TRY(check_column_collation(SIDEDB_NODE_LIST(element, collation), type));
  if (element.n_opclass == 0) return Ok{};
  SIDEDB_ASSIGN(const std::string_view name, get_builtin_name(SIDEDB_NODE_LIST(element, opclass)));
  const uint32_t oid = get_operator_class_oid(type, name);
  if (oid == 0) return make_unsupported_error(fmt::format("operator class \"{}\"", name));
  if (oid != get_operator_class_oid(type)) part.operator_class = name;
  return Ok{};
}

// nullopt, after a notice, if IF NOT EXISTS applies.
Result<std::optional<Index>> build_index_definition(const DdlContext& context, const Table& table,
                                                    const PgQuery__IndexStmt& statement) {
  Index index{.name = statement.idxname,
              .is_unique = statement.unique != 0,
              .are_nulls_distinct = statement.nulls_not_distinct == 0};
  for (const ParseNode* node : SIDEDB_NODE_LIST(statement, index_params))
    SIDEDB_TRY(append_index_column(context, table, *node->index_elem, index));
  for (const ParseNode* node : SIDEDB_NODE_LIST(statement, index_including_params)) {
    SIDEDB_TRY(check_supported_fields(node->index_elem->base, {"name"}));
    SIDEDB_TRY(append_included_column(table, node->index_elem->name, index));
  }
  if (statement.where_clause != nullptr) {
    SIDEDB_ASSIGN(const auto predicate, build_immutable_expression(context, table, *statement.where_clause,
                                                                   "index predicates", {{TypeId::kBoolean}}));
    index.predicate = predicate.text;
    add_expression_columns(predicate, index);
  }
  SIDEDB_TRY(set_storage_options(index.hints, SIDEDB_NODE_LIST(statement, options)));
  const Status status = assign_index_name(context, table, index);
  if (status) return std::optional(std::move(index));
  SIDEDB_TRY(context.fail_unless_skipped(status.get_error(), statement.if_not_exists != 0));
  return std::nullopt;
}

// Null unless the statement starts its transaction and names a large table, or says CONCURRENTLY.
Task<Result<std::shared_ptr<const Table>>> find_online_table(DdlContext& context, const PgQuery__IndexStmt& statement) {
  SessionState& session = context.get_session();
  if (context.is_in_block() || session.transaction.snapshot_object_id) co_return nullptr;
  SIDEDB_CO_ASSIGN(const QualifiedName name, read_relation_name(*statement.relation));
  for (MapId locked_map;;) {
    const auto table = resolve_table(*context.get_catalog(), name, context.get_search_path());
    if (!table) co_return nullptr;
    SIDEDB_CO_TRY(check_relation_owner(session, {RelationKind::kTable, *table}));
    if (std::exchange(locked_map, (*table)->id) == (*table)->id) {
      session.begin_statement();
      const BulkDdlService* service = session.engine.get_bulk_ddl_service();
      if (statement.concurrent != 0 && service != nullptr && service->has_loaders()) co_return *table;
      SIDEDB_CO_ASSIGN(const bool is_large, co_await is_large_table(context, **table));
      co_return is_large ? *table : nullptr;
    }
    const LockTimeoutScope timeout(session);
    SIDEDB_CO_TRY(co_await session.engine.lock_table(locked_map, TableLockMode::kAccessShare));
  }
}

Task<Status> define_and_build_index(DdlContext& context, const PgQuery__IndexStmt& statement) {
  SIDEDB_CO_ASSIGN(std::shared_ptr<const Table> table, co_await find_online_table(context, statement));
  const bool is_online = table != nullptr;
  if (!is_online) {
    SIDEDB_CO_ASSIGN(const ObjectId id,
                     co_await context.lock_table(*statement.relation, TableLockMode::kShareRowExclusive));
    SIDEDB_CO_ASSIGN(table, context.get_table(id));
    SIDEDB_CO_TRY(context.check_table_not_in_use(*table));
  }
  SIDEDB_CO_ASSIGN(std::optional<Index> index, build_index_definition(context, *table, statement));
  if (!index) co_return Ok{};
  if (is_online) co_return co_await build_index_online(context, table, *std::move(index));
  co_return co_await build_index(context, table->get_object_id(), *std::move(index));
}

}  // namespace

Task<Status> create_index(DdlContext& context, const PgQuery__IndexStmt& statement) {
  SIDEDB_CO_TRY(check_supported_fields(
      statement.base, {"idxname", "relation", "access_method", "index_params", "if_not_exists", "unique",
                       "nulls_not_distinct", "concurrent", "options", "where_clause", "index_including_params"}));
  if (std::string_view(statement.access_method) != "btree") {
    co_return make_unsupported_error(fmt::format("index access method \"{}\"", statement.access_method));
  }
  if (statement.concurrent != 0) SIDEDB_CO_TRY(context.check_starts_transaction("CREATE INDEX CONCURRENTLY"));
  SIDEDB_CO_TRY(co_await define_and_build_index(context, statement));
  if (statement.concurrent != 0) SIDEDB_CO_TRY(co_await context.commit_statement());
  co_return Ok{};
}

}  // namespace sidedb
