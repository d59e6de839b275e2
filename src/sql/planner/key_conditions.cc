#include "sql/planner/key_conditions.h"

#include <algorithm>

#include "sql/executor/converted_bounds.h"
#include "sql/expression/slot_usage.h"
#include "sql/functions/function.h"

namespace sidedb {
namespace {

using OptionalCondition = std::optional<ColumnCondition>;

class ConditionExtractor {
 public:
  explicit ConditionExtractor(const IndexMatcher& matcher) : matcher_(matcher) {
    for (const ColumnSlot& column : matcher.get_reference().column_slots) own_slots_.insert(column.slot);
  }

  OptionalCondition extract_condition(const Expression& conjunct) const {
    if (conjunct.kind == ExpressionKind::kOr) return extract_alternatives(conjunct.arguments);
    if (conjunct.kind == ExpressionKind::kCase && conjunct.arguments.size() == 3) {
      return extract_row_bound(*conjunct.arguments[0], *conjunct.arguments[1], *conjunct.arguments[2], true);
    }
    const bool is_call = conjunct.kind == ExpressionKind::kCall;
    const bool has_array = conjunct.kind == ExpressionKind::kAny;
    if ((!is_call && !has_array && conjunct.kind != ExpressionKind::kIn) || conjunct.arguments.empty())
      return std::nullopt;
    if (OptionalCondition converted = extract_converted_bounds(conjunct)) return converted;
    const bool is_commuted = is_call && conjunct.arguments.size() == 2 && !find_column_index(*conjunct.arguments[0]);
    ExpressionList values = conjunct.arguments;
    const ExpressionPointer column = values[is_commuted ? 1 : 0];
    values.erase(values.begin() + (is_commuted ? 1 : 0));
    const std::optional<size_t> column_index = find_column_index(*column);
    if (!column_index ||
        !std::ranges::all_of(values, [&](const auto& value) { return is_key_value(*column, value); })) {
      return std::nullopt;
    }

    const std::string_view name = conjunct.kind == ExpressionKind::kIn ? "=" : conjunct.function->name;
    if (name == "=" || name == kIsNullFunction) {
      return ColumnCondition{*column_index, KeyEquality{.values = std::move(values), .is_array = has_array}};
    }
    if (has_array) return std::nullopt;
    if (name == kIsNotNullFunction) return ColumnCondition{*column_index, std::nullopt, {KeyBound{}}};
    if (name == "<" || name == "<=" || name == ">" || name == ">=") {
      const KeyBound bound{values[0], name.starts_with('>') != is_commuted, name.ends_with('=')};
      return ColumnCondition{*column_index, std::nullopt, {bound}};
    }
    if (name == "~~" && !is_commuted && column->type.id == TypeId::kText)
      return extract_prefix(*column_index, *values[0]);
    return std::nullopt;
  }

 private:
  std::optional<size_t> find_column_index(const Expression& expression) const {
    return matcher_.find_column_index(expression);
  }

  // A real column cannot hold every double precision value that it may be compared with.
  bool is_key_value(const Expression& column, const ExpressionPointer& value) const {
    return !reads_any_slot(value, own_slots_) && value->volatility != Volatility::kVolatile &&
           (column.type.id != TypeId::kReal || value->type.id == TypeId::kReal);
  }

  // For a comparison that casts the column.
  OptionalCondition extract_converted_bounds(const Expression& conjunct) const {
    constexpr std::string_view kSymbols[] = {"=", "<", "<=", ">", ">="};
    if (conjunct.kind != ExpressionKind::kCall || std::ranges::count(kSymbols, conjunct.function->name) == 0)
      return std::nullopt;
    const std::string_view name = conjunct.function->name;
    for (size_t i = 0; i < 2; ++i) {
      const Expression& cast = *conjunct.arguments[i];
      const ExpressionPointer& value = conjunct.arguments[1 - i];
      if (cast.kind != ExpressionKind::kCast || cast.type.id != value->type.id || find_column_index(cast) ||
          !can_convert_bound(cast.arguments[0]->type.id, cast.type) || !is_key_value(cast, value))
        continue;
      const std::optional<size_t> column_index = find_column_index(*cast.arguments[0]);
      if (!column_index) continue;
      ColumnCondition condition{*column_index};
      for (const bool is_lower : {true, false}) {
        if (name == "=" || is_lower == (name.starts_with('>') == (i == 0)))
          condition.bounds.push_back({value, is_lower, true, {}, true});
      }
      return condition;
    }
    return std::nullopt;
  }

