// Estimates key searches from statistics and from the parameters of one execution.
#pragma once

#include "sql/executor/key_search.h"
#include "sql/executor/table_reference.h"
#include "sql/statistics/table_statistics.h"

namespace sidedb {

// An estimate on which a plan's join order depends.
struct SearchEstimate {
  size_t table_position = 0;  // TableReference::row_index, which all plans of a statement have in common
  KeySearch search;
  double row_count = 0;
};

class SearchEstimator {
 public:
  // statistics has an element, which may be null, for each table reference. context must outlive the estimator.
  SearchEstimator(std::vector<TableStatisticsPointer> statistics, ExecutionContext& context)
      : statistics_(std::move(statistics)), context_(context) {}

  const TableStatistics* find_statistics(const TableReference& reference) const;
  // The number of rows that search selects. reference has statistics. The estimate is recorded.
  double estimate_search(const TableReference& reference, const KeySearch& search);
  std::vector<SearchEstimate> take_estimates() { return std::move(estimates_); }
  // Whether this execution would have about the same estimates.
  bool confirm_estimates(std::span<const SearchEstimate> estimates) const;
  size_t count_tables_with_statistics() const { return statistics_.size() - std::ranges::count(statistics_, nullptr); }

 private:
  double compute_row_count(const SearchEstimate& estimate) const;
  std::optional<double> compute_known_row_count(const KeyStatistics& statistics, const KeySearch& search) const;

  std::vector<TableStatisticsPointer> statistics_;
  ExecutionContext& context_;
  std::vector<SearchEstimate> estimates_;
};

}  // namespace sidedb
