// The methods of ClauseBinder for aggregates and GROUPING().
#include <algorithm>
#include <ranges>

#include "sql/binder/clause_binder.h"

namespace sidedb {
namespace {

// Each new input is compared with the earlier ones.
constexpr size_t kMaximumAggregateInputs = 5000;
constexpr size_t kMaximumGroupingArguments = 31;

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

// Null outside of any query.
QueryBlock* find_enclosing_query(const NameScope& scope) {
  if (scope.query != nullptr || scope.parent == nullptr) return scope.query;
  return find_enclosing_query(*scope.parent);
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

Result<AggregateCall> ClauseBinder::bind_aggregate_inputs(const PgQuery__FuncCall& call, const Function& overload,
                                                          std::vector<Projection>& projections) {
  SIDEDB_TRY(check_supported_fields(call.base, {"funcname", "args", "agg_order", "agg_filter", "over", "agg_star",
                                                "agg_distinct", "agg_within_group", "funcformat"}));
  const std::string_view name = overload.name;
  const bool is_ordered_set = overload.aggregate->is_ordered_set;
  if (is_ordered_set != (call.agg_within_group != 0) || (is_ordered_set && call.n_agg_order != 1))
    return make_unsupported_error(
        fmt::format("this call of {} {} WITHIN GROUP", name, call.agg_within_group != 0 ? "with" : "without"));
  if (projections.size() + call.n_agg_order > kMaximumAggregateInputs) {
    return make_error(ErrorCode::kStatementTooComplex, "a query can have at most {} aggregate inputs",
                      kMaximumAggregateInputs);
  }
  SIDEDB_ASSIGN(ExpressionList arguments, bind_expressions(SIDEDB_NODE_LIST(call, args)));
  if (is_ordered_set) {
    SIDEDB_ASSIGN(const ExpressionPointer key, bind_expression(*call.agg_order[0]->sort_by->node));
    arguments.insert(arguments.begin(), key);
  }
  // count() gives no type to an untyped argument, but DISTINCT needs one to compare by.
  if (call.agg_distinct != 0 && name == "count" && arguments.size() == 1) {
    SIDEDB_ASSIGN(arguments[0], context_.resolve_unknown_type(arguments[0]));
  }
  const ExpressionList written_arguments = arguments;
  SIDEDB_ASSIGN(const Function* function, resolve_call(name, arguments, CallSyntax::kFunction));
  if (arguments.empty() && call.agg_star == 0 && function->aggregate->compute_in_window == nullptr) {
    return make_error(ErrorCode::kWrongObjectType, "{}(*) must be used to call a parameterless aggregate", name);
  }
  AggregateCall aggregate{.is_distinct = call.agg_distinct != 0, .operands = {arguments}};
  if (call.agg_filter != nullptr) {
    SIDEDB_ASSIGN(aggregate.operands.filter,
                  ClauseBinder(context_, scope_, {"FILTER"}).bind_predicate(call.agg_filter));
    aggregate.filter_slot = add_projection(context_, projections, aggregate.operands.filter)->index;
  }
  if (const TypeId state_type = function->aggregate->state_type; state_type != kAnyType) {
    SIDEDB_ASSIGN(arguments[0], context_.coerce_expression(arguments[0], {state_type}));
  }
  for (ExpressionPointer& argument : arguments) {
    argument = add_filtered_input(context_, aggregate, argument, projections);
    aggregate.inputs.slots.push_back(argument->index);
  }
  aggregate.call = make_call(*function, std::move(arguments));
  if (is_ordered_set) {
    SIDEDB_ASSIGN(aggregate.order.emplace_back(),
                  make_sort_key(*aggregate.call->arguments[0], call.agg_order[0]->sort_by));
  } else {
    SIDEDB_TRY(bind_aggregate_order(call, written_arguments, aggregate, projections));
  }
  return aggregate;
}

Status ClauseBinder::bind_aggregate_order(const PgQuery__FuncCall& call, const ExpressionList& arguments,
                                          AggregateCall& aggregate, std::vector<Projection>& projections) {
  for (const ParseNode* node : SIDEDB_NODE_LIST(call, agg_order)) {
    SIDEDB_ASSIGN(ExpressionPointer key, bind_expression(*node->sort_by->node));
    const auto argument = std::ranges::find_if(
        arguments, [&](const auto& other) { return other->type == key->type && are_expressions_equal(*other, *key); });
    if (argument != arguments.end()) {
      aggregate.operands.sort_keys.push_back(aggregate.operands.arguments[argument - arguments.begin()]);
      key = aggregate.call->arguments[argument - arguments.begin()];
    } else if (aggregate.is_distinct) {
      return Error{ErrorCode::kInvalidColumnReference,
                   "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list"};
    } else {
      SIDEDB_ASSIGN(key, context_.resolve_unknown_type(key));
      aggregate.operands.sort_keys.push_back(key);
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
  QueryBlock* const enclosing_query = find_enclosing_query(scope_);
  const auto make_clause_error = [&] {
    return make_error(ErrorCode::kGroupingError, "aggregate functions are not allowed in {}", clause_.name);
  };
  if (enclosing_query == nullptr) return make_clause_error();
  QueryBlock& query = *enclosing_query;
  SIDEDB_ASSIGN(AggregateCall aggregate, ClauseBinder(context_, scope_, {kAggregateArgumentsClause})
                                             .bind_aggregate_inputs(call, overload, query.group_projections));
  if (reads_only_outer_columns(aggregate, query)) {
    return make_unsupported_error("an aggregate of the columns of an outer query");
  }
  if (!clause_.allows_aggregates) return make_clause_error();
  if (overload.aggregate->is_ordered_set) {
    for (const ExpressionPointer& argument : std::span(aggregate.operands.arguments).subspan(1)) {
      if (argument->volatility == Volatility::kVolatile || !reads_only_slots(argument, query.outer_slots))
        return make_unsupported_error("a percentile that is not a constant");
    }
  }
  auto existing = std::ranges::find_if(query.aggregate_calls,
                                       [&](const AggregateCall& other) { return other.has_same_result(aggregate); });
  if (existing == query.aggregate_calls.end()) {
    aggregate.slot = context_.allocate_slots();
    existing = query.aggregate_calls.insert(existing, std::move(aggregate));
  }
  return make_slot_reference(existing->call->type, existing->slot);
}

Result<ExpressionPointer> ClauseBinder::bind_grouping_function(const PgQuery__GroupingFunc& function) {
  if (function.n_args > kMaximumGroupingArguments)
    return make_unsupported_error("GROUPING with more than 31 arguments");
  ClauseBinder argument_binder(context_, scope_, {kAggregateArgumentsClause, clause_.select});
  SIDEDB_ASSIGN(ExpressionList arguments, argument_binder.bind_expressions(SIDEDB_NODE_LIST(function, args)));
  for (ExpressionPointer& argument : arguments) {
    SIDEDB_ASSIGN(argument, context_.resolve_unknown_type(argument));
  }
  const QueryBlock* query = find_enclosing_query(scope_);
  const SlotSet slots = list_slots(arguments);
  if (query != nullptr && !slots.empty() && std::ranges::includes(query->outer_slots, slots))
    return make_unsupported_error("GROUPING of the columns of an outer query");
  if (!clause_.allows_aggregates)
    return make_error(ErrorCode::kGroupingError, "grouping operations are not allowed in {}", clause_.name);
  std::vector<GroupingCall>& calls = clause_.select->query.grouping_calls;
  auto call = std::ranges::find_if(calls, [&](const GroupingCall& other) {
    return std::ranges::equal(other.arguments, arguments,
                              [](const auto& left, const auto& right) { return are_expressions_equal(*left, *right); });
  });
  if (call == calls.end()) call = calls.insert(call, {std::move(arguments), context_.allocate_slots()});
  return make_slot_reference({TypeId::kInteger}, call->slot);
}

}  // namespace sidedb
