#include "duckdb_adapter/translation/expression_writer.h"

#include <absl/strings/str_join.h>
#include <fmt/args.h>

#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/function_registry.h"
#include "duckdb_adapter/planning_guard.h"
#include "sql/expression/array_comparison.h"
#include "sql/expression/evaluator.h"
#include "sql/expression/partial_operations.h"
#include "sql/functions/set_returning_functions.h"
#include "sql/stack_limit.h"
#include "types/array.h"

namespace sidedb {
namespace {

using enum TypeId;

// Some constructs repeat their operands, so nesting them grows the text exponentially.
constexpr size_t kMaximumFragmentBytes = size_t{16} << 20;
// DuckDB plans each item of an IN list for about 30 microseconds.
constexpr int64_t kMaximumInListSize = 200;
// Filters with these can be evaluated in the table scan, on dictionaries.
constexpr std::string_view kTotalFunctions[] = {"lower", "upper",  "length",   "char_length", "left",
                                                "right", "strpos", "position", "starts_with", "btrim",
                                                "ltrim", "rtrim",  "->",       "->>"};

VectorType choose_constant_type(TypeId id, const Value& value) {
  if (id != kNumeric || value.is_null() || value.get_numeric().is_nan()) return {id};
  const int32_t scale = value.get_numeric().get_scale();
  const int32_t precision = std::max(std::max(value.get_numeric().get_significant_digits().exponent, 0) + scale, 1);
  return precision <= kMaximumShortDecimalPrecision ? VectorType{id, precision, scale} : VectorType{id};
}

bool can_fail(const Expression& expression) {
  if (expression.kind != ExpressionKind::kCall) return true;
  if (expression.function->name.find("~~") == std::string_view::npos)
    return std::ranges::count(kTotalFunctions, expression.function->name) == 0;
  const Expression& pattern = *expression.arguments[1];
  return pattern.kind != ExpressionKind::kConstant || pattern.constant.get_string().ends_with('\\');
}

bool has_generic_sort_key(TypeId id) {
  return is_json_type(id) || id == kRecord || is_array_type(id) || is_object_reference_type(id);
}

std::string write_equality_key(const Fragment& fragment) {
  const TypeId id = fragment.type.id;
  if (id == kNumeric && !fragment.type.is_decimal()) return fmt::format("{}({})", kNumericKeyFunction, fragment.sql);
  if (id == kInterval) return fmt::format("{}({})", kIntervalKeyFunction, fragment.sql);
  if (id == kChar) return fmt::format("{}({})", kTrimPaddingFunction, fragment.sql);
  if (has_generic_sort_key(id)) return fmt::format("{}({}, {})", kSortKeyFunction, fragment.sql, fmt::underlying(id));
  return fragment.sql;
}

bool is_operation_on_numbers(const Expression& expression) {
  const bool is_call = expression.kind == ExpressionKind::kCall && !is_set_returning_call(expression);
  return (is_call || expression.kind == ExpressionKind::kCast) &&
         get_own_volatility(expression) == Volatility::kImmutable &&
         std::ranges::all_of(expression.arguments,
                             [](const auto& argument) { return is_number_type(argument->type.id); });
}

ExpressionPointer shift_routine_slots(Expression expression, size_t offset) {
  if (expression.kind == ExpressionKind::kSlot) expression.index += offset;
  for (ExpressionPointer& argument : expression.arguments) argument = shift_routine_slots(*argument, offset);
  return std::make_shared<const Expression>(std::move(expression));
}

// Returns expression with slots for the inputs that it appends.
ExpressionPointer bind_routine_inputs(Expression expression, std::span<const Fragment> arguments,
                                      std::vector<Fragment>& inputs) {
  const bool may_inline = is_operation_on_numbers(expression);
  for (size_t i = 0; i < arguments.size(); ++i) {
    ExpressionPointer& argument = expression.arguments[i];
    if (argument->kind == ExpressionKind::kConstant) continue;
    if (may_inline && arguments[i].can_be_inlined()) {
      argument = shift_routine_slots(*arguments[i].numeric_routine->expression, inputs.size());
      std::ranges::copy(arguments[i].numeric_routine->inputs, std::back_inserter(inputs));
    } else {
      argument = make_slot_reference(argument->type, inputs.size());
      inputs.push_back(arguments[i]);
    }
  }
  return std::make_shared<const Expression>(std::move(expression));
}

Fragment check_fragment_size(Fragment fragment) {
  if (fragment.sql.size() > kMaximumFragmentBytes) {
    throw_error(make_error(ErrorCode::kStatementTooComplex, "a translated expression exceeds the limit of {} bytes",
                           kMaximumFragmentBytes));
  }
  return fragment;
}

}  // namespace

bool Fragment::can_be_inlined() const { return numeric_routine && numeric_routine->sql == sql; }

VectorType VectorType::convert_from(SqlType type) {
  if (is_scaled_numeric(type)) return {type.id, get_numeric_precision(type), get_numeric_scale(type)};
  return {type.id, type.id == kChar && type.modifier >= 0 ? get_string_length(type) : 0};
}

duckdb::LogicalType VectorType::get_logical_type() const {
  return is_decimal() ? duckdb::LogicalType::DECIMAL(precision, scale) : sidedb::get_logical_type({id});
}

bool contains_set_call(const Expression& expression) {
  return is_set_returning_call(expression) ||
         std::ranges::any_of(expression.arguments, [](const auto& argument) { return contains_set_call(*argument); });
}

bool is_fallible_operation(const Expression& expression) {
  return is_partial_operation(expression) || (expression.kind == ExpressionKind::kCall && expression.reads_slots &&
                                              expression.type.id != kBoolean && can_fail(expression));
}

Fragment write_native_cast(std::string_view sql, VectorType type) {
  return {fmt::format("CAST({} AS {})", sql, type.get_logical_type().ToString()), type};
}

std::string write_bits_column_name(const Fragment& column) { return "\"bits#" + column.sql.substr(1); }

bool needs_grouping_key(VectorType type) {
  return type.precision == 0 &&
         (type.id == kNumeric || type.id == kInterval || type.id == kChar || has_generic_sort_key(type.id));
}

std::string write_grouping_key(const Fragment& fragment) {
  return needs_grouping_key(fragment.type) ? write_equality_key(fragment) : fragment.sql;
}

std::string write_partition_key(const Fragment& fragment) {
  // DuckDB restores a sorted column from its key, in which -0 is 0. The sum is another expression than the column.
  return is_float_type(fragment.type.id) ? fmt::format("({} + 0)", fragment.sql) : write_grouping_key(fragment);
}

std::string write_sort_key(const Fragment& fragment) {
  return fragment.type.id == kChar ? write_equality_key(fragment) : write_partition_key(fragment);
}

std::string join_fragments(std::span<const Fragment> fragments) {
  return absl::StrJoin(fragments, ", ", [](std::string* output, const Fragment& fragment) { *output += fragment.sql; });
}

std::optional<Value> evaluate_constant(const Expression& expression, std::string_view description) {
  if (expression.reads_slots || expression.volatility != Volatility::kImmutable) {
    throw_unsupported_error(fmt::format("{} that is not a constant", description));
  }
  if (expression.reads_parameters) return std::nullopt;
  ExecutionContext context;
  return get_or_throw(evaluate_synchronously(expression, context));
}

size_t ExpressionWriter::add_slot(SlotDefinition definition) {
  const auto are_equal = [](const auto& left, const auto& right) {
    return left->type == right->type && are_expressions_equal(*left, *right);
  };
  for (auto [entry, end] = slots_by_text_.equal_range(definition.fragment.sql); entry != end; ++entry) {
    if (std::ranges::equal(slots_[entry->second].arguments, definition.arguments, are_equal)) return entry->second;
  }
  const SlotDefinition& added = slots_.emplace_back(std::move(definition));
  if (added.kind != SlotKind::kColumn) slots_by_text_.emplace(added.fragment.sql, slots_.size() - 1);
  return slots_.size() - 1;
}

bool ExpressionWriter::is_in_utc() const {
  request_.add_setting_dependency(kTimeZoneRules);
  return request_.text_options.time_zone == absl::UTCTimeZone();
}

void ExpressionWriter::add_setting_dependencies(const Expression& node) const {
  const bool is_json_aggregate = node.function != nullptr && node.function->aggregate && is_json_type(node.type.id);
  if (get_own_volatility(node) != Volatility::kStable && !is_json_aggregate) return;
  const auto get_scalar_type = [](SqlType type) {
    return is_array_type(type.id) ? get_element_type(type.id) : type.id;
  };
  if (!node.arguments.empty() && get_scalar_type(node.type) == kTimestampTz)
    request_.add_setting_dependency(kTimeZoneRules);
  for (const ExpressionPointer& argument : node.arguments) {
    const TypeId type = get_scalar_type(argument->type);
    if (type == kTimestampTz) request_.add_setting_dependency(kTimeZoneRules);
    if (is_float_type(type)) request_.add_setting_dependency("extra_float_digits");
    if (type == kInterval) request_.add_setting_dependency("IntervalStyle");
  }
}

Fragment ExpressionWriter::write_expression(const Expression& expression) {
  PlanningGuard::count_step();
  get_or_throw(check_stack_depth());
  return check_fragment_size(write_node(expression));
}

std::string ExpressionWriter::write_predicate(const ExpressionPointer& predicate) {
  std::vector<std::string> conjuncts;
  for (const ExpressionPointer& conjunct : split_conjuncts(predicate)) {
    const SlotDefinition* slot = conjunct->kind == ExpressionKind::kSlot ? &slots_[conjunct->index] : nullptr;
    const bool has_cheaper_form = slot != nullptr && !slot->predicate_sql.empty();
    conjuncts.push_back((has_cheaper_form ? write_slot(*slot, slot->predicate_sql) : write_condition(*conjunct)).sql);
  }
  return conjuncts.empty() ? "true" : absl::StrJoin(conjuncts, " AND ");
}

Fragment ExpressionWriter::write_constant(VectorType type, const Value& value) {
  const bool is_integer = !value.is_null() && (is_integer_type(type.id) || type.id == kBoolean);
  // DuckDB's optimizer folds a routine without inputs.
  Fragment fragment =
      is_integer
          ? write_native_cast(std::to_string(value.get_integer()), type)
          : Fragment{add_routine({make_constant({type.id}, value), {}, type.get_logical_type(), false}, {}), type};
  fragment.is_null = value.is_null();
  return fragment;
}

Fragment ExpressionWriter::convert_fragment(Fragment fragment, VectorType target) {
  if (fragment.type.get_logical_type() == target.get_logical_type())
    return {std::move(fragment.sql), target, fragment.is_null};
  if (fragment.is_null) return write_constant(target, Value());
  if (target.id != kNumeric || target.is_decimal()) return write_native_cast(fragment.sql, target);
  return {add_routine({make_slot_reference({kNumeric}, 0), {}, target.get_logical_type(), false}, {&fragment, 1}),
          target};
}

VectorType ExpressionWriter::unify_fragments(std::span<Fragment> fragments, ScaleUse scale_use) {
  const auto first_value = std::ranges::find(fragments, false, &Fragment::is_null);
  VectorType common = (first_value == fragments.end() ? fragments.front() : *first_value).type;
  for (const Fragment& fragment : fragments) {
    const VectorType type = fragment.type;
    if (fragment.is_null || type == common) continue;
    const int32_t scale = std::max(type.scale, common.scale);
    const int32_t precision = std::max(type.precision - type.scale, common.precision - common.scale) + scale;
    const bool is_decimal = type.is_decimal() && common.is_decimal() && precision <= kMaximumDecimalPrecision &&
                            (scale_use == ScaleUse::kIgnored || type.scale == common.scale);
    common = is_decimal ? VectorType{kNumeric, precision, scale} : VectorType{type.id == kDouble ? kDouble : common.id};
  }
  for (Fragment& fragment : fragments) fragment = convert_fragment(std::move(fragment), common);
  return common;
}

std::vector<std::string> ExpressionWriter::write_comparison_keys(std::vector<Fragment> operands) {
  unify_fragments(operands, ScaleUse::kIgnored);
  std::vector<std::string> keys;
  std::ranges::transform(operands, std::back_inserter(keys), write_equality_key);
  return keys;
}

std::vector<Fragment> ExpressionWriter::write_arguments(const ExpressionList& arguments) {
  std::vector<Fragment> fragments;
  for (const ExpressionPointer& argument : arguments) fragments.push_back(write_expression(*argument));
  return fragments;
}

Fragment ExpressionWriter::write_slot(const SlotDefinition& definition, std::string_view format) {
  if (definition.arguments.empty()) return {std::string(format), definition.fragment.type};
  // The operands of ANY and ALL may be written inside their subquery.
  const auto subquery_scope = definition.kind == SlotKind::kSubquery ? std::optional(enter_subquery()) : std::nullopt;
  fmt::dynamic_format_arg_store<fmt::format_context> arguments;
  for (const Fragment& argument : write_arguments(definition.arguments)) arguments.push_back(argument.sql);
  return {fmt::vformat(format, arguments), definition.fragment.type};
}

Fragment ExpressionWriter::write_slot_reference(size_t slot) {
  const SlotDefinition& definition = slots_[slot];
  const Fragment& fragment = definition.fragment;
  if (definition.kind == SlotKind::kColumn && slot < outer_slot_count_ && is_float_type(fragment.type.id))
    return write_native_cast(write_bits_column_name(fragment), fragment.type);
  if (is_in_branch_ && definition.has_partial_operation)
    throw_unsupported_error("a subquery that can fail under CASE, COALESCE or FILTER");
  const bool is_guarded = is_in_branch_ || (is_short_circuited_ && !definition.correlated_columns.empty());
  return write_slot(definition, is_guarded && !definition.guarded_sql.empty() ? definition.guarded_sql : fragment.sql);
}

Fragment ExpressionWriter::write_node(const Expression& expression) {
  const TypeId type = expression.type.id;
  switch (expression.kind) {
    case ExpressionKind::kConstant:
    case ExpressionKind::kParameter:  // the statement is only being described
      return write_constant(choose_constant_type(type, expression.constant), expression.constant);
    case ExpressionKind::kSlot: {
      Fragment fragment = write_slot_reference(expression.index);
      // The binder widens an integer slot, or an array of integers, without a cast.
      return is_integer_type(type) || is_array_type(type) ? convert_fragment(std::move(fragment), {type}) : fragment;
    }
    case ExpressionKind::kCast:
      add_setting_dependencies(expression);
      return write_cast(expression);
    case ExpressionKind::kCall:
      add_setting_dependencies(expression);
      return write_call(expression);
    case ExpressionKind::kAnd:
    case ExpressionKind::kOr:
      return write_logical_operator(expression, ResultUse::kValue);
    case ExpressionKind::kCoalesce:
      return write_coalesce(expression);
    case ExpressionKind::kCase:
      return write_case(expression);
    case ExpressionKind::kAny:
    case ExpressionKind::kAll:
      return write_array_comparison(expression);
    case ExpressionKind::kIn: {
      // DuckDB copies the operand for each item of a short list, and computes it for all rows to search a long one.
      if (expression.arguments[0]->volatility == Volatility::kVolatile ||
          contains_partial_operation(*expression.arguments[0]) || expression.arguments[0]->type.id == kRecord)
        return write_routine(expression, write_arguments(expression.arguments), {kBoolean});
      const std::vector<std::string> keys = write_comparison_keys(write_arguments(expression.arguments));
      return {fmt::format("({} IN ({}))", keys[0], absl::StrJoin(keys.begin() + 1, keys.end(), ", ")), {kBoolean}};
    }
    default:
      throw_unsupported_error("a volatile operand of CASE or NULLIF in a scan");
  }
}

// A search in a short constant array becomes an IN list, which DuckDB pushes into table scans.
Fragment ExpressionWriter::write_array_comparison(const Expression& comparison) {
  const bool is_any = comparison.kind == ExpressionKind::kAny;
  const Expression& array = *comparison.arguments[1];
  const int64_t element_count =
      array.constant.is_null() ? 0 : ArrayReader(array.constant.get_string()).get_element_count();
  if (!is_membership_test(comparison) || element_count == 0 || element_count > kMaximumInListSize ||
      comparison.volatility == Volatility::kVolatile || contains_partial_operation(*comparison.arguments[0]))
    return write_routine(comparison, write_arguments(comparison.arguments), {kBoolean});
  const TypeId element_type = get_element_type(array.type.id);
  Expression membership{.kind = ExpressionKind::kIn, .type = {kBoolean}, .arguments = {comparison.arguments[0]}};
  for (Value& element : list_array_elements(element_type, array.constant))
    membership.arguments.push_back(make_constant({element_type}, std::move(element)));
  return {fmt::format("({}{})", is_any ? "" : "NOT ", write_node(membership).sql), {kBoolean}};
}

Fragment ExpressionWriter::write_condition(const Expression& condition) {
  const bool is_logical = condition.kind == ExpressionKind::kAnd || condition.kind == ExpressionKind::kOr;
  if (!is_logical) return write_expression(condition);
  return check_fragment_size(write_logical_operator(condition, ResultUse::kCondition));
}

bool ExpressionWriter::needs_short_circuit(const Expression& operand, ResultUse use) const {
  // Only a correlated subquery can report several rows after a result has begun to stream. The session handles the
  // errors before that.
  if (operand.kind == ExpressionKind::kSlot)
    return !slots_[operand.index].guarded_sql.empty() && !slots_[operand.index].correlated_columns.empty();
  return (use == ResultUse::kValue ? is_fallible_operation(operand) : is_partial_operation(operand)) ||
         std::ranges::any_of(operand.arguments,
                             [&](const auto& argument) { return needs_short_circuit(*argument, use); });
}

// DuckDB may evaluate every operand, unless a CASE prevents it.
Fragment ExpressionWriter::write_logical_operator(const Expression& expression, ResultUse use) {
  const bool is_conjunction = expression.kind == ExpressionKind::kAnd;
  const bool is_guarded = expression.volatility != Volatility::kVolatile &&
                          std::ranges::any_of(std::span(expression.arguments).subspan(1),
                                              [&](const auto& operand) { return needs_short_circuit(*operand, use); });
  const absl::Cleanup restore = [this, previous = is_short_circuited_] { is_short_circuited_ = previous; };
  std::vector<std::string> operands;
  std::string guards;
  for (const ExpressionPointer& argument : expression.arguments) {
    if (is_guarded && !operands.empty()) {
      guards += fmt::format("WHEN {}{} THEN {} ", is_conjunction ? "NOT " : "", operands.back(), !is_conjunction);
      is_short_circuited_ = true;
    }
    // The operands of a guard are values.
    operands.push_back(
        (use == ResultUse::kCondition && !is_guarded ? write_condition(*argument) : write_expression(*argument)).sql);
  }
  const std::string sql = absl::StrJoin(operands, is_conjunction ? " AND " : " OR ");
  return {is_guarded ? fmt::format("CASE {}ELSE {} END", guards, sql) : fmt::format("({})", sql), {kBoolean}};
}

Fragment ExpressionWriter::write_branch(const Expression& expression) {
  const absl::Cleanup restore = [this, previous = std::exchange(is_in_branch_, true)] { is_in_branch_ = previous; };
  return write_expression(expression);
}

Fragment ExpressionWriter::write_coalesce(const Expression& expression) {
  std::vector<Fragment> operands = {write_expression(*expression.arguments[0])};
  bool has_operation = false;
  for (const ExpressionPointer& argument : std::span(expression.arguments).subspan(1)) {
    operands.push_back(write_branch(*argument));
    has_operation |= !argument->arguments.empty();
  }
  const VectorType type = unify_fragments(operands, ScaleUse::kPreserved);
  const std::string sql = fmt::format("COALESCE({})", join_fragments(operands));
  // DuckDB computes a repeated subexpression ahead, for all rows, unless it is inside a CASE.
  return {has_operation ? fmt::format("CASE WHEN true THEN {} END", sql) : sql, type};
}

Fragment ExpressionWriter::write_case(const Expression& expression) {
  const ExpressionList& arguments = expression.arguments;
  std::vector<Fragment> results;
  for (size_t i = 1; i < arguments.size(); i += 2) results.push_back(write_branch(*arguments[i]));
  results.push_back(write_branch(*arguments.back()));
  const VectorType type = unify_fragments(results, ScaleUse::kPreserved);
  std::string branches;
  for (size_t i = 0; i + 1 < results.size(); ++i) {
    const Fragment condition = i == 0 ? write_condition(*arguments[0]) : write_branch(*arguments[2 * i]);
    branches += fmt::format("WHEN {} THEN {} ", condition.sql, results[i].sql);
  }
  return {fmt::format("CASE {}ELSE {} END", branches, results.back().sql), type};
}

std::string ExpressionWriter::write_generated_rows(const Expression& call) {
  add_setting_dependencies(call);
  duckdb::child_list_t<duckdb::LogicalType> fields;
  for (const ResultColumn& column : call.function->set_returning->columns)
    fields.emplace_back(fmt::format("field{}", fields.size()), get_logical_type({column.type.id}));
  if (fields.empty()) fields.emplace_back("field0", get_logical_type({call.type.id}));
  fields.emplace_back("ordinality", duckdb::LogicalType::BIGINT);
  const auto type = duckdb::LogicalType::LIST(duckdb::LogicalType::STRUCT(std::move(fields)));
  return fmt::format("unnest({})", write_routine_call(call, write_arguments(call.arguments), type));
}

Fragment ExpressionWriter::write_collection(const Function& function, const ExpressionList& arguments,
                                            std::string_view list_sql, bool is_distinct) {
  ExpressionList placeholders;
  for (const ExpressionPointer& argument : arguments) placeholders.push_back(make_slot_reference(argument->type, 0));
  const ExpressionPointer call = make_call(function, std::move(placeholders));
  add_setting_dependencies(*call);
  // Equal aggregates are recognized by their text, so they share a routine.
  auto routine = std::ranges::find_if(routines_, [&](const Routine& other) {
    return other.expression->function == &function && other.is_distinct == is_distinct &&
           std::ranges::equal(other.expression->arguments, arguments, {}, &Expression::type, &Expression::type);
  });
  if (routine == routines_.end())
    routine = routines_.insert(routine, {call, {}, get_logical_type(call->type), true, is_distinct});
  return {fmt::format("{}({}, {})", kRoutineFunction, routine - routines_.begin(), list_sql), {call->type.id}};
}

std::string ExpressionWriter::add_routine(Routine routine, std::span<const Fragment> inputs) {
  for (const Fragment& input : inputs) routine.argument_types.push_back(input.type.get_logical_type());
  routines_.push_back(std::move(routine));
  return fmt::format("{}({}{}{})", kRoutineFunction, routines_.size() - 1, inputs.empty() ? "" : ", ",
                     join_fragments(inputs));
}

std::string ExpressionWriter::write_routine_call(const Expression& expression, std::span<const Fragment> arguments,
                                                 duckdb::LogicalType type) {
  std::vector<Fragment> inputs;
  const ExpressionPointer node = bind_routine_inputs(expression, arguments, inputs);
  return add_routine({node, {}, std::move(type), can_fail(expression)}, inputs);
}

Fragment ExpressionWriter::write_routine(const Expression& expression, std::span<const Fragment> arguments,
                                         VectorType type) {
  // Each level copies the levels below it.
  constexpr size_t kMaximumInlinedNodeCount = 64;
  NumericRoutine routine;
  routine.expression = bind_routine_inputs(expression, arguments, routine.inputs);
  const bool has_inlined_argument = std::ranges::any_of(arguments, &Fragment::can_be_inlined);
  routine.sql = add_routine(
      {routine.expression, {}, type.get_logical_type(), can_fail(expression) || has_inlined_argument}, routine.inputs);
  Fragment fragment{routine.sql, type};
  if (type.id == kNumeric && !type.is_decimal() && is_operation_on_numbers(expression) &&
      expression.node_count <= kMaximumInlinedNodeCount)
    fragment.numeric_routine = std::make_shared<const NumericRoutine>(std::move(routine));
  return fragment;
}

}  // namespace sidedb
