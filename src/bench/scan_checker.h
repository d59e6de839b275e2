// Checks the answers of queries that run beside transactions and refreshes. The refreshes that a scan sees decide its
// answer exactly, except for the effect of transactions, which is bounded by those acknowledged before the scan began
// and those sent before it ended.
#pragma once

#include "bench/analyst_queries.h"
#include "bench/night_state.h"

namespace sidedb {

// Immutable after construction, which generates every version of every row once.
class ScanChecker {
 public:
  explicit ScanChecker(const NightState& night);

  bool is_answer_possible(AnalystQuery query, size_t variant, const QueryAnswer& answer,
                          const WriteTotals& acknowledged_before, const WriteTotals& sent_after) const;

 private:
  using AllGroups = std::array<std::array<GroupMap, kQueryVariantCount>, kAnalystQueryCount>;

  // By the number of published refreshes: the groups if no transaction had run.
  std::vector<AllGroups> base_groups_;
};

}  // namespace sidedb
