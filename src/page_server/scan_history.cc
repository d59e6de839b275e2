#include "page_server/scan_history.h"

namespace sidedb {
namespace {

constexpr Duration kRetentionPeriod = 60s;

}  // namespace

std::vector<ColumnId> ScanHistory::record_request(MapId map, std::span<const ColumnId> columns, TimePoint now) {
  std::erase_if(uses_, [&](const auto& entry) { return now - entry.second.request_time > kRetentionPeriod; });
  for (const ColumnId column : columns) uses_[{map, column}].request_time = now;
  std::vector<ColumnId> recent_columns;
  for (auto use = uses_.lower_bound({map, ColumnId()}); use != uses_.end() && use->first.first == map; ++use) {
    recent_columns.push_back(use->first.second);
  }
  return recent_columns;
}

void ScanHistory::record_disk_read(MapId map, std::span<const ColumnId> columns, const std::string& key) {
  ++disk_read_count_;
  for (const ColumnId column : columns) {
    if (const auto use = uses_.find({map, column}); use != uses_.end()) {
      use->second.disk_read_number = disk_read_count_;
      use->second.disk_read_key = key;
    }
  }
}

std::string ScanHistory::find_shared_key(MapId map, std::span<const ColumnId> columns) const {
  const ColumnUse unused;
  const ColumnUse* latest = &unused;
  for (const ColumnId column : columns) {
    const auto use = uses_.find({map, column});
    if (use != uses_.end() && use->second.disk_read_number > latest->disk_read_number) latest = &use->second;
  }
  return latest->disk_read_key;
}

}  // namespace sidedb
