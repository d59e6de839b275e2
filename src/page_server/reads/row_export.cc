#include "page_server/reads/row_export.h"

#include <algorithm>

#include "page_server/reports/row_distribution.h"
#include "runtime/bulk_pacing.h"
#include "storage/shard/changed_versions.h"
#include "storage/shard/readahead_page_loader.h"
#include "types/unique_prefix.h"

namespace sidedb {
namespace {

constexpr uint64_t kRowsPerMemtablePoint = 256;
// A shard with fewer stripes is sampled by pages and memtable keys.
constexpr size_t kMinimumStripePointCount = 8;
constexpr uint64_t kResponseBytes = uint64_t{4} << 20;
// A request for more rows reads whole stripes.
constexpr uint64_t kMaximumPageWiseRows = 256;

// One point per page, and per kRowsPerMemtablePoint keys of a memtable.
Result<std::vector<MapSamplePoint>> list_all_points(const ShardView& view, const KeyRange& range) {
  std::vector<MapSamplePoint> points;
  for (const RunPointer& run : view.runs) {
    for (const SegmentPointer& file : run->find_segments(range)) {
      SIDEDB_ASSIGN(const LoadedSegment segment, file->load_segment());
      const auto& pages = segment->get_metadata().pages;
      for (size_t page = segment->find_page(range.begin); page < pages.size() && range.contains(pages[page].last_key);
           ++page) {
        points.push_back({pages[page].last_key, segment->get_first_row(page + 1) - segment->get_first_row(page),
                          segment->get_page_offset(page + 1) - segment->get_page_offset(page)});
      }
    }
  }
  for (const MemtablePointer& memtable : view.memtables) {
    uint64_t key_count = 0;
    for (const auto* node = memtable->find_at_or_after(range.begin); node != nullptr && range.is_before_end(node->key);
         node = node->get_next()) {
      if (key_count++ % kRowsPerMemtablePoint == 0) points.push_back({std::string(node->key), kRowsPerMemtablePoint});
    }
  }
  std::ranges::sort(points, {}, &MapSamplePoint::key);
  return points;
}

}  // namespace

Result<RangeReadResult> answer_request(const ShardView& view, const ExportRows& request) {
  pace_bulk_thread();
  const RangeLimits limits{.row_count = std::max<uint64_t>(request.row_limit, 1),
                           .size_bytes = kResponseBytes,
                           .bypasses_cache = request.row_limit > kMaximumPageWiseRows};
  if (request.since_lsn || request.reverted_lsn) {
    SIDEDB_ASSIGN(RangeRows rows,
                  request.reverted_lsn
                      ? read_replaced_versions(view, request.range, request.reverted_lsn, request.undone_loads,
                                               request.lsn, limits)
                      : read_changed_versions(view, request.range, *request.since_lsn, request.lsn, limits));
    return RangeReadResult{std::move(rows.rows), std::move(rows.remaining)};
  }
  const Direction direction = request.direction == Direction::kForward ? Direction::kForward : Direction::kBackward;
  SIDEDB_ASSIGN(RangeRows rows, read_range(view, request.range, request.lsn, direction, limits, ReadaheadPageLoader()));
  return RangeReadResult{std::move(rows.rows), std::move(rows.remaining)};
}

Result<MapSample> answer_request(const ShardView& view, const SampleMap& request) {
  const KeyRange range = intersect_ranges(request.range, view.range);
  std::vector<MapSamplePoint> points;
  if (request.items == SampledItems::kRows) {
    SIDEDB_ASSIGN(points, list_row_points(view, range));
  }
  if (points.size() < kMinimumStripePointCount) {
    SIDEDB_ASSIGN(points, list_all_points(view, range));
  }
  const size_t stride = points.size() / std::max<size_t>(request.point_count, 1) + 1;
  MapSample sample;
  for (size_t i = 0; i < points.size(); ++i) {
    if (i % stride == 0) sample.points.push_back({std::move(points[i].key)});
    sample.points.back().row_count += points[i].row_count;
    sample.points.back().stored_bytes += points[i].stored_bytes;
  }
  if (range.end != request.range.end) sample.remaining = KeyRange{range.end, request.range.end};
  return sample;
}

Result<DuplicateSearch> answer_request(const ShardView& view, const FindDuplicateEntry& request) {
  SIDEDB_ASSIGN(RangeReadResult entries, answer_request(view, ExportRows{request.map, request.range, request.lsn}));
  DuplicateSearch search{false, request.previous_key, std::move(entries.remaining)};
  for (KeyedVersion& entry : entries.rows) {
    const std::optional<std::string_view> prefix =
        find_unique_prefix(entry.key, request.parts, request.are_nulls_distinct);
    search.is_found = prefix && search.last_key.starts_with(*prefix);
    search.last_key = std::move(entry.key);
    if (search.is_found) break;
  }
  return search;
}

}  // namespace sidedb
