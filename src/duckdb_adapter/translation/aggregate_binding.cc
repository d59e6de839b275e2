// The methods of ScanBinder for aggregates.
#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/function_registry.h"
#include "duckdb_adapter/functions/scan_functions.h"
#include "duckdb_adapter/translation/query_translator.h"
#include "duckdb_adapter/translation/scan_binder.h"

namespace sidedb {
namespace {

using enum TypeId;

constexpr std::string_view kWindowFunctions[] = {"row_number", "rank",  "dense_rank",  "percent_rank",
                                                 "cume_dist",  "ntile", "first_value", "last_value",
                                                 "nth_value",  "lag",   "lead"};
constexpr std::string_view kOrderedSetAggregates[] = {"mode", "percentile_disc", "percentile_cont"};
constexpr std::pair<std::string_view, std::string_view> kSynonyms[] = {
    {"every", "bool_and"}, {"stddev", "stddev_samp"}, {"variance", "var_samp"}};
constexpr size_t kMaximumGroupingArguments = 31;

[[noreturn]] void throw_misuse_error(std::string_view name, std::string_view problem) {
  throw_error(make_error(ErrorCode::kWrongObjectType, "function {} {}", name, problem));
}

ExpressionPointer make_boolean_constant(bool value) { return make_constant({kBoolean}, Value::make_boolean(value)); }

// DuckDB evaluates the arguments of an aggregate before its FILTER.
ExpressionPointer guard_argument(const ExpressionPointer& argument, const ExpressionPointer& filter) {
  if (!filter || argument->kind == ExpressionKind::kConstant || argument->kind == ExpressionKind::kParameter)
    return argument;
  return make_expression({.kind = ExpressionKind::kCase,
                          .type = argument->type,
                          .arguments = {filter, argument, make_constant(argument->type, Value())}});
}

}  // namespace

bool is_collecting_aggregate(std::string_view function_name) {
  const std::optional<Aggregate>& aggregate = get_scan_functions().find_overloads(function_name)->front().aggregate;
  return aggregate->collect != nullptr;
}

ExpressionPointer ScanBinder::bind_call(const PgQuery__FuncCall& call) {
  std::string_view name = get_or_throw(get_builtin_name(SIDEDB_NODE_LIST(call, funcname)));
  if (name == "nextval" || name == "setval") throw_error(make_read_only_error(fmt::format("{}()", name)));
  const std::deque<Function>* overloads = get_scan_functions().find_overloads(name);
  if (overloads == nullptr && FunctionRegistry::get_instance().find_overloads(name) == nullptr) return nullptr;
  if (overloads == nullptr) throw_unsupported_error(fmt::format("function {} in a scan", name));
  if (!overloads->front().aggregate) return bind_set_call(call);
  const ConstructCounts earlier_counts = context_.counts;
  ExpressionPointer result = bind_aggregate_call(call, name, *overloads);
  // Arguments may be written several times, and DuckDB merges equal calls.
  context_.check_not_volatile(earlier_counts, "an aggregate or window function");
  return result;
}

ExpressionPointer ScanBinder::bind_aggregate_call(const PgQuery__FuncCall& call, std::string_view name,
                                                  const std::deque<Function>& overloads) {
  if (call.func_variadic != 0) throw_unsupported_error("VARIADIC");
  const bool is_ordered_set = std::ranges::count(kOrderedSetAggregates, name) != 0;
  if (is_ordered_set != (call.agg_within_group != 0) ||
      (is_ordered_set && (call.over != nullptr || call.n_agg_order != 1))) {
    throw_unsupported_error(fmt::format("this form of {}", name));
  }
  ExpressionList arguments = get_or_throw(bind_expressions(SIDEDB_NODE_LIST(call, args)));
  if (is_ordered_set) arguments.insert(arguments.begin(), bind_value(*call.agg_order[0]->sort_by->node));
  if ((name == "lag" || name == "lead") && arguments.size() == 3) {
    std::array values{arguments[0], arguments[2]};
    if (!select_common_type(list_expression_types(values), name))
      throw_error(
          make_error(ErrorCode::kUndefinedFunction, "the value and the default of {} have different types", name));
    get_or_throw(context_.binding.coerce_to_common_type(values, name));
    arguments = {values[0], arguments[1], values[1]};
  }
  if (overloads.front().result_type == kAnyType && !arguments.empty() && arguments[0]->type.id == kUnknown) {
    throw_error(make_error(ErrorCode::kDatatypeMismatch, "could not determine the type of the argument of {}", name));
  }
  get_or_throw(resolve_call(name, arguments, CallSyntax::kFunction));
  if (std::ranges::count(kWindowFunctions, name) != 0) {
    if (call.over == nullptr) throw_misuse_error(name, "requires an OVER clause");
    if (call.agg_filter != nullptr) throw_unsupported_error(fmt::format("FILTER with {}", name));
    CallClauses clauses = bind_call_clauses(call, name, arguments);
    return make_window_function(name, arguments, std::move(clauses));
  }
  if (arguments.empty() && call.agg_star == 0) throw_misuse_error(name, "must be called with *");
  CallClauses clauses = bind_call_clauses(call, name, arguments);
  if (is_ordered_set) return make_ordered_set_aggregate(call, name, arguments, std::move(clauses));
  for (const auto& [synonym, canonical_name] : kSynonyms) {
    if (name == synonym) name = canonical_name;
  }
  return make_aggregate(name, arguments, std::move(clauses));
}

ExpressionPointer ScanBinder::bind_grouping_function(const PgQuery__GroupingFunc& function) {
  if (function.n_args > kMaximumGroupingArguments) throw_unsupported_error("GROUPING with more than 31 arguments");
  const ExpressionList arguments = get_or_throw(bind_expressions(SIDEDB_NODE_LIST(function, args)));
  check_aggregate_arguments(arguments);
  SlotBuilder builder(context_);
  for (const ExpressionPointer& argument : arguments) builder.add_argument(argument);
  // Grouping::substitute_keys() writes the call.
  return builder.add_slot({SlotKind::kGrouping, {"GROUPING", {kInteger}}}, {kInteger});
}

void ScanBinder::check_aggregate_arguments(const ExpressionList& arguments) const {
  bool has_outer_column = false;
  bool has_own_column = false;
  for (const ExpressionPointer& argument : arguments) {
    check_no_set_call(*argument, "an aggregate");
    context_.visit_slots(*argument, [&](size_t slot) {
      const SlotKind kind = context_.writer.get_slot(slot).kind;
      if (kind == SlotKind::kColumn) (slot < scope_.first_slot ? has_outer_column : has_own_column) = true;
      if (kind != SlotKind::kColumn && kind != SlotKind::kSubquery)
        throw_error(
            {ErrorCode::kGroupingError, "aggregate function calls cannot contain aggregates or window functions"});
    });
  }
  if (has_outer_column && !has_own_column) throw_unsupported_error("an aggregate of the columns of an outer query");
}

ScanBinder::CallClauses ScanBinder::bind_call_clauses(const PgQuery__FuncCall& call, std::string_view name,
                                                      ExpressionList& arguments) {
  CallClauses clauses{.builder = SlotBuilder(context_), .is_distinct = call.agg_distinct != 0};
  ExpressionList operands = arguments;
  const ExpressionPointer filter = bind_filter(call.agg_filter, "FILTER");
  const auto guard_operand = [&](const ExpressionPointer& operand) {
    const bool is_column =
        operand->kind == ExpressionKind::kSlot && context_.writer.get_slot(operand->index).kind == SlotKind::kColumn;
    return is_column ? operand : guard_argument(operand, filter);
  };
  for (const ParseNode* node : call.agg_within_group != 0 ? ParseNodeList() : SIDEDB_NODE_LIST(call, agg_order)) {
    const ExpressionPointer key = bind_value(*node->sort_by->node);
    // arguments have been coerced, which hides a cast that changes no value.
    const auto is_key = [&](const ParseNode* argument_node) {
      const ExpressionPointer argument = bind_value(*argument_node);
      return argument->type == key->type && are_expressions_equal(*argument, *key);
    };
    if (clauses.is_distinct && std::ranges::none_of(SIDEDB_NODE_LIST(call, args), is_key)) {
      throw_error({ErrorCode::kInvalidColumnReference,
                   "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list"});
    }
    operands.push_back(key);
    clauses.ordering.push_back(
        {write_sort_key(clauses.builder.add_argument(guard_operand(key))), write_sort_direction(*node->sort_by)});
  }
  // The fraction of a percentile is not evaluated for each row.
  for (ExpressionPointer& argument : std::span(arguments).first(call.agg_within_group != 0 ? 1 : arguments.size()))
    argument = guard_operand(argument);
  if (filter) {
    context_.check_no_aggregate(*filter, "FILTER");
    operands.push_back(filter);
    clauses.sql = fmt::format(" FILTER (WHERE {})", clauses.builder.add_argument(filter).sql);
  }
  if (call.over == nullptr) {
    check_aggregate_arguments(operands);
    if (clauses.ordering.empty() && !clauses.is_distinct && scope_.aggregate_input != nullptr &&
        scope_.input->order != OrderState::kNone && is_collecting_aggregate(name))
      clauses.ordering.push_back({scope_.aggregate_input->use_column(), " ASC NULLS LAST"});
    return clauses;
  }
  if (clauses.is_distinct || !clauses.ordering.empty())
    throw_unsupported_error("DISTINCT or ORDER BY in a window function");
  for (const ExpressionPointer& operand : operands)
    context_.check_no_window(*operand, "the arguments of a window function");
  clauses.kind = SlotKind::kWindow;
  clauses.sql += fmt::format(" OVER ({})", bind_window(*call.over, name, clauses));
  return clauses;
}

ExpressionPointer ScanBinder::make_aggregate(std::string_view name, ExpressionList arguments, CallClauses clauses) {
  const Function& overload = *get_or_throw(resolve_call(name, arguments, CallSyntax::kFunction));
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
    return make_operation(
        kNumericVarianceFunction,
        {make_part("count", number), make_part("sum", number), make_part("sum", make_operation("*", {number, number})),
         make_boolean_constant(name.ends_with("samp")), make_boolean_constant(name.starts_with("stddev"))});
  }
  if (const ExpressionPointer sum = name == "sum" ? make_conditional_sum(arguments[0], clauses) : nullptr) return sum;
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
ExpressionPointer ScanBinder::make_collecting_aggregate(const Function& function, const ExpressionList& arguments,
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

// sum(CASE WHEN ... THEN price ELSE 0 END) mixes scales, but need not leave DECIMAL: it is the sum at the largest
// scale, rounded to the largest scale that occurred. Returns null for any other argument.
ExpressionPointer ScanBinder::make_conditional_sum(const ExpressionPointer& argument, const CallClauses& clauses) {
  const auto get_type = [&](const ExpressionPointer& value) { return context_.writer.write_expression(*value).type; };
  if (argument->kind != ExpressionKind::kCase || argument->volatility == Volatility::kVolatile || clauses.is_distinct ||
      get_type(argument) != VectorType{kNumeric})
    return nullptr;
  Expression values = *argument;
  Expression scales{.kind = ExpressionKind::kCase, .type = {kInteger}, .arguments = argument->arguments};
  const ExpressionPointer null_scale = make_constant({kInteger}, Value());
  std::vector<size_t> result_indexes;
  int32_t largest_scale = 0;
  for (size_t i = 0; i < values.arguments.size(); ++i) {
    if (i % 2 == 0 && i + 1 != values.arguments.size()) continue;
    const Fragment result = context_.writer.write_expression(*values.arguments[i]);
    scales.arguments[i] = null_scale;
    if (result.is_null) continue;
    if (!result.type.is_decimal()) return nullptr;
    result_indexes.push_back(i);
    largest_scale = std::max(largest_scale, result.type.scale);
    scales.arguments[i] =
        make_expression({.kind = ExpressionKind::kCase,
                         .type = {kInteger},
                         .arguments = {make_builtin_call(kIsNullFunction, {values.arguments[i]}), null_scale,
                                       make_constant({kInteger}, Value::make_integer(result.type.scale))}});
  }
  for (const size_t i : result_indexes) {
    if (get_type(values.arguments[i]).scale == largest_scale) continue;
    values.arguments[i] = make_operation(
        "+", {values.arguments[i], make_constant({kNumeric}, Value::make_numeric(Numeric(0, largest_scale)))});
  }
  const ExpressionPointer padded_values = make_expression(std::move(values));
  if (!get_type(padded_values).is_decimal()) return nullptr;
  return make_operation("round", {make_aggregate("sum", {padded_values}, clauses),
                                  make_aggregate("max", {make_expression(std::move(scales))}, clauses)});
}

// DuckDB's own round differently and break ties arbitrarily, so these index the sorted list of the values.
ExpressionPointer ScanBinder::make_ordered_set_aggregate(const PgQuery__FuncCall& call, std::string_view name,
                                                         ExpressionList arguments, CallClauses clauses) {
  const SqlType type{arguments[0]->type.id};
  const Fragment value = clauses.builder.add_argument(arguments[0]);
  const std::string direction = write_sort_direction(*call.agg_order[0]->sort_by);
  if (is_json_type(type.id) || is_array_type(type.id) || type.id == kRecord || type.id == kChar ||
      (name == "mode" && needs_grouping_key(value.type)) || (name == "percentile_cont" && type.id == kInterval)) {
    throw_unsupported_error(fmt::format("{} of type {}", name, format_type_name(type.id)));
  }
  const std::string list = fmt::format("list_sort(list({}){}, '{}', 'NULLS LAST')", value.sql, clauses.sql,
                                       direction.starts_with(" DESC") ? "DESC" : "ASC");
  const std::string count = fmt::format("count({}){}", value.sql, clauses.sql);
  std::string sql = fmt::format("list_aggregate({}, 'mode')", list);
  if (name != "mode") {
    const Value fraction = evaluate_constant(*arguments[1], "a percentile").value_or(Value());
    if (!fraction.is_null() && !(fraction.get_float() >= 0 && fraction.get_float() <= 1)) {
      throw_error(make_error(ErrorCode::kNumericValueOutOfRange, "percentile value {} is not between 0 and 1",
                             fraction.get_float()));
    }
    const std::string position = fmt::format("({} * ({} - {}))", clauses.builder.add_argument(arguments[1]).sql, count,
                                             name == "percentile_cont" ? 1 : 0);
    sql = name == "percentile_disc"
              ? fmt::format("{0}[CASE WHEN {1} = 0 THEN 1 ELSE CAST(ceil({1}) AS BIGINT) END]", list, position)
              : fmt::format("CASE WHEN floor({2}) = {2} THEN {0} ELSE {0} + ({2} - floor({2})) * ({1} - {0}) END",
                            fmt::format("{}[CAST(floor({}) AS BIGINT) + 1]", list, position),
                            fmt::format("{}[CAST(ceil({}) AS BIGINT) + 1]", list, position), position);
  }
  return clauses.builder.add_slot({SlotKind::kAggregate, {sql, value.type}}, type);
}

}  // namespace sidedb
