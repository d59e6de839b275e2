#include "statistics/size_reports.h"

#include <set>

namespace sidedb {

Task<Result<MapSizes>> read_reported_sizes(PageClient& page_client, const Catalog& catalog, Lsn lsn) {
  constexpr Duration kReportTimeout = 5s;
  const auto reports = co_await page_client.read_server_reports({.minimum_lsn = lsn}, kReportTimeout);
  MapSizes sizes;
  std::set<ShardId> counted_shards;
  std::optional<Error> failure;
  for (const auto& [server, report] : reports) {
    if (!report) {
      failure = make_error(report.get_error().code, "page server {} has not reported its sizes: {}", server,
                           report.get_error().message);
      continue;
    }
    for (const ReplicaReport& replica : report->replicas) {
      if (!replica.is_complete || !counted_shards.insert(replica.shard).second) continue;
      sizes[replica.map].size_bytes += replica.size_bytes;
      sizes[replica.map].row_count += replica.maximum_existing_rows;
    }
  }
  const auto is_counted = [&](const Shard& shard) { return counted_shards.contains(shard.id); };
  const auto is_complete = [&](const auto& map) { return std::ranges::all_of(map.second->shards, is_counted); };
  if (failure && !std::ranges::all_of(catalog.maps, is_complete)) co_return *failure;
  co_return sizes;
}

}  // namespace sidedb
