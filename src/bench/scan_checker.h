// Checks the answers of queries that run beside transactions and refreshes. The refreshes that a scan sees decide its
// answer exactly, except for the effect of transactions, which is bounded by those acknowledged before the scan began
// and those sent before it ended.
#pragma once

#include "bench/base_totals.h"
#include "bench/night_state.h"

namespace sidedb {

// Immutable.
class ScanChecker {
 public:
  explicit ScanChecker(BaseTotals totals);

  // The groups after refresh_count refreshes, if no transaction had run.
  const GroupMap& get_base_groups(uint64_t refresh_count, AnalystQuery query, size_t variant) const {
    return base_groups_.at(BaseTotals::get_group_index(refresh_count, query, variant));
  }
  const TableChecksum& get_final_base_checksum() const { return final_base_checksum_; }

  bool is_answer_possible(AnalystQuery query, size_t variant, const QueryAnswer& answer,
                          const WriteTotals& acknowledged_before, const WriteTotals& sent_after) const;

 private:
  std::vector<GroupMap> base_groups_;
  TableChecksum final_base_checksum_;
};

}  // namespace sidedb
