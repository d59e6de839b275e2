// What shipments would hold if no transaction ran, computed from the generator alone. The totals of disjoint key ranges
// add up, so many machines can compute them, and the checkers then add the effects of transactions.
#pragma once

#include "bench/analyst_queries.h"
#include "common/bytes.h"

namespace sidedb {

// The sum of the rows' hashes, which does not depend on their order.
struct TableChecksum {
  uint64_t row_count = 0;
  uint64_t hash_sum = 0;

  // Adds the row, times sign. The fields that the server chooses for a created shipment are left out.
  void add_shipment(const Shipment& shipment, bool is_created, int64_t sign = 1);
  void add_result_row(const SqlRow& row, bool is_created);
  void add_checksum(const TableChecksum& other) {
    row_count += other.row_count;
    hash_sum += other.hash_sum;
  }
  bool operator==(const TableChecksum&) const = default;
};

// One of count equal ranges.
struct Part {
  uint64_t index = 0;
  uint64_t count = 1;

  uint64_t get_begin(uint64_t total) const { return total * index / count; }
  uint64_t get_end(uint64_t total) const { return total * (index + 1) / count; }
};

struct BaseTotals {
  // By get_group_index(): what the initial rows, and then each refresh, add to the groups.
  std::vector<GroupMap> group_changes;
  TableChecksum final_checksum;  // after the last refresh

  static size_t get_group_index(uint64_t refresh_id, size_t query, size_t variant) {
    return (refresh_id * kAnalystQueryCount + query) * kQueryVariantCount + variant;
  }
  void add_totals(const BaseTotals& other);
};

// Generates every version of the rows in one part of the keys.
BaseTotals compute_base_totals(uint64_t table_rows, uint64_t refresh_count, Part part);

}  // namespace sidedb
