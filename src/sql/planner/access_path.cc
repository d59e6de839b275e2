#include "sql/planner/access_path.h"

#include <algorithm>
#include <cmath>

#include "sql/planner/key_conditions.h"
#include "sql/planner/predicate_analysis.h"
#include "sql/statistics/search_estimates.h"

namespace sidedb {
namespace {

using OptionalCondition = std::optional<ColumnCondition>;

constexpr double kRowsPerIndexValue = 10;
constexpr size_t kMaximumAlternatives = 4;
// These two bound the time of planning an OR.
constexpr size_t kMaximumUnionOperands = 2000;
constexpr size_t kMaximumUnionContextConjuncts = 16;

struct CandidatePath : AccessPath {
  std::set<size_t> used_conjuncts;  // the positions of those that restrict search
  bool is_partial = false;          // the index has a predicate
};

double estimate_searched_rows(const AccessPath& path) {
  const KeySearch& search = path.search;
  double prefix_count = 1;
  for (const KeyEquality& equality : search.equalities) {
    prefix_count *= equality.estimate_value_count();
  }
  if (path.is_unique) return prefix_count;
  const auto bound_count = std::ranges::count_if(search.bounds, [](const KeyBound& bound) { return !!bound.value; });
  if (search.equalities.empty()) return kTableRows / (bound_count == 0 ? 1 : bound_count == 1 ? 10 : 100);
  const size_t condition_count = search.equalities.size() + bound_count + (search.reads_slots ? 1 : 0);
  return std::min(prefix_count * kRowsPerIndexValue * 2 / (1 + condition_count), kTableRows / 2);
}

class PathSelector {
 public:
  PathSelector(const TableReference& reference, const AccessRequest& request, const IndexCodec* index = nullptr)
      : reference_(reference), request_(request), conjuncts_(request.conjuncts) {
    const IndexMatcher matcher(reference, index);
    for (const ExpressionPointer& conjunct : conjuncts_)
      conditions_.push_back(extract_column_condition(matcher, *conjunct));
  }

  AccessPath choose_path() const {
    std::vector<CandidatePath> paths = list_paths();
    paths[0].row_count = estimate_result_rows(paths);
    if (paths[0].is_unique) return std::move(paths[0]);
    auto chosen = paths.begin();
    // A join reads the ranges of many outer rows concurrently, which it cannot do with alternatives.
    if (request_.has_limit && !chosen->provides_order && !chosen->search.reads_slots) {
      const auto ordered = std::ranges::find_if(paths, &CandidatePath::provides_order);
      if (ordered != paths.end()) chosen = ordered;
    }
    AccessPath result = *chosen;
    result.depends_on_parameter_values = depends_on_parameter_values();
    result.searched_row_count = paths[0].searched_row_count;
    result.row_count = paths[0].row_count;
    result.is_full_scan = !paths[0].is_partial && paths[0].used_conjuncts.empty();
    for (size_t i = 0; i < conjuncts_.size() && result.alternatives.size() < kMaximumAlternatives; ++i) {
      if (conjuncts_[i]->kind != ExpressionKind::kOr) continue;
      const auto uses_conjunct = [&](const CandidatePath& path) { return path.used_conjuncts.contains(i); };
      if (std::ranges::none_of(paths, uses_conjunct)) add_union(i, result);
    }
    std::vector<const CandidatePath*> kept_paths = {&*chosen};
    for (CandidatePath& path : paths) {
      const auto is_narrower = [&](const CandidatePath* other) {
        return other == &path || ((other->is_partial || !path.is_partial) &&
                                  std::ranges::includes(other->used_conjuncts, path.used_conjuncts));
      };
      if (result.alternatives.size() >= kMaximumAlternatives || std::ranges::any_of(kept_paths, is_narrower)) continue;
      kept_paths.push_back(&path);
      result.alternatives.push_back({std::move(path.search)});
    }
    return result;
  }

 private:
  using Parts = std::vector<KeyCodec::Part>;

