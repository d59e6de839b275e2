#include "page_server/row_growth.h"

#include <set>

#include "common/row_update.h"
#include "page_server/prepared_loads.h"

namespace sidedb {
namespace {

// Several times the size at which a page ends, so the last row of such a page has most of its bytes.
constexpr uint64_t kLargePageBytes = 512 << 10;

std::set<std::string_view> list_keys_of_large_rows(const ShardView& contents) {
  std::set<std::string_view> keys;
  for (const RunPointer& run : contents.runs) {
    for (const SegmentPointer& segment : run->segments) {
      for (uint64_t offset = 0; const PageMetadata& page : segment->get_metadata().pages) {
        if (page.end_offset - std::exchange(offset, page.end_offset) >= kLargePageBytes) keys.insert(page.last_key);
      }
    }
  }
  return keys;
}

}  // namespace

Status check_row_growth(const ShardView& contents, const RunPointer& updates, uint64_t limit_bytes) {
  const ShardView staged_view{contents.range, {}, {updates}};
  for (const std::string_view key : list_keys_of_large_rows(contents)) {
    SIDEDB_ASSIGN(const std::optional<RowVersion> update, read_staged_row(staged_view, key, read_uncached_page));
    if (!update) continue;
    SIDEDB_ASSIGN(const RowVersion current, read_row(contents, key, Lsn::get_maximum(), read_uncached_page));
    if (current.kind == VersionKind::kTombstone) continue;
    const uint64_t size_bytes = update_row_columns(current.row, update->row).size();
    if (size_bytes <= std::max(limit_bytes, current.row.size())) continue;
    return make_error(ErrorCode::kProgramLimitExceeded, "the load would grow a row to {} bytes; the limit is {}",
                      size_bytes, limit_bytes);
  }
  return Ok{};
}

}  // namespace sidedb
