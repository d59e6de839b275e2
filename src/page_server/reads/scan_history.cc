#include "page_server/reads/scan_history.h"

namespace sidedb {
namespace {

constexpr Duration kRetentionPeriod = 60s;
// A running scan asks a server again within this time.
constexpr Duration kMaximumRequestInterval = 3s;

}  // namespace

std::vector<PrefetchedColumn> ScanHistory::record_request(MapId map, std::span<const ColumnId> columns, TimePoint now) {
  std::erase_if(request_times_, [&](const auto& entry) { return now - entry.second > kRetentionPeriod; });
  for (const ColumnId column : columns) request_times_[{map, column}] = now;
  std::vector<PrefetchedColumn> recent_columns;
  for (auto entry = request_times_.lower_bound({map, ColumnId()});
       entry != request_times_.end() && entry->first.first == map; ++entry) {
    recent_columns.push_back({entry->first.second, now - entry->second <= kMaximumRequestInterval});
  }
  return recent_columns;
}

}  // namespace sidedb
