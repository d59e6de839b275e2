#include "sql/statistics/search_estimates.h"

namespace sidedb {
namespace {

// A plan stays in use while each of its estimates is within this factor, not counting kNegligibleRowCount rows.
constexpr double kEstimateTolerance = 4;
constexpr double kNegligibleRowCount = 16;
// The assumed share of rows within one bound whose value is not known.
constexpr double kBoundSelectivity = 0.1;
// Of a longer list of values, only so many are looked up in the histogram.
constexpr size_t kMaximumEstimatedPrefixes = 32;
// Bounds the time of one confirmation. Further estimates are not recorded.
constexpr size_t kMaximumRecordedEstimates = 64;

bool have_same_values(const KeySearch& left, const KeySearch& right) {
  return left.index_position == right.index_position &&
         std::ranges::equal(left.equalities, right.equalities, {}, &KeyEquality::values, &KeyEquality::values) &&
         std::ranges::equal(left.bounds, right.bounds, {}, &KeyBound::value, &KeyBound::value);
}

}  // namespace

const TableStatistics* SearchEstimator::find_statistics(const TableReference& reference) const {
  return reference.row_index < statistics_.size() ? statistics_[reference.row_index].get() : nullptr;
}

std::optional<double> SearchEstimator::compute_known_row_count(const KeyStatistics& statistics,
                                                               const KeySearch& search) const {
  const Result<KeyList> prefixes = compute_key_prefixes(search.equalities, context_);
  if (!prefixes) return std::nullopt;
  const size_t stride = prefixes->size() / kMaximumEstimatedPrefixes + 1;
  double row_count = 0;
  for (size_t i = 0; i < prefixes->size(); i += stride) {
    const Result<std::optional<KeyRange>> range = compute_key_range(search, (*prefixes)[i], context_);
    if (!range) return std::nullopt;
    if (*range) row_count += statistics.estimate_range(**range, search.equalities.size(), search.has_bound_value());
  }
  return row_count * static_cast<double>(stride);
}

double SearchEstimator::compute_row_count(const SearchEstimate& estimate) const {
  const KeySearch& search = estimate.search;
  const TableStatistics& table = *statistics_[estimate.table_position];
  const KeyStatistics& statistics = search.index_position ? table.indexes[*search.index_position] : table.primary_key;
  if (search.equalities.empty() && search.bounds.empty()) return statistics.entry_count;
  if (!search.reads_slots) {
    if (const std::optional<double> row_count = compute_known_row_count(statistics, search))
      return std::min(*row_count, statistics.entry_count);
  }
  double row_count = statistics.estimate_value(search.equalities.size());
  for (const KeyEquality& equality : search.equalities) row_count *= equality.estimate_value_count();
  for (const KeyBound& bound : search.bounds) row_count *= bound.value ? kBoundSelectivity : 1;
  return std::min(row_count, statistics.entry_count);
}

double SearchEstimator::estimate_search(const TableReference& reference, const KeySearch& search) {
  for (const SearchEstimate& estimate : estimates_) {
    if (estimate.table_position == reference.row_index && have_same_values(estimate.search, search))
      return estimate.row_count;
  }
  SearchEstimate estimate{reference.row_index, search};
  // Nothing evaluates a search that reads slots, so subqueries count as that.
  estimate.search.visit_values(
      [&](const ExpressionPointer& value) { estimate.search.reads_slots |= value->is_asynchronous; });
  const double row_count = estimate.row_count = compute_row_count(estimate);
  if (estimates_.size() < kMaximumRecordedEstimates) estimates_.push_back(std::move(estimate));
  return row_count;
}

bool SearchEstimator::confirm_estimates(std::span<const SearchEstimate> estimates) const {
  return std::ranges::all_of(estimates, [&](const SearchEstimate& estimate) {
    if (!statistics_[estimate.table_position]) return false;
    const double ratio =
        (compute_row_count(estimate) + kNegligibleRowCount) / (estimate.row_count + kNegligibleRowCount);
    return ratio <= kEstimateTolerance && ratio >= 1 / kEstimateTolerance;
  });
}

}  // namespace sidedb
