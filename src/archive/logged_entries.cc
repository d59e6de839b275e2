#include "archive/logged_entries.h"

#include <algorithm>
#include <ranges>

namespace sidedb {

Status LoggedEntries::add_entry(MapId table, const LayerEntry& entry) {
  TableEntries& entries = tables_[table];
  entries.buffered_entries.push_back({entry.lsn, entries.bytes.size(), static_cast<uint32_t>(entry.key.size()),
                                      static_cast<uint32_t>(entry.row.size()), entry.kind});
  entries.bytes.append(entry.key).append(entry.row);
  buffered_bytes_ += sizeof(BufferedEntry) + entry.key.size() + entry.row.size();
  if (buffered_bytes_ < buffer_bytes_) return Ok{};
  buffered_bytes_ = 0;
  for (TableEntries& table_entries : std::views::values(tables_)) SIDEDB_TRY(table_entries.finish_run());
  return Ok{};
}

std::vector<MapId> LoggedEntries::list_tables() const {
  const auto tables = std::views::keys(tables_);
  return {tables.begin(), tables.end()};
}

Result<LayerSlice> LoggedEntries::take_slice(const Archive& archive, MapId table, LayerWriter writer) {
  TableEntries entries = std::move(tables_.extract(table).mapped());
  SIDEDB_TRY(entries.finish_run());
  SIDEDB_TRY(merge_slices(archive, entries.runs, {}, [&](const LayerEntry& entry) { return writer.add_entry(entry); }));
  return writer.finish_slice();
}

Status LoggedEntries::TableEntries::finish_run() {
  if (buffered_entries.empty()) return Ok{};
  const std::string buffer = std::exchange(bytes, {});
  std::vector<BufferedEntry> entries = std::exchange(buffered_entries, {});
  const auto get_key = [&](const BufferedEntry& entry) {
    return std::string_view(buffer).substr(entry.offset, entry.key_bytes);
  };
  std::ranges::stable_sort(entries, {},
                           [&](const BufferedEntry& entry) { return std::pair(get_key(entry), entry.lsn); });
  LayerWriter writer;
  for (size_t i = 0; i < entries.size(); ++i) {
    const BufferedEntry& entry = entries[i];
    if (i + 1 < entries.size() && get_key(entries[i + 1]) == get_key(entry)) continue;
    const std::string_view row = std::string_view(buffer).substr(entry.offset + entry.key_bytes, entry.row_bytes);
    SIDEDB_TRY(writer.add_entry({entry.lsn, entry.kind, get_key(entry), row}));
  }
  SIDEDB_ASSIGN(runs.emplace_back(), writer.finish_slice());
  runs.back().bytes.shrink_to_fit();
  return Ok{};
}

}  // namespace sidedb
