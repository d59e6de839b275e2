#include "duckdb_adapter/translation/outer_join_condition.h"

#include <algorithm>

#include "duckdb_adapter/translation/expression_writer.h"
#include "sql/functions/function.h"

namespace sidedb {
namespace {

constexpr size_t kLeftSide = 0;
constexpr size_t kRightSide = 1;

// nullopt unless expression reads columns of one side, and no other slot.
std::optional<size_t> find_side(const ExpressionPointer& expression, const JoinSlots& join) {
  SlotSet slots;
  for (const size_t slot : list_slots({&expression, 1}))
    slots.insert(join.added_left_columns.contains(slot) ? join.left_begin : slot);
  if (slots.empty() || *slots.begin() < join.left_begin || *slots.rbegin() >= join.right_end) return std::nullopt;
  if (*slots.rbegin() < join.right_begin) return kLeftSide;
  return *slots.begin() >= join.right_begin ? std::optional(kRightSide) : std::nullopt;
}

// The operands of an equality between the sides, indexed by side; empty if there is none.
ExpressionList find_join_keys(const ExpressionList& conjuncts, const JoinSlots& slots) {
  for (const ExpressionPointer& conjunct : conjuncts) {
    if (conjunct->kind != ExpressionKind::kCall || conjunct->function->name != "=") continue;
    ExpressionList keys = conjunct->arguments;
    if (find_side(keys[0], slots) == kRightSide) std::ranges::reverse(keys);
    // IS NOT NULL of a record also tests its fields.
    if (find_side(keys[0], slots) == kLeftSide && find_side(keys[1], slots) == kRightSide &&
        keys[0]->type.id != TypeId::kRecord)
      return keys;
  }
  return {};
}

// The failures that is_fallible_operation() leaves out: of a pattern or its flags from a column, and of a cast to a
// wide type, to oid or between arrays.
bool may_reject_operand(const Expression& expression) {
  const ExpressionList& arguments = expression.arguments;
  if (expression.kind == ExpressionKind::kCast) {
    const TypeId source = arguments[0]->type.id;
    const TypeId target = expression.type.id;
    const bool may_overflow =
        is_number_type(source) && !is_integer_type(source) && (target == TypeId::kBigint || target == TypeId::kReal);
    const TypeId target_element = get_element_type(target);
    const bool accepts_all_elements =
        is_string_type(target_element) ||
        (is_integer_type(get_element_type(source)) && expression.type.modifier < 0 &&
         (target_element == TypeId::kBigint || target_element == TypeId::kNumeric || is_float_type(target_element)));
    return arguments[0]->reads_slots && (may_overflow || (source == TypeId::kBigint && target == TypeId::kOid) ||
                                         (is_array_type(target) && !accepts_all_elements));
  }
  if (expression.function == nullptr) return false;
  const std::string_view name = expression.function->name;
  return (name.find('~') != std::string_view::npos || name == "regexp_like") &&
         std::ranges::any_of(std::span(arguments).subspan(1), &Expression::reads_slots);
}

bool contains_fallible_operation(const ExpressionPointer& expression) {
  return is_fallible_operation(*expression) || may_reject_operand(*expression) ||
         std::ranges::any_of(expression->arguments, contains_fallible_operation);
}

const Function& get_boolean_operator(std::string_view name) {
  return *std::ranges::find(*FunctionRegistry::get_instance().find_overloads(name),
                            std::vector{TypeId::kBoolean, TypeId::kBoolean}, &Function::parameter_types);
}

// `left OR right` is true if and only if `(left IS TRUE) >= (right IS NOT TRUE)`, which compares the two sides. Returns
// null unless each operand reads one side, and both sides occur.
ExpressionPointer convert_disjunction(const Expression& disjunction, const JoinSlots& slots) {
  std::array<ExpressionList, 2> operands;
  for (const ExpressionPointer& operand : disjunction.arguments) {
    const std::optional<size_t> side = find_side(operand, slots);
    if (!side) return nullptr;
    operands[*side].push_back(operand);
  }
  if (operands[kLeftSide].empty() || operands[kRightSide].empty()) return nullptr;
  const auto make_test = [&](size_t side, bool value_if_true) {
    const auto make_boolean = [](bool value) { return make_constant({TypeId::kBoolean}, Value::make_boolean(value)); };
    return make_expression({.kind = ExpressionKind::kCase,
                            .type = {TypeId::kBoolean},
                            .arguments = {make_logical_expression(ExpressionKind::kOr, operands[side]),
                                          make_boolean(value_if_true), make_boolean(!value_if_true)}});
  };
  return make_call(get_boolean_operator(">="), {make_test(kLeftSide, true), make_test(kRightSide, false)});
}

}  // namespace

ExpressionPointer make_hashable_condition(const ExpressionPointer& condition, JoinKind kind, const JoinSlots& slots) {
  ExpressionList conjuncts = split_conjuncts(condition);
  const ExpressionList keys = find_join_keys(conjuncts, slots);
  if (keys.empty() || conjuncts.size() == 1) return condition;
  const FunctionRegistry& registry = FunctionRegistry::get_instance();
  const Function& equality = get_boolean_operator("=");
  for (ExpressionPointer& conjunct : conjuncts) {
    if (conjunct->kind == ExpressionKind::kOr && conjunct->volatility != Volatility::kVolatile &&
        !contains_fallible_operation(conjunct)) {
      if (ExpressionPointer comparison = convert_disjunction(*conjunct, slots)) conjunct = std::move(comparison);
    }
    const std::optional<size_t> side = find_side(conjunct, slots);
    // DuckDB filters the right side of a left join beforehand. It computes a key also for rows without a match.
    if (!side || (*side == kRightSide && kind == JoinKind::kLeft) || contains_fallible_operation(conjunct)) continue;
    // The other side's key is not NULL in any match.
    conjunct = make_call(equality, {conjunct, make_call(registry.get_function(kIsNotNullFunction), {keys[1 - *side]})});
  }
  return make_conjunction(std::move(conjuncts));
}

}  // namespace sidedb
