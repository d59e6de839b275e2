#include "sql/planner/access_path.h"

#include <algorithm>

#include "sql/functions/function.h"

namespace sidedb {
namespace {

// What one conjunct says about one column: it has an equality or bounds.
struct ColumnCondition {
  size_t column_index = 0;
  std::optional<ExpressionList> equal_values;  // as KeyEquality::values
  std::vector<KeyBound> bounds;
};
using OptionalCondition = std::optional<ColumnCondition>;

class ConditionExtractor {
 public:
  explicit ConditionExtractor(const TableReference& reference) : reference_(reference) {}

  OptionalCondition extract_condition(const Expression& conjunct) const {
    if (conjunct.kind == ExpressionKind::kOr) return extract_alternatives(conjunct.arguments);
    if (conjunct.kind != ExpressionKind::kIn && conjunct.kind != ExpressionKind::kCall) return std::nullopt;
    if (conjunct.arguments.empty()) return std::nullopt;
    const bool is_commuted = conjunct.kind == ExpressionKind::kCall && conjunct.arguments.size() == 2 &&
                             conjunct.arguments[0]->kind != ExpressionKind::kSlot;
    ExpressionList values = conjunct.arguments;
    const ExpressionPointer column = values[is_commuted ? 1 : 0];
    values.erase(values.begin() + (is_commuted ? 1 : 0));
    if (column->kind != ExpressionKind::kSlot) return std::nullopt;
    const std::optional<size_t> column_index = reference_.find_column_index(column->index);
    if (!column_index ||
        !std::ranges::all_of(values, [&](const auto& value) { return is_key_value(*column, *value); })) {
      return std::nullopt;
    }

    const std::string_view name = conjunct.kind == ExpressionKind::kIn ? "=" : conjunct.function->name;
    if (name == "=" || name == kIsNullFunction) return ColumnCondition{*column_index, std::move(values)};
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
  // A real column cannot hold every double precision value that it may be compared with.
  static bool is_key_value(const Expression& column, const Expression& value) {
    return !value.reads_slots && value.volatility != Volatility::kVolatile &&
           (column.type.id != TypeId::kReal || value.type.id == TypeId::kReal);
  }

  // "a = 1 OR a = 2" is an equality with two values.
  OptionalCondition extract_alternatives(const ExpressionList& alternatives) const {
    OptionalCondition combined;
    for (const ExpressionPointer& alternative : alternatives) {
      OptionalCondition condition = extract_condition(*alternative);
      if (!condition || !condition->equal_values || condition->equal_values->empty()) return std::nullopt;
      if (!combined) combined = ColumnCondition{condition->column_index, ExpressionList()};
      if (combined->column_index != condition->column_index) return std::nullopt;
      std::ranges::move(*condition->equal_values, std::back_inserter(*combined->equal_values));
    }
    return combined;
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

  const TableReference& reference_;
};

class PathSelector {
 public:
  PathSelector(const TableReference& reference, const AccessRequest& request)
      : reference_(reference), request_(request), conjuncts_(split_conjuncts(request.predicate)) {
    const ConditionExtractor extractor(reference);
    for (const ExpressionPointer& conjunct : conjuncts_) conditions_.push_back(extractor.extract_condition(*conjunct));
  }

  AccessPath choose_path() const {
    AccessPath best_path = build_path(std::nullopt);
    for (size_t i = 0; i < reference_.table->indexes.size(); ++i) {
      if (reference_.table->indexes[i].id > request_.newest_usable_index) continue;
      AccessPath path = build_path(i);
      if (compute_rank(path) > compute_rank(best_path)) best_path = std::move(path);
    }
    return best_path;
  }

 private:
  using Parts = std::vector<KeyCodec::Part>;

  std::tuple<bool, size_t, bool, bool> compute_rank(const AccessPath& path) const {
    const KeySearch& search = path.search;
    const bool has_bound =
        std::ranges::any_of(search.bounds, [](const KeyBound& bound) { return bound.value != nullptr; });
    // Reading a whole table through an index costs more than sorting it.
    const bool is_order_useful =
        !search.index_position || request_.has_limit || has_bound || !search.equalities.empty();
    return {search.is_point_lookup, search.equalities.size(), has_bound, path.provides_order && is_order_useful};
  }

  Parts list_key_parts(std::optional<size_t> index_position) const {
    Parts parts;
    if (index_position) {
      std::ranges::copy(reference_.codec.get_index_codec(*index_position).get_parts(), std::back_inserter(parts));
    }
    std::ranges::copy(reference_.codec.get_primary_key_codec().get_parts(), std::back_inserter(parts));
    return parts;
  }

  // The position of the conjunct that gives the column the fewest values.
  std::optional<size_t> find_equality(size_t column_index) const {
    std::optional<size_t> best;
    for (size_t i = 0; i < conditions_.size(); ++i) {
      const OptionalCondition& condition = conditions_[i];
      if (!condition || condition->column_index != column_index || !condition->equal_values) continue;
      if (!best || condition->equal_values->size() < conditions_[*best]->equal_values->size()) best = i;
    }
    return best;
  }

  AccessPath build_path(std::optional<size_t> index_position) const {
    AccessPath path;
    KeySearch& search = path.search;
    search.index_position = index_position;
    const Parts parts = list_key_parts(index_position);
    ExpressionList residual_conjuncts = conjuncts_;
    for (const KeyCodec::Part& part : parts) {
      if (const std::optional<size_t> equality = find_equality(part.column_index)) {
        search.equalities.push_back({part.format, *conditions_[*equality]->equal_values});
        residual_conjuncts[*equality] = nullptr;
        continue;
      }
      search.bound_format = part.format;
      for (const OptionalCondition& condition : conditions_) {
        if (!condition || condition->column_index != part.column_index) continue;
        std::ranges::copy(condition->bounds, std::back_inserter(search.bounds));
      }
      break;
    }
    search.is_point_lookup = !index_position && !parts.empty() && search.equalities.size() == parts.size();
    std::erase(residual_conjuncts, nullptr);
    path.residual_predicate = make_logical_expression(ExpressionKind::kAnd, std::move(residual_conjuncts));
    const std::optional<Direction> direction = search.is_single_key() ? Direction::kForward : find_direction(parts);
    path.provides_order = direction.has_value();
    search.direction = direction.value_or(Direction::kForward);
    return path;
  }

  bool has_single_value(size_t column_index) const {
    const std::optional<size_t> equality = find_equality(column_index);
    return equality && conditions_[*equality]->equal_values->size() <= 1;
  }

  // The direction in which keys made of parts are in the requested order, if there is one.
  std::optional<Direction> find_direction(const Parts& parts) const {
    std::optional<Direction> direction;
    auto part = parts.begin();
    for (const SortKey& key : request_.order) {
      while (part != parts.end() && has_single_value(part->column_index)) ++part;
      if (part == parts.end() && !reference_.table->primary_key.empty()) break;  // the preceding keys are unique
      const std::optional<size_t> column_index = reference_.find_column_index(key.slot);
      if (column_index && has_single_value(*column_index)) continue;
      if (part == parts.end() || column_index != part->column_index) return std::nullopt;
      if (part->format.is_nullable && key.are_nulls_first != key.is_descending) return std::nullopt;
      const Direction key_direction =
          key.is_descending == part->format.is_descending ? Direction::kForward : Direction::kBackward;
      if (direction.value_or(key_direction) != key_direction) return std::nullopt;
      direction = key_direction;
      ++part;
    }
    return direction.value_or(Direction::kForward);
  }

  const TableReference& reference_;
  const AccessRequest& request_;
  ExpressionList conjuncts_;
  std::vector<OptionalCondition> conditions_;  // one per conjunct
};

}  // namespace

AccessPath choose_access_path(const TableReference& reference, const AccessRequest& request) {
  return PathSelector(reference, request).choose_path();
}

}  // namespace sidedb