  // "a = 1 OR a = 2" is an equality with two values, and "a > 1 OR a = 1 AND b > 2" is a row comparison.
  OptionalCondition extract_alternatives(const ExpressionList& alternatives) const {
    if (const Expression& last = *alternatives.back();
        alternatives.size() == 2 && last.kind == ExpressionKind::kAnd && last.arguments.size() == 2) {
      return extract_row_bound(*last.arguments[0], *last.arguments[1], *alternatives[0], false);
    }
    OptionalCondition combined;
    for (const ExpressionPointer& alternative : alternatives) {
      OptionalCondition condition = extract_condition(*alternative);
      if (!has_listed_values(condition)) return std::nullopt;
      if (!combined) combined = ColumnCondition{condition->column_index, KeyEquality()};
      if (combined->column_index != condition->column_index) return std::nullopt;
      std::ranges::move(condition->equality->values, std::back_inserter(combined->equality->values));
    }
    return combined;
  }

  static bool has_listed_values(const OptionalCondition& condition) {
    return condition && condition->equality && !condition->equality->is_array && !condition->equality->values.empty();
  }

  static bool has_one_bound(const OptionalCondition& condition) {
    return condition && condition->bounds.size() == 1 && condition->bounds[0].value &&
           !condition->bounds[0].needs_conversion;
  }

  // For a condition that implies "inequality OR equality AND rest". With is_exclusive, rest alone decides a tie.
  OptionalCondition extract_row_bound(const Expression& equality, const Expression& rest, const Expression& inequality,
                                      bool is_exclusive) const {
    OptionalCondition result = extract_condition(inequality);
    if (!has_one_bound(result) || !result->following_columns.empty()) return std::nullopt;
    KeyBound& bound = result->bounds[0];
    const OptionalCondition tie = extract_condition(equality);
    if (!has_listed_values(tie) || tie->column_index != result->column_index || tie->equality->values.size() != 1 ||
        !are_expressions_equal(*tie->equality->values[0], *bound.value)) {
      return std::nullopt;
    }
    const bool accepts_every_tie = std::exchange(bound.is_inclusive, true) && !is_exclusive;
    const OptionalCondition next = extract_condition(rest);
    if (!accepts_every_tie && has_one_bound(next) && next->bounds[0].is_lower == bound.is_lower) {
      result->following_columns = {{next->column_index, next->bounds[0].value}};
      std::ranges::copy(next->following_columns, std::back_inserter(result->following_columns));
    }
    return result;
  }

  static OptionalCondition extract_prefix(size_t column_index, const Expression& pattern) {
    if (pattern.kind != ExpressionKind::kConstant || pattern.constant.is_null()) return std::nullopt;
    const std::string_view text = pattern.constant.get_string();
    const KeyRange range = make_prefix_range(text.substr(0, text.find_first_of("%_\\")));
    if (range.end.empty()) return std::nullopt;
    return ColumnCondition{column_index,
                           std::nullopt,
                           {{make_constant(pattern.type, Value::make_string(range.begin)), true, true},
                            {make_constant(pattern.type, Value::make_string(range.end)), false, false}}};
  }

  const IndexMatcher& matcher_;
  SlotSet own_slots_;
};

}  // namespace

bool has_parameter_pattern(const IndexMatcher& matcher, const Expression& conjunct, size_t column_index) {
  const ExpressionList& arguments = conjunct.arguments;
  if (conjunct.kind == ExpressionKind::kOr) {
    return std::ranges::any_of(
        arguments, [&](const auto& operand) { return has_parameter_pattern(matcher, *operand, column_index); });
  }
  return conjunct.kind == ExpressionKind::kCall && conjunct.function->name == "~~" && arguments[1]->reads_parameters &&
         !arguments[1]->reads_slots && matcher.find_column_index(*arguments[0]) == column_index;
}

std::optional<ColumnCondition> extract_column_condition(const IndexMatcher& matcher, const Expression& conjunct) {
  return ConditionExtractor(matcher).extract_condition(conjunct);
}

}  // namespace sidedb
