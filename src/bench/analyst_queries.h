// The six queries of bench/workload/analyst_queries.sql, as SQL and as C++ that computes their answers from rows.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "bench/data_generator.h"
#include "bench/sql_connection.h"

namespace sidedb {

enum AnalystQuery : uint8_t {
  kLaneRevenue,
  kCarrierWeights,
  kTopCustomers,
  kLaneContainers,
  kCustomsCases,
  kRefreshCounts,
  kAnalystQueryCount,
};

// Variants differ in their literals; variant 0 is the text of the file.
constexpr size_t kQueryVariantCount = 4;

std::string format_analyst_query(AnalystQuery query, size_t variant);

struct GroupTotals {
  int64_t row_count = 0;
  int64_t sum = 0;  // of the query's summed or averaged column; decimals in hundredths

  bool operator==(const GroupTotals&) const = default;
};

// By the text of the grouping columns. A measure that the query does not return is zero.
using GroupMap = absl::flat_hash_map<std::string, GroupTotals>;
using QueryAnswer = std::vector<std::pair<std::string, GroupTotals>>;

// Adds shipment's contribution, times sign, to the query's groups.
void accumulate_shipment(AnalystQuery query, size_t variant, const Shipment& shipment, int64_t sign, GroupMap& groups);
void merge_groups(const GroupMap& source, GroupMap& destination);

// Applies the query's ORDER BY and LIMIT.
QueryAnswer order_groups(AnalystQuery query, size_t variant, const GroupMap& groups);

// Runs the query. A container_difference other than 0 adds a group with that name, which no expected answer has.
Result<QueryAnswer> run_analyst_query(SqlConnection& connection, AnalystQuery query, size_t variant);

}  // namespace sidedb
