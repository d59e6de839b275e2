#include "page_server/loads/row_growth.h"

#include <set>

#include "page_server/loads/prepared_loads.h"

namespace sidedb {
namespace {

// Several times the size at which a page ends, so the last row of such a page has most of its bytes.
constexpr uint64_t kMinimumLargePageBytes = 512 << 10;
// A symbol of 16 bytes takes 12 bits.
constexpr uint64_t kMaximumCompressionRatio = 11;

// The sizes of a row's byte strings.
using ValueSizes = std::map<ColumnId, size_t>;

Status add_keys_of_large_rows(const SortedRun& run, uint64_t minimum_bytes, std::set<std::string>& keys) {
  for (const SegmentPointer& file : run.segments) {
    if (file->get_outline().largest_page_bytes < minimum_bytes) continue;
    SIDEDB_ASSIGN(const LoadedSegment segment, file->load_segment());
    for (uint64_t offset = 0; const PageMetadata& page : segment->get_metadata().pages) {
      if (page.end_offset - std::exchange(offset, page.end_offset) >= minimum_bytes) keys.insert(page.last_key);
    }
  }
  return Ok{};
}

void add_keys_of_large_rows(const Memtable& memtable, uint64_t minimum_bytes, std::set<std::string>& keys) {
  for (const Memtable::Node* node = memtable.find_at_or_after({}); node != nullptr; node = node->get_next()) {
    if (node->find_version(Lsn::get_maximum())->row.size() >= minimum_bytes) keys.emplace(node->key);
  }
}

void keep_largest_values(std::string_view row, ValueSizes& sizes) {
  for (RowReader reader(row); reader.read_next();) {
    size_t& size = sizes[reader.get_column()];
    size = std::max(size, reader.get_cell().bytes.size());
  }
}

uint64_t sum_sizes(const ValueSizes& sizes) {
  uint64_t size_bytes = 0;
  for (const auto& [column, size] : sizes) size_bytes += size;
  return size_bytes;
}

}  // namespace

Status check_row_growth(const ShardView& contents, std::span<const RunPointer> pending_updates,
                        const RunPointer& updates, uint64_t limit_bytes) {
  if (updates->segments.empty()) return Ok{};
  // A row consists of one version and its updates, so one of these parts is large if the row exceeds limit_bytes.
  const uint64_t part_count =
      2 + pending_updates.size() + std::ranges::count_if(contents.runs, &SortedRun::is_deferred);
  const uint64_t minimum_bytes = std::max(kMinimumLargePageBytes, limit_bytes / part_count / kMaximumCompressionRatio);
  std::set<std::string> keys;
  SIDEDB_TRY(add_keys_of_large_rows(*updates, minimum_bytes, keys));
  for (const RunPointer& run : pending_updates) SIDEDB_TRY(add_keys_of_large_rows(*run, minimum_bytes, keys));
  for (const RunPointer& run : contents.runs) SIDEDB_TRY(add_keys_of_large_rows(*run, minimum_bytes, keys));
  for (const MemtablePointer& memtable : contents.memtables) add_keys_of_large_rows(*memtable, minimum_bytes, keys);

  for (const std::string_view key : keys) {
    if (!contents.range.contains(key)) continue;
    const auto add_staged_values = [&](const RunPointer& run, ValueSizes& sizes) -> Status {
      SIDEDB_ASSIGN(const auto update, read_staged_row({contents.range, {}, {run}}, key, read_uncached_page));
      if (update) keep_largest_values(update->row, sizes);
      return Ok{};
    };
    ValueSizes new_sizes;
    SIDEDB_TRY(add_staged_values(updates, new_sizes));
    if (sum_sizes(new_sizes) == 0) continue;
    ValueSizes old_sizes;
    for (const RunPointer& run : pending_updates) SIDEDB_TRY(add_staged_values(run, old_sizes));
    SIDEDB_ASSIGN(const RowVersion current, read_row(contents, key, Lsn::get_maximum(), read_uncached_page));
    // A missing row may be inserted before the publishes.
    if (current.kind == VersionKind::kTombstone && old_sizes.empty()) continue;
    keep_largest_values(current.row, old_sizes);
    new_sizes.insert(old_sizes.begin(), old_sizes.end());
    if (sum_sizes(new_sizes) <= std::max(limit_bytes, sum_sizes(old_sizes))) continue;
    return make_error(ErrorCode::kProgramLimitExceeded,
                      "the load would grow a row to {} bytes{}, which exceeds the limit of {}", sum_sizes(new_sizes),
                      pending_updates.empty() ? "" : " together with the table's other open update loads", limit_bytes);
  }
  return Ok{};
}

}  // namespace sidedb
