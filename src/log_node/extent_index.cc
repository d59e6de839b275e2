#include "log_node/extent_index.h"

namespace sidedb {
namespace {

// An extent is read as a whole.
constexpr uint64_t kExtentBytes = uint64_t{512} << 10;

}  // namespace

Result<LogEntries> read_extent(const LogExtent& extent, Lsn from_lsn) {
  LogEntries entries;
  LogPosition next = extent.start;
  SIDEDB_TRY(scan_log_file(*extent.file, extent.begin_offset, extent.end_offset, [&](ScannedEntry scanned) {
    LogEntry& entry = scanned.entry;
    if (entry.get_start() != next || next.lsn >= extent.end_lsn) return;
    next = entry.get_end();
    if (next.lsn > from_lsn) entries.push_back(std::make_shared<LogEntry>(std::move(entry)));
  }));
  if (next.lsn < extent.end_lsn) {
    return make_error(ErrorCode::kDataCorrupted, "the log entry at LSN {} in {} is damaged", next.lsn,
                      format_log_file_name(extent.file->name));
  }
  return entries;
}

void ExtentIndex::add_entry(const LogEntry& entry, const std::shared_ptr<const LogFile>& file, uint64_t offset) {
  if (extents_.empty() || extents_.back().file != file || extents_.back().end_lsn != entry.start_lsn ||
      offset - extents_.back().begin_offset >= kExtentBytes) {
    while (!extents_.empty() && extents_.back().start.lsn >= entry.start_lsn) extents_.pop_back();
    if (!extents_.empty()) {
      LogExtent& previous = extents_.back();
      previous.end_lsn = std::min(previous.end_lsn, entry.start_lsn);
      if (previous.boundary && previous.boundary->lsn > previous.end_lsn) previous.boundary.reset();
    }
    extents_.push_back({.start = entry.get_start(), .file = file, .begin_offset = offset});
  }
  LogExtent& extent = extents_.back();
  extent.end_lsn = entry.get_end().lsn;
  extent.end_offset = offset + get_stored_size(entry);
  if (!extent.boundary && entry.ends_record()) extent.boundary = entry.get_end();
}

void ExtentIndex::remove_extents_before(Lsn lsn) {
  while (!extents_.empty() && extents_.front().end_lsn <= lsn) extents_.pop_front();
}

const LogExtent* ExtentIndex::find_extent(Lsn lsn) const {
  const auto extent = std::ranges::upper_bound(extents_, lsn, {}, &LogExtent::end_lsn);
  return extent != extents_.end() && extent->start.lsn <= lsn ? &*extent : nullptr;
}

std::optional<uint64_t> ExtentIndex::find_first_file_sequence() const {
  return extents_.empty() ? std::nullopt : std::optional(extents_.front().file->name.sequence);
}

std::optional<LogPosition> ExtentIndex::find_checkpoint_position(Lsn limit_lsn) const {
  auto extent = std::ranges::upper_bound(extents_, limit_lsn, {}, [](const LogExtent& item) { return item.start.lsn; });
  while (extent != extents_.begin() && (--extent)->file != extents_.front().file) {
    if (extent->boundary && extent->boundary->lsn <= limit_lsn) return extent->boundary;
  }
  return std::nullopt;
}

}  // namespace sidedb
