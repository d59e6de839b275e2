// The methods of ExpressionTranslator for aggregates.
#include <absl/strings/str_join.h>

#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/function_registry.h"
#include "duckdb_adapter/translation/expression_translator.h"
#include "sql/stack_limit.h"

namespace sidedb {
namespace {

using enum TypeId;

constexpr std::pair<std::string_view, std::string_view> kSynonyms[] = {
    {"every", "bool_and"}, {"stddev", "stddev_samp"}, {"variance", "var_samp"}};

// For each FILTER of a grouping, each of DuckDB's threads has a chunk with the arguments of all aggregates. Beyond this
// many, a FILTER becomes a CASE if its aggregate ignores NULLs, and is refused otherwise.
constexpr int64_t kMaximumFilterCount = 32;

bool ignores_null_inputs(const AggregateCall& call) {
  const Aggregate& aggregate = *call.call->function->aggregate;
  return aggregate.collect == nullptr || aggregate.is_ordered_set || call.call->function->name == "string_agg";
}

ExpressionPointer make_conditional_value(const ExpressionPointer& value, const ExpressionPointer& condition) {
  return make_expression({.kind = ExpressionKind::kCase,
                          .type = value->type,
                          .arguments = {condition, value, make_constant(value->type, Value())}});
}

ExpressionPointer make_boolean_constant(bool value) { return make_constant({kBoolean}, Value::make_boolean(value)); }

// DuckDB evaluates the arguments of an aggregate before its FILTER.
ExpressionPointer guard_argument(const ExpressionPointer& argument, const ExpressionPointer& filter) {
  if (!filter || argument->kind == ExpressionKind::kConstant || argument->kind == ExpressionKind::kParameter)
    return argument;
  return make_conditional_value(argument, filter);
}

}  // namespace

ExpressionPointer ExpressionTranslator::translate_aggregate(const AggregateCall& call) {
  const Function& function = *call.call->function;
  ExpressionList arguments = translate_expressions(call.operands.arguments);
  CallClauses clauses = translate_call_clauses(call, arguments);
  context_.has_collecting_aggregate |= function.aggregate->collect != nullptr;
  if (function.aggregate->is_ordered_set) return make_ordered_set_aggregate(call, arguments, std::move(clauses));
  if (clauses.ordering.empty() && !clauses.is_distinct && block_->rows.order != OrderState::kNone &&
      is_collecting_aggregate(*function.aggregate))
    clauses.ordering.push_back({block_->aggregate_rows.use_column(), " ASC NULLS LAST"});
  return make_aggregate(function.name, std::move(arguments), std::move(clauses));
}

ExpressionPointer ExpressionTranslator::translate_grouping_function(const GroupingCall& call) {
  SlotBuilder builder(context_);
  for (const ExpressionPointer& argument : call.arguments) builder.add_argument(translate_expression(argument));
  // Grouping::substitute_keys() writes the call.
  return builder.add_slot({SlotKind::kGrouping, {"GROUPING", {kInteger}}}, {kInteger});
}

ExpressionTranslator::CallClauses ExpressionTranslator::translate_call_clauses(const AggregateCall& call,
                                                                               ExpressionList& arguments) {
  CallClauses clauses{.builder = SlotBuilder(context_), .is_distinct = call.is_distinct};
  const ExpressionPointer filter = translate_expression(call.operands.filter);
  const auto guard_operand = [&](const ExpressionPointer& operand) {
    const bool is_column =
        operand->kind == ExpressionKind::kSlot && context_.writer.get_slot(operand->index).kind == SlotKind::kColumn;
    return is_column ? operand : guard_argument(operand, filter);
  };
  for (size_t i = 0; i < call.operands.sort_keys.size(); ++i) {
    const ExpressionPointer key = guard_operand(translate_expression(call.operands.sort_keys[i]));
    clauses.ordering.push_back(
        {write_sort_key(clauses.builder.add_argument(key)), write_sort_direction(call.order[i])});
  }
  const ExpressionPointer first_argument = arguments.empty() ? make_boolean_constant(true) : arguments[0];
  // The fraction of a percentile is not evaluated for each row.
  const size_t row_argument_count = call.call->function->aggregate->is_ordered_set ? 1 : arguments.size();
  for (ExpressionPointer& argument : std::span(arguments).first(row_argument_count)) argument = guard_operand(argument);
  if (!filter) return clauses;
  int64_t filter_count = 0;
  int64_t required_filter_count = 0;
  for (const AggregateCall& other : block_->query.aggregate_calls) {
    filter_count += other.operands.filter ? 1 : 0;
    required_filter_count += other.operands.filter && !ignores_null_inputs(other) ? 1 : 0;
  }
  if (required_filter_count > kMaximumFilterCount) context_.refuse_shape("this many aggregates with FILTER");
  if (filter_count <= kMaximumFilterCount || !ignores_null_inputs(call)) {
    clauses.sql = fmt::format(" FILTER (WHERE {})", clauses.builder.add_argument(filter).sql);
    return clauses;
  }
  if (arguments.empty()) arguments.emplace_back();  // count(*)
  arguments[0] = make_conditional_value(first_argument, filter);
  return clauses;
}

ExpressionPointer ExpressionTranslator::make_aggregate(std::string_view name, ExpressionList arguments,
                                                       CallClauses clauses) {
  get_or_throw(check_stack_depth());
  for (const auto& [synonym, canonical_name] : kSynonyms) {
    if (name == synonym) name = canonical_name;
  }
  const Function& overload =
      *get_or_throw(ExpressionBinder(context_.binding, {}).resolve_call(name, arguments, CallSyntax::kFunction));
  const TypeId result_type = get_call_result_type(overload, arguments);
  // DuckDB's own string_agg needs a constant delimiter.
  const bool is_native = result_type == kText && name == "string_agg" && !arguments[1]->constant.is_null() &&
                         !clauses.is_distinct && clauses.ordering.empty();
  if (overload.aggregate->collect != nullptr && !is_native)
    return make_collecting_aggregate(overload, arguments, clauses);
  const auto make_part = [&](std::string_view part_name, const ExpressionPointer& argument) {
    return make_aggregate(part_name, {argument}, clauses);
  };
  if (name == "avg" && result_type == kInterval)
    return make_operation("/", {make_part("sum", arguments[0]), make_part("count", arguments[0])});
  if ((name.starts_with("var") || name.starts_with("stddev")) && result_type == kNumeric) {
    if (clauses.is_distinct || arguments[0]->volatility == Volatility::kVolatile)
      throw_unsupported_error(fmt::format("{} of DISTINCT or volatile numerics", name));
    const ExpressionPointer number = coerce_value(arguments[0], kNumeric);
    // The squares can overflow where the variance does not. As for a subquery, the row executor then decides.
    context_.has_fallible_subquery |= !context_.writer.write_expression(*number).type.is_decimal();
    return make_operation(
        kNumericVarianceFunction,
        {make_part("count", number), make_part("sum", number), make_part("sum", make_operation("*", {number, number})),
         make_boolean_constant(name.ends_with("samp")), make_boolean_constant(name.starts_with("stddev"))});
  }
  if (const ExpressionPointer sum =
          name == "sum" || name == "avg" ? make_mixed_scale_sum(arguments[0], clauses) : nullptr)
    return name == "sum" ? sum : make_operation("/", {sum, make_part("count", separate_scale(arguments[0])->scale)});
  const bool is_extreme = name == "min" || name == "max";
  const bool is_checked = !is_extreme && (is_float_type(result_type) || result_type == kInterval);
  if (is_checked && result_type == kDouble) arguments[0] = coerce_value(arguments[0], kDouble);
  std::vector<Fragment> inputs;
  for (const ExpressionPointer& argument : arguments) inputs.push_back(clauses.builder.add_argument(argument));
  std::string function = fmt::format("{}{}", is_checked ? kFunctionPrefix : "", name);
  if (is_extreme) clauses.is_distinct = false;
  if (is_extreme && (result_type == kChar || is_array_type(result_type))) {
    function = "arg_" + function;
    inputs.push_back({write_sort_key(inputs[0])});
  } else if (clauses.is_distinct && name == "count") {
    inputs[0].sql = write_grouping_key(inputs[0]);
  } else if (clauses.is_distinct && needs_grouping_key(inputs[0].type)) {
    throw_unsupported_error(fmt::format("{} of DISTINCT intervals or numerics of varying scale", name));
  }
  const std::string input_list = inputs.empty() ? "*" : join_fragments(inputs);
  // The order matters only for the rounding of floating-point numbers.
  std::string ordering;
  if (is_checked && is_float_type(result_type)) {
    for (const SortKeyText& key : clauses.ordering)
      ordering += (ordering.empty() ? " ORDER BY " : ", ") + key.sql + key.direction;
  }
  if (clauses.is_distinct && !ordering.empty())
    throw_unsupported_error(fmt::format("{} with DISTINCT and ORDER BY", name));
  const std::string sql =
      fmt::format("{}({}{}{}){}", function, clauses.is_distinct ? "DISTINCT " : "", input_list, ordering, clauses.sql);
  return clauses.builder.add_slot({clauses.kind, {sql, is_extreme ? inputs[0].type : VectorType{result_type}}},
                                  {result_type});
}

// DuckDB lists the inputs, and the primary's aggregate combines them.
ExpressionPointer ExpressionTranslator::make_collecting_aggregate(const Function& function,
                                                                  const ExpressionList& arguments,
                                                                  CallClauses clauses) {
  std::vector<Fragment> inputs;
  for (const ExpressionPointer& argument : arguments) {
    inputs.push_back(clauses.builder.add_argument(argument));
    if (clauses.is_distinct) clauses.ordering.push_back({write_sort_key(inputs.back()), " ASC NULLS LAST"});
  }
  // The routine sorts each list: with ORDER BY, DuckDB reserves 2,048 rows for each group that has more than 16.
  if (!clauses.ordering.empty()) inputs.push_back({write_binary_sort_key(clauses.ordering)});
  const std::string list =
      fmt::format("list({}({})){}", inputs.size() == 1 ? "" : "row", join_fragments(inputs), clauses.sql);
  const Fragment result = context_.writer.write_collection(function, arguments, list, clauses.is_distinct);
  return clauses.builder.add_slot({clauses.kind, result}, {result.type.id});
}

// sum(coalesce(price, 0)) mixes scales, but need not leave DECIMAL: it is the sum at the largest scale, rounded to the
// largest scale that occurred. Returns null for an argument without such a form.
ExpressionPointer ExpressionTranslator::make_mixed_scale_sum(const ExpressionPointer& argument,
                                                             const CallClauses& clauses) {
  if (argument->type.id != kNumeric || argument->volatility == Volatility::kVolatile || clauses.is_distinct ||
      context_.writer.write_expression(*argument).type != VectorType{kNumeric})
    return nullptr;
  const std::optional<ScaledValue> parts = separate_scale(argument);
  // A NULL stays as it is, and its sum would be rewritten again.
  if (!parts || !context_.writer.write_expression(*parts->value).type.is_decimal()) return nullptr;
  return make_operation(
      "round", {make_aggregate("sum", {parts->value}, clauses), make_aggregate("max", {parts->scale}, clauses)});
}

std::string ExpressionTranslator::add_group_window(std::string_view call_sql, std::string_view further_key,
                                                   std::string_view order_sql) {
  std::vector<std::string> keys;
  keys.reserve(block_->query.group_keys.size() + 1);
  for (const SortKey& key : block_->query.group_keys)
    keys.push_back(write_partition_key(context_.writer.write_expression(*translate_key(key))));
  if (!further_key.empty()) keys.emplace_back(further_key);
  return block_->aggregate_rows.add_window_column(
      fmt::format("{} OVER ({}{}{} ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)", call_sql,
                  keys.empty() ? "" : "PARTITION BY ", absl::StrJoin(keys, ", "), order_sql));
}

// DuckDB's own round differently and break ties arbitrarily, so these index the sorted list of the values. A list
// cannot spill, so under QueryRequest::spills_aggregate_inputs, window functions number the values instead.
ExpressionPointer ExpressionTranslator::make_ordered_set_aggregate(const AggregateCall& call,
                                                                   const ExpressionList& arguments,
                                                                   CallClauses clauses) {
  const std::string_view name = call.call->function->name;
  const SqlType type{arguments[0]->type.id};
  const bool uses_windows = context_.request.spills_aggregate_inputs && block_->query.grouping_sets.empty();
  const ExpressionPointer filter = uses_windows ? translate_expression(call.operands.filter) : nullptr;
  const Fragment value =
      uses_windows
          ? context_.writer.write_expression(*(filter ? make_conditional_value(arguments[0], filter) : arguments[0]))
          : clauses.builder.add_argument(arguments[0]);
  if (is_json_type(type.id) || is_array_type(type.id) || type.id == kRecord || type.id == kChar ||
      (name == "mode" && needs_grouping_key(value.type)) || (name == "percentile_cont" && type.id == kInterval)) {
    throw_unsupported_error(fmt::format("{} of type {}", name, format_type_name(type.id)));
  }
  const auto make_result = [&](std::string sql) {
    return clauses.builder.add_slot({SlotKind::kAggregate, {std::move(sql), value.type}}, type);
  };
  const std::string_view direction = call.order[0].is_descending ? "DESC" : "ASC";
  const std::string list = fmt::format("list_sort(list({}){}, '{}', 'NULLS LAST')", value.sql, clauses.sql, direction);
  const std::string count = fmt::format("count({}){}", value.sql, uses_windows ? "" : clauses.sql);
  if (name == "mode" && uses_windows) {
    const SortKeyText keys[] = {{add_group_window(count, write_partition_key(value), ""), " DESC NULLS LAST"},
                                {value.sql, fmt::format(" {} NULLS LAST", direction)}};
    return make_result(
        write_native_cast(fmt::format("arg_min({}, {})", value.sql, write_binary_sort_key(keys)), value.type).sql);
  }
  if (name == "mode") {
    // DuckDB's mode counts each NaN as another value.
    return make_result(is_float_type(type.id)
                           ? context_.writer.write_collection(*call.call->function, arguments, list, false).sql
                           : fmt::format("list_aggregate({}, 'mode')", list));
  }
  const Value fraction_value = evaluate_constant(*arguments[1], "a percentile").value_or(Value());
  get_or_throw(check_percentile(fraction_value));
  // DuckDB gives list[NULL] no type.
  if (fraction_value.is_null()) return make_result(fmt::format("any_value(CASE WHEN false THEN {} END)", value.sql));
  const std::string fraction = clauses.builder.add_argument(arguments[1]).sql;
  const auto write_position = [&](std::string_view count_sql) {
    return fmt::format("({} * ({} - {}))", fraction, count_sql, name == "percentile_cont" ? 1 : 0);
  };
  const std::string order = fmt::format(" ORDER BY {} {} NULLS LAST", write_sort_key(value), direction);
  const std::string row_number = uses_windows ? add_group_window("row_number()", "", order) : "";
  const std::string position = write_position(uses_windows ? add_group_window(count, "", order) : count);
  const auto write_item = [&](std::string_view index) {
    return uses_windows ? fmt::format("any_value(CASE WHEN {} = {} THEN {} END)", row_number, index, value.sql)
                        : fmt::format("{}[{}]", list, index);
  };
  if (name == "percentile_disc")
    return make_result(
        write_item(fmt::format("CASE WHEN {0} = 0 THEN 1 ELSE CAST(ceil({0}) AS BIGINT) END", position)));
  return make_result(fmt::format("CASE WHEN floor({2}) = {2} THEN {0} ELSE {0} + ({2} - floor({2})) * ({1} - {0}) END",
                                 write_item(fmt::format("CAST(floor({}) AS BIGINT) + 1", position)),
                                 write_item(fmt::format("CAST(ceil({}) AS BIGINT) + 1", position)),
                                 write_position(count)));
}

}  // namespace sidedb
