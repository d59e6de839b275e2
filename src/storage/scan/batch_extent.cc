#include "storage/scan/batch_extent.h"

#include "storage/scan/scan_plan.h"

namespace sidedb {
namespace {

// These two apply to each run. The first is slightly more than most batches take.
constexpr size_t kMaximumStripeCount = 40;
constexpr uint64_t kMaximumReadBytes = 4 << 20;

}  // namespace

BatchExtent find_batch_extent(const ShardView& view, const ScanRequest& request) {
  BatchExtent extent{intersect_ranges(request.range, view.range)};
  std::vector<std::pair<std::string, uint64_t>> reads;  // the first key of a stripe, and its bytes
  for (const RunPointer& run : view.runs) {
    uint64_t run_bytes = 0;
    size_t stripe_cost = 0;
    const auto find_segment = [&](const SegmentFile& file) {
      LoadedSegment segment = file.find_loaded_segment();
      if (segment) return segment;
      // The batch reads the footer, and ends at the next page of the outline.
      const SegmentOutline& outline = file.get_outline();
      reads.emplace_back(outline.summary.range.begin, outline.get_footer_bytes());
      const auto page = std::ranges::lower_bound(outline.pages, extent.range.begin, {}, &PageBoundary::last_key);
      extent.range = intersect_ranges(extent.range, {{}, make_next_key(page->last_key)});
      return segment;
    };
    visit_stripes(*run, KeyRange(extent.range), request.lsn, find_segment, [&](const Segment& segment, size_t index) {
      if (has_only_older_versions(segment, index)) return true;  // the batch reads few of these
      const StripeMetadata& stripe = segment.get_metadata().stripes[index];
      if ((run_bytes >= kMaximumReadBytes || stripe_cost >= kMaximumStripeCount * kSkippedStripeDiscount) &&
          stripe.first_key > extent.range.begin) {
        extent.range.end = stripe.first_key;
        return false;
      }
      if (is_stripe_skipped(stripe, request.bounds)) {
        ++stripe_cost;
        return true;
      }
      stripe_cost += kSkippedStripeDiscount;
      const uint64_t size_bytes = estimate_read_bytes(segment, index, list_uncached_columns(request, segment, index));
      if (size_bytes > 0) run_bytes += reads.emplace_back(stripe.first_key, size_bytes).second;
      return true;
    });
  }
  for (const auto& [first_key, size_bytes] : reads) {
    if (extent.range.is_before_end(first_key)) extent.read_bytes += size_bytes;
  }
  return extent;
}

}  // namespace sidedb