  // One for the primary key and for each usable index, the best first.
  std::vector<CandidatePath> list_paths() const {
    std::vector<CandidatePath> paths = {build_path(std::nullopt)};
    for (size_t i = 0; i < reference_.table->indexes.size(); ++i) {
      if (reference_.table->indexes[i].get_object_id().value > request_.newest_usable_index.value) continue;
      const IndexCodec& index = reference_.codec.get_index_codec(i);
      if (!IndexMatcher(reference_, &index).is_predicate_implied(conjuncts_)) continue;
      paths.push_back(index.get_expressions().empty() ? build_path(i)
                                                      : PathSelector(reference_, request_, &index).build_path(i));
    }
    std::ranges::stable_sort(paths, std::greater(), [&](const CandidatePath& path) { return compute_rank(path); });
    return paths;
  }

  bool depends_on_parameter_values() const {
    if (std::ranges::none_of(conjuncts_, &Expression::reads_parameters)) return false;
    const auto has_pattern = [&](const IndexMatcher& matcher, const KeyCodec& key) {
      return std::ranges::any_of(key.get_parts(), [&](const KeyCodec::Part& part) {
        return std::ranges::any_of(conjuncts_, [&](const auto& conjunct) {
          return has_parameter_pattern(matcher, *conjunct, part.column_index);
        });
      });
    };
    for (size_t i = 0; i < reference_.table->indexes.size(); ++i) {
      const IndexCodec& index = reference_.codec.get_index_codec(i);
      const IndexMatcher matcher(reference_, &index);
      const auto may_match = [&](const auto& conjunct) { return matcher.may_match_with_constants(conjunct); };
      if (has_pattern(matcher, index.get_key_codec()) ||
          (!reference_.table->indexes[i].is_plain() && std::ranges::any_of(conjuncts_, may_match)))
        return true;
    }
    return has_pattern(IndexMatcher(reference_, nullptr), reference_.codec.get_primary_key_codec());
  }

  const TableStatistics* find_statistics() const {
    return request_.estimator == nullptr ? nullptr : request_.estimator->find_statistics(reference_);
  }

  // Conditions count as independent. Those that one of paths searches have its estimate.
  double estimate_result_rows(std::span<const CandidatePath> paths) const {
    const TableStatistics* statistics = find_statistics();
    if (statistics == nullptr) return paths[0].row_count;
    double row_count = paths[0].searched_row_count;
    std::set<size_t> counted_conjuncts = paths[0].used_conjuncts;
    for (const CandidatePath& path : paths.subspan(1)) {
      const auto is_counted = [&](size_t position) { return counted_conjuncts.contains(position); };
      if (path.used_conjuncts.empty() || std::ranges::any_of(path.used_conjuncts, is_counted)) continue;
      row_count *= std::min(path.searched_row_count / std::max(statistics->get_row_count(), 1.0), 1.0);
      counted_conjuncts.insert(path.used_conjuncts.begin(), path.used_conjuncts.end());
    }
    for (size_t i = 0; i < conjuncts_.size(); ++i) {
      if (counted_conjuncts.contains(i)) continue;
      const OptionalCondition& condition = conditions_[i];
      const double value_count =
          condition && condition->equality ? statistics->distinct_value_counts[condition->column_index] : 0;
      row_count *= value_count > 0
                       ? std::min(static_cast<double>(condition->equality->estimate_value_count()) / value_count, 1.0)
                       : estimate_selectivity({&conjuncts_[i], 1});
    }
    return row_count;
  }

