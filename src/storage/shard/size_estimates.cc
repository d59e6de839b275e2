#include <algorithm>

#include "storage/shard/shard_view.h"

namespace sidedb {
namespace {

constexpr size_t kSampledPagesPerSegment = 64;

// The pages [first, second) of a segment that overlaps range.
std::pair<size_t, size_t> find_pages(const Segment& segment, const KeyRange& range) {
  const size_t page_count = segment.get_metadata().pages.size();
  const KeyRange& keys = segment.get_summary().range;
  return {
      range.begin <= keys.begin ? 0 : segment.find_page(range.begin),
      range.end.empty() || keys.end <= range.end ? page_count : std::min(page_count, segment.find_page(range.end) + 1)};
}

}  // namespace

SizeEstimate estimate_run_size(const SortedRun& run, const KeyRange& range) {
  SizeEstimate estimate;
  for (const SegmentPointer& segment : run.find_segments(range)) {
    const auto [begin, end] = find_pages(*segment, range);
    const bool is_whole_segment = end - begin == segment->get_metadata().pages.size();
    estimate.size_bytes += is_whole_segment ? segment->get_summary().size_bytes
                                            : segment->get_page_offset(end) - segment->get_page_offset(begin);
    estimate.row_count += segment->get_first_row(end) - segment->get_first_row(begin);
  }
  return estimate;
}

SizeEstimate estimate_view_size(const ShardView& view) {
  SizeEstimate total;
  for (const MemtablePointer& memtable : view.memtables) {
    total.size_bytes += memtable->get_memory_bytes();
    total.row_count += memtable->get_version_count();
  }
  for (const RunPointer& run : view.runs) {
    const SizeEstimate estimate = estimate_run_size(*run, view.range);
    total.size_bytes += estimate.size_bytes;
    total.row_count += estimate.row_count;
  }
  return total;
}

std::string estimate_middle_key(const ShardView& view) {
  std::vector<std::pair<std::string_view, uint64_t>> pages;  // a key and the bytes that it represents
  uint64_t total_bytes = 0;
  for (const RunPointer& run : view.runs) {
    for (const SegmentPointer& segment : run->find_segments(view.range)) {
      const auto [begin, end] = find_pages(*segment, view.range);
      const size_t stride = 1 + (end - begin) / kSampledPagesPerSegment;
      for (size_t page = begin; page < end; page += stride) {
        const size_t end_page = std::min(page + stride, end);
        const std::string& key = segment->get_metadata().pages[(page + end_page - 1) / 2].last_key;
        if (key <= view.range.begin || !view.range.is_before_end(key)) continue;
        total_bytes +=
            pages.emplace_back(key, segment->get_page_offset(end_page) - segment->get_page_offset(page)).second;
      }
    }
  }
  std::ranges::stable_sort(pages);
  uint64_t preceding_bytes = 0;
  for (const auto& [key, size_bytes] : pages) {
    preceding_bytes += size_bytes;
    if (preceding_bytes * 2 >= total_bytes) return key == pages.back().first ? std::string() : std::string(key);
  }
  return {};
}

}  // namespace sidedb
