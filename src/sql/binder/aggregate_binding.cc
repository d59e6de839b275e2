// The methods of ClauseBinder for aggregates.
#include <algorithm>
#include <ranges>

#include "sql/binder/clause_binder.h"

namespace sidedb {
namespace {

// Each new input is compared with the earlier ones.
constexpr size_t kMaximumAggregateInputs = 5000;

// An input is not evaluated for the rows that the filter rejects.
ExpressionPointer add_filtered_input(BindContext& context, const AggregateCall& aggregate, ExpressionPointer input,
                                     std::vector<Projection>& projections) {
  if (aggregate.filter_slot && (!input->arguments.empty() || input->volatility == Volatility::kVolatile)) {
    const ExpressionPointer filter = make_slot_reference({TypeId::kBoolean}, *aggregate.filter_slot);
    input = make_expression({.kind = ExpressionKind::kCase,
                             .type = input->type,
                             .arguments = {filter, input, make_constant(input->type, {})}});
  }
  return add_projection(context, projections, input);
}

bool reads_only_outer_columns(const AggregateCall& aggregate, const QueryBlock& query) {
  SlotSet slots(aggregate.inputs.slots.begin(), aggregate.inputs.slots.end());
  if (aggregate.filter_slot) slots.insert(*aggregate.filter_slot);
  for (const auto& [expression, slot] : query.group_projections | std::views::reverse) {
    if (slots.erase(slot) != 0) collect_slots(expression, slots);
  }
  return !slots.empty() && std::ranges::includes(query.outer_slots, slots);
}

}  // namespace

Result<AggregateCall> ClauseBinder::bind_aggregate_inputs(const PgQuery__FuncCall& call, std::string_view name,
                                                          std::vector<Projection>& projections) {
  SIDEDB_TRY(check_supported_fields(
      call.base, {"funcname", "args", "agg_order", "agg_filter", "over", "agg_star", "agg_distinct", "funcformat"}));
  if (projections.size() + call.n_agg_order > kMaximumAggregateInputs) {
    return make_error(ErrorCode::kStatementTooComplex, "a query can have at most {} aggregate inputs",
                      kMaximumAggregateInputs);
  }
  SIDEDB_ASSIGN(ExpressionList arguments, bind_expressions(SIDEDB_NODE_LIST(call, args)));
  const ExpressionList written_arguments = arguments;
  SIDEDB_ASSIGN(const Function* function, resolve_call(name, arguments, CallSyntax::kFunction));
  if (arguments.empty() && call.agg_star == 0 && function->aggregate->compute_in_window == nullptr) {
    return make_error(ErrorCode::kWrongObjectType, "{}(*) must be used to call a parameterless aggregate", name);
  }
  AggregateCall aggregate{.is_distinct = call.agg_distinct != 0};
  if (call.agg_filter != nullptr) {
    SIDEDB_ASSIGN(const ExpressionPointer filter,
                  ClauseBinder(context_, scope_, {"FILTER"}).bind_predicate(call.agg_filter));
    aggregate.filter_slot = add_projection(context_, projections, filter)->index;
  }
  if (const TypeId state_type = function->aggregate->state_type; state_type != kAnyType) {
    SIDEDB_ASSIGN(arguments[0], context_.coerce_expression(arguments[0], {state_type}));
  }
  for (ExpressionPointer& argument : arguments) {
    argument = add_filtered_input(context_, aggregate, argument, projections);
    aggregate.inputs.slots.push_back(argument->index);
  }
  aggregate.call = make_call(*function, std::move(arguments));
  SIDEDB_TRY(bind_aggregate_order(call, written_arguments, aggregate, projections));
  return aggregate;
}

Status ClauseBinder::bind_aggregate_order(const PgQuery__FuncCall& call, const ExpressionList& arguments,
                                          AggregateCall& aggregate, std::vector<Projection>& projections) {
  for (const ParseNode* node : SIDEDB_NODE_LIST(call, agg_order)) {
    SIDEDB_ASSIGN(ExpressionPointer key, bind_expression(*node->sort_by->node));
    const auto argument = std::ranges::find_if(
        arguments, [&](const auto& other) { return other->type == key->type && are_expressions_equal(*other, *key); });
    if (argument != arguments.end()) {
      key = aggregate.call->arguments[argument - arguments.begin()];
    } else if (aggregate.is_distinct) {
      return Error{ErrorCode::kInvalidColumnReference,
                   "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list"};
    } else {
      SIDEDB_ASSIGN(key, context_.resolve_unknown_type(key));
      key = add_filtered_input(context_, aggregate, key, projections);
      aggregate.inputs.slots.push_back(key->index);
    }
    SIDEDB_ASSIGN(aggregate.order.emplace_back(), make_sort_key(*key, node->sort_by));
  }
  for (const ExpressionPointer& argument : aggregate.is_distinct ? aggregate.call->arguments : ExpressionList()) {
    SIDEDB_ASSIGN(aggregate.order.emplace_back(), make_sort_key(*argument));
  }
  return Ok{};
}

Result<ExpressionPointer> ClauseBinder::bind_aggregate(const PgQuery__FuncCall& call, const Function& overload) {
  if (overload.aggregate->compute_in_window != nullptr && call.agg_within_group == 0) {
    return make_error(ErrorCode::kWrongObjectType, "window function {} requires an OVER clause", overload.name);
  }
  const NameScope* query_scope = &scope_;
  while (query_scope != nullptr && query_scope->query == nullptr) query_scope = query_scope->parent;
  const auto make_clause_error = [&] {
    return make_error(ErrorCode::kGroupingError, "aggregate functions are not allowed in {}", clause_.name);
  };
  if (query_scope == nullptr) return make_clause_error();
  QueryBlock& query = *query_scope->query;
  SIDEDB_ASSIGN(AggregateCall aggregate, ClauseBinder(context_, scope_, {kAggregateArgumentsClause})
                                             .bind_aggregate_inputs(call, overload.name, query.group_projections));
  if (reads_only_outer_columns(aggregate, query)) {
    return make_unsupported_error("an aggregate of the columns of an outer query");
  }
  if (!clause_.allows_aggregates) return make_clause_error();
  auto existing = std::ranges::find_if(query.aggregate_calls,
                                       [&](const AggregateCall& other) { return other.has_same_result(aggregate); });
  if (existing == query.aggregate_calls.end()) {
    aggregate.slot = context_.allocate_slots();
    existing = query.aggregate_calls.insert(existing, std::move(aggregate));
  }
  return make_slot_reference(existing->call->type, existing->slot);
}

}  // namespace sidedb