  // Adds an alternative to result if each operand of the OR at position restricts a search.
  void add_union(size_t position, AccessPath& result) const {
    // The other conjuncts can supply the leading columns of an index.
    AccessRequest request{.newest_usable_index = request_.newest_usable_index, .estimator = request_.estimator};
    for (const ExpressionPointer& conjunct : conjuncts_) {
      if (conjunct->kind != ExpressionKind::kOr && request.conjuncts.size() < kMaximumUnionContextConjuncts)
        request.conjuncts.push_back(conjunct);
    }
    const size_t context_size = request.conjuncts.size();
    SearchUnion searches;
    double row_count = 0;
    for (ExpressionList operands = {conjuncts_[position]}; !operands.empty();) {
      const ExpressionPointer operand = std::move(operands.back());
      operands.pop_back();
      if (operand->kind == ExpressionKind::kOr) {
        std::ranges::copy(operand->arguments, std::back_inserter(operands));
        if (searches.size() + operands.size() > kMaximumUnionOperands) return;
        continue;
      }
      request.conjuncts.resize(context_size);
      std::ranges::move(split_conjuncts(operand), std::back_inserter(request.conjuncts));
      std::vector<CandidatePath> paths = PathSelector(reference_, request).list_paths();
      const auto path = std::ranges::find_if(paths, [&](const CandidatePath& candidate) {
        return candidate.is_partial ||
               candidate.used_conjuncts.lower_bound(context_size) != candidate.used_conjuncts.end();
      });
      if (path == paths.end()) return;
      // The subqueries of keys run before the scan, but one in an OR must not fail unless a row reaches it.
      bool has_subquery = false;
      path->search.visit_values([&](const ExpressionPointer& value) { has_subquery |= value->is_asynchronous; });
      if (has_subquery) return;
      row_count += path->searched_row_count;
      searches.push_back(std::move(path->search));
    }
    result.alternatives.push_back(std::move(searches));
    result.is_full_scan = false;
    result.searched_row_count = std::min(result.searched_row_count, row_count);
    result.row_count = std::min(result.row_count, row_count);
  }

  std::tuple<bool, bool, int, size_t, bool, bool, bool, bool> compute_rank(const CandidatePath& path) const {
    const KeySearch& search = path.search;
    const bool has_bound = search.has_bound_value();
    // Reading a whole table through an index costs more than sorting it.
    const bool is_order_useful =
        !search.index_position || request_.has_limit || has_bound || !search.equalities.empty();
    return {search.is_point_lookup,
            path.is_unique,
            find_statistics() == nullptr ? 0 : -std::ilogb(std::max(path.searched_row_count, kRowsPerIndexValue)) / 2,
            search.equalities.size(),
            search.reads_slots,
            has_bound,
            path.is_partial,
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
  void add_bounds(std::span<const KeyCodec::Part> parts, CandidatePath& path) const {
    KeySearch& search = path.search;
    search.bound_format = parts[0].format;
    for (const OptionalCondition& condition : conditions_) {
      if (!condition || condition->column_index != parts[0].column_index) continue;
      path.used_conjuncts.insert(&condition - conditions_.data());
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

  CandidatePath build_path(std::optional<size_t> index_position) const {
    CandidatePath path;
    path.is_partial = index_position && reference_.codec.get_index_codec(*index_position).get_predicate();
    KeySearch& search = path.search;
    search.index_position = index_position;
    const Parts parts = list_key_parts(index_position);
    ExpressionList residual_conjuncts = conjuncts_;
    for (const KeyCodec::Part& part : parts) {
      if (const std::optional<size_t> equality = find_equality(part.column_index)) {
        search.equalities.emplace_back(*conditions_[*equality]->equality).format = part.format;
        residual_conjuncts[*equality] = nullptr;
        path.used_conjuncts.insert(*equality);
        continue;
      }
      add_bounds(std::span(parts).subspan(search.equalities.size()), path);
      break;
    }
    search.is_point_lookup = !index_position && !parts.empty() && search.equalities.size() == parts.size();
    path.is_unique = search.is_point_lookup || covers_unique_index(search);
    search.visit_values([&](const ExpressionPointer& value) { search.reads_slots |= value->reads_slots; });
    std::erase(residual_conjuncts, nullptr);
    path.searched_row_count = path.is_unique || find_statistics() == nullptr
                                  ? estimate_searched_rows(path)
                                  : request_.estimator->estimate_search(reference_, search);
    path.row_count = path.searched_row_count * estimate_selectivity(residual_conjuncts);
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
