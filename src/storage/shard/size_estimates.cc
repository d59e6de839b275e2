#include <algorithm>

#include "storage/shard/shard_view.h"

namespace sidedb {
namespace {

constexpr size_t kSampledPagesPerSegment = 64;

// Calls visit(pages, begin, end) with the pages [begin, end) that overlap range, which overlaps the file. pages has all
// of them if the footer is cached, and otherwise those of the outline.
void visit_overlapping_pages(const SegmentFile& file, const KeyRange& range, const auto& visit) {
  const auto visit_pages = [&]<typename Element>(const std::vector<Element>& pages) {
    const auto find_page = [&](const std::string& key) -> size_t {
      return std::ranges::lower_bound(pages, key, {}, &Element::last_key) - pages.begin();
    };
    visit(pages, find_page(range.begin),
          range.end.empty() ? pages.size() : std::min(pages.size(), find_page(range.end) + 1));
  };
  const LoadedSegment segment = file.peek_loaded_segment();
  segment ? visit_pages(segment->get_metadata().pages) : visit_pages(file.get_outline().pages);
}

// begin is less than end.
SizeEstimate measure_pages(const auto& pages, size_t begin, size_t end) {
  if (begin == 0) return {pages[end - 1].end_offset, pages[end - 1].end_row};
  return {pages[end - 1].end_offset - pages[begin - 1].end_offset, pages[end - 1].end_row - pages[begin - 1].end_row};
}

SizeEstimate estimate_segment_size(const SegmentFile& file, const KeyRange& range) {
  const SegmentSummary& summary = file.get_summary();
  SizeEstimate estimate{summary.size_bytes, summary.row_count};
  if (range.begin <= summary.range.begin && (range.end.empty() || summary.range.end <= range.end)) return estimate;
  visit_overlapping_pages(file, range, [&](const auto& pages, size_t begin, size_t end) {
    if (end - begin < pages.size()) estimate = measure_pages(pages, begin, end);
  });
  return estimate;
}

}  // namespace

SizeEstimate estimate_run_size(const SortedRun& run, const KeyRange& range) {
  SizeEstimate total;
  for (const SegmentPointer& segment : run.find_segments(range)) {
    const SizeEstimate estimate = estimate_segment_size(*segment, range);
    total.size_bytes += estimate.size_bytes;
    total.row_count += estimate.row_count;
  }
  return total;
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
  std::vector<std::pair<std::string, uint64_t>> pages;  // a key and the bytes that it represents
  uint64_t total_bytes = 0;
  for (const RunPointer& run : view.runs) {
    for (const SegmentPointer& segment : run->find_segments(view.range)) {
      visit_overlapping_pages(*segment, view.range, [&](const auto& segment_pages, size_t begin, size_t end) {
        const size_t stride = 1 + (end - begin) / kSampledPagesPerSegment;
        for (size_t page = begin; page < end; page += stride) {
          const size_t end_page = std::min(page + stride, end);
          const std::string& key = segment_pages[(page + end_page - 1) / 2].last_key;
          if (key <= view.range.begin || !view.range.is_before_end(key)) continue;
          total_bytes += pages.emplace_back(key, measure_pages(segment_pages, page, end_page).size_bytes).second;
        }
      });
    }
  }
  std::ranges::stable_sort(pages);
  uint64_t preceding_bytes = 0;
  for (const auto& [key, size_bytes] : pages) {
    preceding_bytes += size_bytes;
    if (preceding_bytes * 2 >= total_bytes) return key == pages.back().first ? std::string() : key;
  }
  return {};
}

}  // namespace sidedb
