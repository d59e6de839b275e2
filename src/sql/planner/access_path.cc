#include "sql/planner/access_path.h"

#include <algorithm>

#include "sql/planner/key_conditions.h"

namespace sidedb {
namespace {

using OptionalCondition = std::optional<ColumnCondition>;

class PathSelector {
 public:
  PathSelector(const TableReference& reference, const AccessRequest& request, const IndexCodec* index = nullptr)
      : reference_(reference), request_(request), conjuncts_(request.conjuncts) {
    const IndexMatcher matcher(reference, index);
    for (const ExpressionPointer& conjunct : conjuncts_)
      conditions_.push_back(extract_column_condition(matcher, *conjunct));
  }

  AccessPath choose_path() const {
    AccessPath best_path = build_path(std::nullopt);
    for (size_t i = 0; i < reference_.table->indexes.size(); ++i) {
      if (reference_.table->indexes[i].get_object_id().value > request_.newest_usable_index.value) continue;
      const IndexCodec& index = reference_.codec.get_index_codec(i);
      if (!IndexMatcher(reference_, &index).is_predicate_implied(conjuncts_)) continue;
      AccessPath path =
          index.get_expressions().empty() ? build_path(i) : PathSelector(reference_, request_, &index).build_path(i);
      if (compute_rank(path) > compute_rank(best_path)) best_path = std::move(path);
    }
    return best_path;
  }

 private:
  using Parts = std::vector<KeyCodec::Part>;

  std::tuple<bool, bool, size_t, bool, bool, bool, bool> compute_rank(const AccessPath& path) const {
    const KeySearch& search = path.search;
    const bool has_bound =
        std::ranges::any_of(search.bounds, [](const KeyBound& bound) { return bound.value != nullptr; });
    // Reading a whole table through an index costs more than sorting it.
    const bool is_order_useful =
        !search.index_position || request_.has_limit || has_bound || !search.equalities.empty();
    return {search.is_point_lookup,
            path.is_unique,
            search.equalities.size(),
            search.reads_slots,
            has_bound,
            search.index_position && reference_.codec.get_index_codec(*search.index_position).get_predicate(),
            path.provides_order && is_order_useful};
  }

  Parts list_key_parts(std::optional<size_t> index_position) const {
    Parts parts;
    if (index_position) {
      std::ranges::copy(reference_.codec.get_index_codec(*index_position).get_key_codec().get_parts(),
                        std::back_inserter(parts));
    }
    std::ranges::copy(reference_.codec.get_primary_key_codec().get_parts(), std::back_inserter(parts));
    return parts;
  }

  // The position of the conjunct that gives the column the fewest values.
  std::optional<size_t> find_equality(size_t column_index) const {
    std::optional<size_t> best;
    for (size_t i = 0; i < conditions_.size(); ++i) {
      const OptionalCondition& condition = conditions_[i];
      if (!condition || condition->column_index != column_index || !condition->equality) continue;
      if (!best || condition->equality->estimate_value_count() < conditions_[*best]->equality->estimate_value_count())
        best = i;
    }
    return best;
  }

  // Adds the bounds of the first of parts.
  void add_bounds(std::span<const KeyCodec::Part> parts, KeySearch& search) const {
    search.bound_format = parts[0].format;
    for (const OptionalCondition& condition : conditions_) {
      if (!condition || condition->column_index != parts[0].column_index) continue;
      std::ranges::copy(condition->bounds, std::back_inserter(search.bounds));
      for (size_t i = 1; i < parts.size() && i <= condition->following_columns.size(); ++i) {
        const auto& [column_index, value] = condition->following_columns[i - 1];
        if (column_index != parts[i].column_index || parts[i].format.is_descending != parts[0].format.is_descending)
          break;
        search.bounds.back().following_parts.emplace_back(parts[i].format, value);
      }
    }
  }

  bool covers_unique_index(const KeySearch& search) const {
    if (!search.index_position) return false;
    const Index& index = reference_.table->indexes[*search.index_position];
    return index.is_unique && search.equalities.size() >= index.columns.size() &&
           std::ranges::none_of(search.equalities, [](const KeyEquality& equality) { return equality.values.empty(); });
  }

  AccessPath build_path(std::optional<size_t> index_position) const {
    AccessPath path;
    KeySearch& search = path.search;
    search.index_position = index_position;
    const Parts parts = list_key_parts(index_position);
    ExpressionList residual_conjuncts = conjuncts_;
    for (const KeyCodec::Part& part : parts) {
      if (const std::optional<size_t> equality = find_equality(part.column_index)) {
        search.equalities.emplace_back(*conditions_[*equality]->equality).format = part.format;
        residual_conjuncts[*equality] = nullptr;
        continue;
      }
      add_bounds(std::span(parts).subspan(search.equalities.size()), search);
      break;
    }
    search.is_point_lookup = !index_position && !parts.empty() && search.equalities.size() == parts.size();
    path.is_unique = search.is_point_lookup || covers_unique_index(search);
    search.visit_values([&](const ExpressionPointer& value) { search.reads_slots |= value->reads_slots; });
    std::erase(residual_conjuncts, nullptr);
    path.residual_predicate = make_conjunction(std::move(residual_conjuncts));
    const std::optional<Direction> direction = search.is_single_key() ? Direction::kForward : find_direction(parts);
    path.provides_order = direction.has_value();
    search.direction = direction.value_or(Direction::kForward);
    return path;
  }

  bool has_single_value(size_t column_index) const {
    const std::optional<size_t> equality = find_equality(column_index);
    return equality && conditions_[*equality]->equality->has_single_value();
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
      if (part->format.is_nullable && (key.are_nulls_first != key.is_descending) != part->format.is_null_smallest)
        return std::nullopt;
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
  const ExpressionList& conjuncts_;
  std::vector<OptionalCondition> conditions_;  // one per conjunct
};

}  // namespace

AccessPath choose_access_path(const TableReference& reference, const AccessRequest& request) {
  return PathSelector(reference, request).choose_path();
}

}  // namespace sidedb
