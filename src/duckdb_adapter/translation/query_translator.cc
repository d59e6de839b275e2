#include "duckdb_adapter/translation/query_translator.h"

#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/translation/translation_context.h"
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
  const ParseNode& statement = request.tree->get_statement(0);
  get_or_throw(check_is_query(statement));
  TranslatedQuery result{.is_explain = statement.node_case == PG_QUERY__NODE__NODE_EXPLAIN_STMT};
  TranslationContext context(request, parameter_types, parameter_values.value_or(std::span<const Value>()));
  context.outermost_select = (result.is_explain ? *statement.explain_stmt->query : statement).select_stmt;
  Subquery query = translate_select(context, nullptr, *context.outermost_select);
  get_or_throw(context.binding.check_parameter_types());
  if (parameter_values && request.check_privileges)
    get_or_throw(request.check_privileges(context.plan.privilege_requirements));
  if (!context.refused_shape.empty()) throw_unsupported_error(context.refused_shape);
  ExecutionContext execution;
  for (const ExpressionPointer& expression : context.plan.constant_checks) {
    if (parameter_values) get_or_throw(check_constant_subexpressions(*expression, execution));
  }
  if (result.is_explain) {
    query.sql.insert(0, write_explain_prefix(*statement.explain_stmt));
    query.columns = {{"QUERY PLAN", {TypeId::kText}, {TypeId::kText}}};
  }
  result.description = {context.plan.parameter_types, {}, context.table_reference_count, context.has_fallible_subquery};
  for (const OutputColumn& column : query.columns) {
    result.description.columns.push_back({column.name, column.type});
    result.column_types.push_back(column.vector_type.get_logical_type());
  }
  result.sql = std::move(query.sql);
  result.routines = context.writer.take_routines();
  return result;
}

}  // namespace sidedb
