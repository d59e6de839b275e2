// The methods of ScanBinder for set-returning functions and for functions in FROM.
#include "duckdb_adapter/functions/scan_functions.h"
#include "duckdb_adapter/translation/scan_binder.h"
#include "sql/functions/set_returning_functions.h"
#include "sql/parser/column_name.h"

namespace sidedb {
namespace {

// DuckDB streams these rows, whereas a routine builds a list of them. nullopt for any other call.
std::optional<std::string> write_integer_series(ExpressionWriter& writer, const Expression& call) {
  if (call.function->name != "generate_series" || !is_integer_type(call.type.id)) return std::nullopt;
  if (call.arguments.size() == 3) {
    const Value& step = call.arguments[2]->constant;
    if (step.is_null() || step.get_integer() == 0) return std::nullopt;
  }
  return fmt::format("SELECT {} FROM generate_series({}) AS series(value)",
                     write_native_cast("value", {call.type.id}).sql,
                     join_fragments(writer.write_arguments(call.arguments)));
}

}  // namespace

ExpressionPointer ScanBinder::bind_set_call(const PgQuery__FuncCall& call) {
  const std::string_view name = get_or_throw(get_builtin_name(SIDEDB_NODE_LIST(call, funcname)));
  const std::deque<Function>* overloads = get_scan_functions().find_overloads(name);
  if (overloads == nullptr || !overloads->front().set_returning) return nullptr;
  get_or_throw(check_supported_fields(call.base, {"funcname", "args", "funcformat"}));
  ExpressionList arguments = get_or_throw(bind_expressions(SIDEDB_NODE_LIST(call, args)));
  for (const ExpressionPointer& argument : arguments) check_no_set_call(*argument, "another");
  return make_operation(name, std::move(arguments), CallSyntax::kFunction);
}

Relation ScanBinder::translate_function(const PgQuery__RangeFunction& item) {
  const ParseNode& node = *item.functions[0]->list->items[0];
  const std::string name = choose_column_name(node);
  const bool is_call = node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL;
  if (item.is_rowsfrom != 0 || item.n_coldeflist != 0 || (is_call && name == "unnest" && node.func_call->n_args > 1))
    throw_unsupported_error("ROWS FROM, unnest of several arrays or a column definition list in a scan");
  ExpressionWriter& writer = context_.writer;
  const auto subquery_scope = writer.enter_subquery();
  const size_t first_slot = writer.get_slot_count();
  const size_t first_reference = context_.referenced_columns.size();
  const ConstructCounts earlier_counts = context_.counts;
  const ExpressionPointer call = is_call ? bind_set_call(*node.func_call) : nullptr;
  if (!call) {
    bind_value(node);
    throw_unsupported_error("a scalar function in the FROM clause of a scan");
  }
  for (const ExpressionPointer& argument : call->arguments) context_.check_no_aggregate(*argument, "functions in FROM");
  context_.check_not_volatile(earlier_counts, "the arguments of a function in FROM");
  if (context_.contains_slot(*call, SlotKind::kSubquery) &&
      (context_.counts.correlated_queries != earlier_counts.correlated_queries ||
       context_.has_reference(first_reference, 0, first_slot)))
    context_.refuse_shape("a subquery in the arguments of a lateral function");
  ++context_.counts.partial_operations;  // such as jsonb_each() of an array
  Subquery query{.order = OrderState::kStreamed};
  for (const ResultColumn& column : call->function->set_returning->columns)
    query.columns.push_back({column.name, column.type, {column.type.id}});
  if (query.columns.empty())
    query.columns.push_back({item.alias == nullptr ? name : item.alias->aliasname, call->type, {call->type.id}});
  if (item.ordinality != 0) query.columns.push_back({"ordinality", {TypeId::kBigint}, {TypeId::kBigint}});
  const std::optional<std::string> series = item.ordinality == 0 ? write_integer_series(writer, *call) : std::nullopt;
  query.sql =
      series ? *series
             : fmt::format("SELECT fields.*{} FROM (SELECT {} AS fields)",
                           item.ordinality == 0 ? " EXCLUDE (ordinality)" : "", writer.write_generated_rows(*call));
  Relation relation = context_.make_relation(query);
  get_or_throw(relation.apply_alias(item.alias, name));
  relation.ranges[0].is_scalar = query.columns.size() == 1;
  return relation;
}

}  // namespace sidedb
