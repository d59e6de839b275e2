#include "storage/cached_ranges.h"

#include "storage/scan_plan.h"

namespace sidedb {
namespace {

// The stripes of a run that are checked for one result; more than most batches take.
constexpr size_t kLookaheadStripeCount = 48;
// What one batch reads from each run.
constexpr uint64_t kDiskBatchBytes = 4 << 20;
// The keys of a range that are tried if its first key is not cached.
constexpr size_t kProbeCount = 64;

// Shortens range to the first stripe of any run that is not cached or follows stripe_count others. Returns nullopt if
// no stripe is left.
std::optional<KeyRange> find_cached_prefix(const ShardView& view, const ScanRequest& request, KeyRange range,
                                           size_t stripe_count) {
  std::optional<std::string_view> least_key;  // of the visited stripes
  for (const RunPointer& run : view.runs) {
    size_t cost = 0;
    bool is_first_key_cached = true;
    visit_stripes(*run, range, request.lsn, [&](const Segment& segment, size_t index) {
      const StripeMetadata& stripe = segment.get_metadata().stripes[index];
      if (!least_key || stripe.first_key < *least_key) least_key = stripe.first_key;
      const bool is_skipped = is_stripe_skipped(stripe, request.bounds);
      const bool is_cached = is_skipped || list_uncached_columns(request, segment, index).empty();
      if (stripe.first_key <= range.begin) {
        is_first_key_cached = is_cached;
      } else if (!is_cached || cost > stripe_count * kSkippedStripeDiscount) {
        range.end = stripe.first_key;
        return false;
      }
      cost += is_skipped ? 1 : kSkippedStripeDiscount;
      return is_cached;
    });
    if (!is_first_key_cached) return std::nullopt;
  }
  if (least_key && !range.is_before_end(*least_key)) return std::nullopt;
  return range;
}

// The first keys of the stripes that begin inside range, in the run that has most of them.
std::vector<std::string_view> list_stripe_keys(const ShardView& view, const KeyRange& range, Lsn lsn) {
  std::vector<std::string_view> longest;
  for (const RunPointer& run : view.runs) {
    std::vector<std::string_view> keys;
    visit_stripes(*run, range, lsn, [&](const Segment& segment, size_t index) {
      const std::string& key = segment.get_metadata().stripes[index].first_key;
      if (key > range.begin) keys.push_back(key);
      return true;
    });
    if (keys.size() > longest.size()) longest = std::move(keys);
  }
  return longest;
}

}  // namespace

KeyRange limit_disk_range(const ShardView& view, const ScanRequest& request, const KeyRange& range) {
  KeyRange result = range;
  for (const RunPointer& run : view.runs) {
    uint64_t read_bytes = 0;
    size_t stripe_count = 0;
    visit_stripes(*run, result, request.lsn, [&](const Segment& segment, size_t index) {
      const StripeMetadata& stripe = segment.get_metadata().stripes[index];
      const bool is_full =
          read_bytes >= kDiskBatchBytes || stripe_count > kLookaheadStripeCount * kSkippedStripeDiscount;
      if (is_full && stripe.first_key > result.begin) {
        result.end = stripe.first_key;
        return false;
      }
      const bool is_skipped = is_stripe_skipped(stripe, request.bounds);
      if (!is_skipped)
        read_bytes += estimate_read_bytes(segment, index, list_uncached_columns(request, segment, index));
      stripe_count += is_skipped ? 1 : kSkippedStripeDiscount;
      return true;
    });
  }
  return result;
}

std::optional<KeyRange> find_cached_range(const ShardView& view, const ScanRequest& request, const KeyRange& range) {
  if (auto prefix = find_cached_prefix(view, request, range, kLookaheadStripeCount)) return prefix;
  const std::vector<std::string_view> keys = list_stripe_keys(view, range, request.lsn);
  const auto find_prefix_at = [&](size_t index, size_t stripe_count) {
    return find_cached_prefix(view, request, {std::string(keys[index]), range.end}, stripe_count);
  };
  for (size_t index = 0; index < keys.size(); index += keys.size() / kProbeCount + 1) {
    if (!find_prefix_at(index, 0)) continue;
    while (index > 0 && find_prefix_at(index - 1, 0)) --index;
    return find_prefix_at(index, kLookaheadStripeCount);
  }
  return std::nullopt;
}

}  // namespace sidedb
