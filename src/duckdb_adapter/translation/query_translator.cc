#include "duckdb_adapter/translation/query_translator.h"

#include "catalog/materialized_view.h"
#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/functions/scan_functions.h"
#include "duckdb_adapter/translation/translation_context.h"
#include "sql/binder/select_binder.h"
#include "sql/binder/statement_binder.h"
#include "sql/expression/constant_folding.h"

namespace sidedb {
namespace {

// Statements other than these and queries change data or definitions.
constexpr PgQuery__Node__NodeCase kNonWritingStatements[] = {
    PG_QUERY__NODE__NODE_CALL_STMT, PG_QUERY__NODE__NODE_DO_STMT, PG_QUERY__NODE__NODE_LISTEN_STMT,
    PG_QUERY__NODE__NODE_LOAD_STMT};

std::string_view write_explain_prefix(const PgQuery__ExplainStmt& explain) {
  return get_or_throw(bind_explain_options(SIDEDB_NODE_LIST(explain, options))).runs_statement ? "EXPLAIN ANALYZE "
                                                                                               : "EXPLAIN ";
}

// Refuses the statements that write, and those that need the row executor's catalog.
QueryBlockPointer bind_read_only_query(BindContext& binding, const PgQuery__SelectStmt& select) {
  if (select.into_clause != nullptr) throw_error(make_read_only_error("SELECT INTO"));
  if (select.n_locking_clause != 0) throw_error(make_read_only_error("SELECT FOR UPDATE or FOR SHARE"));
  if (select.with_clause != nullptr) {
    for (const ParseNode* item : SIDEDB_NODE_LIST(*select.with_clause, ctes))
      get_or_throw(check_is_query(*item->common_table_expr->ctequery));
  }
  QueryBlockPointer query = get_or_throw(bind_query(binding, {}, select));
  get_or_throw(binding.check_parameter_types());
  const Plan& plan = binding.get_plan();
  if (!plan.writing_command.empty()) throw_error(make_read_only_error(plan.writing_command));
  if (plan.reads_system_relation) throw_unsupported_error("a system relation in a scan");
  for (const TableReference& reference : plan.table_references) get_or_throw(check_is_populated(*reference.table));
  // So far these are only the lookups of literals.
  if (!plan.constant_checks.empty()) throw_unsupported_error("regclass or a similar type in a scan");
  return query;
}

// PostgreSQL may never evaluate the constants of a nested query.
void check_constants(const QueryBlock& query) {
  ExecutionContext execution;
  for (const ExpressionPointer& expression : query.list_expressions()) {
    if (expression->has_constant_operation) get_or_throw(check_constant_subexpressions(*expression, execution));
  }
}

struct StatementTranslation {
  TranslatedQuery query;
  ConstructCounts counts;
  // See TranslationContext.
  bool lacks_row_order = false;
  bool needs_duckdb = false;
};

StatementTranslation translate_statement(const QueryRequest& request, std::span<const TypeId> parameter_types,
                                         std::optional<std::span<const Value>> parameter_values,
                                         RowOrderMode row_order_mode) {
  const ParseNode& statement = request.tree->get_statement(0);
  get_or_throw(check_is_query(statement));
  TranslatedQuery result{.is_explain = statement.node_case == PG_QUERY__NODE__NODE_EXPLAIN_STMT};
  Plan plan;
  // As constants, parameters are pushed into scans and can be arguments that must be constant.
  BindContext binding(request.tables->get_catalog(),
                      {.time_zone = request.literal_time_zone.value_or(request.text_options.time_zone),
                       .parameter_types = parameter_types,
                       .functions = &get_scan_functions(),
                       .search_path = &request.search_path,
                       .is_for_planner = false,
                       .parameter_values = parameter_values.value_or(std::span<const Value>())},
                      plan);
  const QueryBlockPointer block =
      bind_read_only_query(binding, *(result.is_explain ? *statement.explain_stmt->query : statement).select_stmt);
  if (parameter_values && request.check_privileges) get_or_throw(request.check_privileges(plan.privilege_requirements));
  TranslationContext context(request, binding, row_order_mode);
  Subquery query = translate_select(context, *block);
  if (!context.refused_shape.empty()) throw_unsupported_error(context.refused_shape);
  if (parameter_values) check_constants(*block);
  for (size_t i = 0; i < query.columns.size(); ++i) query.columns[i].type = block->targets[i]->type;
  if (result.is_explain) {
    query.sql.insert(0, write_explain_prefix(*statement.explain_stmt));
    query.columns = {{"QUERY PLAN", {TypeId::kText}, {TypeId::kText}}};
  }
  result.description = {plan.parameter_types,
                        {},
                        context.table_reference_count,
                        context.has_fallible_subquery,
                        query.order != OrderState::kNone,
                        context.has_collecting_aggregate};
  for (const TableReference& reference : plan.table_references)
    result.description.tables.push_back(reference.table->id);
  for (const OutputColumn& column : query.columns) {
    result.description.columns.push_back({column.name, column.type});
    result.column_types.push_back(column.vector_type.get_logical_type());
  }
  result.sql = std::move(query.sql);
  result.routines = context.writer.take_routines();
  return {std::move(result), context.counts, context.lacks_row_order, context.needs_duckdb};
}

}  // namespace

Error make_read_only_error(std::string_view operation) {
  return {ErrorCode::kReadOnlySqlTransaction,
          fmt::format("cannot execute {} on the read-only scan endpoint", operation),
          {},
          "Connect to the primary to write; \"sidedb status\" prints its URL."};
}

Status check_is_query(const ParseNode& statement) {
  if (statement.node_case == PG_QUERY__NODE__NODE_EXPLAIN_STMT) return check_is_query(*statement.explain_stmt->query);
  if (statement.node_case == PG_QUERY__NODE__NODE_SELECT_STMT) return Ok{};
  if (std::ranges::count(kNonWritingStatements, statement.node_case) != 0) {
    return make_unsupported_error(statement);
  }
  return make_read_only_error(get_feature_name(get_node_type_name(statement)));
}

TranslatedQuery translate_query(const QueryRequest& request, std::span<const TypeId> parameter_types,
                                std::optional<std::span<const Value>> parameter_values) {
  StatementTranslation translation =
      translate_statement(request, parameter_types, parameter_values, RowOrderMode::kLost);
  // As constants, equal parameters make one key of two, which changes the rows of grouping sets.
  if (const size_t key_count = translation.counts.grouping_set_keys;
      key_count > 0 && parameter_values && !parameter_values->empty() &&
      translate_statement(request, parameter_types, std::nullopt, RowOrderMode::kLost).counts.grouping_set_keys !=
          key_count)
    throw_unsupported_error("keys of grouping sets that differ only in parameters with equal values");
  // The row executor cannot spill. But unlike the further sorts, it stops after the last needed row of a plain query.
  const bool may_spill =
      translation.counts.buffering_blocks > 0 || translation.query.description.table_reference_count > 1;
  if (translation.lacks_row_order && (may_spill || translation.needs_duckdb)) {
    const size_t sort_count = translation.counts.order_sorts;
    translation = translate_statement(request, parameter_types, parameter_values, RowOrderMode::kRestored);
    // A sort reads rows that the LIMIT does not need. They may have no end, or fail.
    const bool has_further_sort = translation.counts.order_sorts > sort_count;
    translation.lacks_row_order |= has_further_sort && translation.counts.unbounded_recursions > 0;
    translation.query.description.has_fallible_subquery |= has_further_sort;
  }
  if (translation.lacks_row_order)
    throw_unsupported_error("LIMIT, OFFSET or DISTINCT ON that depends on this row order");
  return std::move(translation.query);
}

}  // namespace sidedb
