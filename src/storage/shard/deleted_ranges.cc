#include "storage/shard/deleted_ranges.h"

namespace sidedb {
namespace {

// The keys of the first stripe in direction that overlaps range and may have a row.
Result<std::optional<KeyRange>> find_first_live_stripe(const SortedRun& run, const KeyRange& range, bool is_forward,
                                                       PageLoader load_page) {
  const std::span<const SegmentPointer> files = run.find_segments(range);
  for (size_t i = 0; i < files.size(); ++i) {
    const SegmentFile& file = *files[is_forward ? i : files.size() - 1 - i];
    if (file.get_outline().tombstone_count == file.get_summary().row_count) continue;
    SIDEDB_ASSIGN(const LoadedSegment segment, load_page.load_segment(file));
    const SegmentMetadata& metadata = segment->get_metadata();
    const size_t last_page = metadata.pages.size() - 1;
    const std::string& start_key = is_forward ? range.begin : range.end;
    const size_t start_page =
        !is_forward && start_key.empty() ? last_page : std::min(segment->find_page(start_key), last_page);
    for (size_t index = segment->find_stripe_of_page(start_page); index < metadata.stripes.size();
         index += is_forward ? 1 : -1) {
      const StripeMetadata& stripe = metadata.stripes[index];
      if (stripe.has_only_tombstones) continue;
      const KeyRange keys{stripe.first_key, make_next_key(metadata.pages[stripe.end_page - 1].last_key)};
      if (keys.overlaps(range)) return std::optional(intersect_ranges(keys, range));
      // Backward, the first stripe may begin after the range.
      if (is_forward || keys.end <= range.begin) return std::nullopt;
    }
  }
  return std::nullopt;
}

}  // namespace

Result<std::optional<KeyRange>> skip_deleted_keys(const ShardView& view, KeyRange range, Direction direction,
                                                  PageLoader load_page) {
  const bool is_forward = direction == Direction::kForward;
  const KeyRange searched_range = intersect_ranges(range, view.range);
  std::vector<KeyRange> live_ranges;  // the first of each memtable and run
  for (const MemtablePointer& memtable : view.memtables) {
    const Memtable::Node* node =
        is_forward ? memtable->find_at_or_after(searched_range.begin) : memtable->find_before(searched_range.end);
    if (node != nullptr && searched_range.contains(node->key))
      live_ranges.push_back({std::string(node->key), make_next_key(node->key)});
  }
  for (const RunPointer& run : view.runs) {
    SIDEDB_ASSIGN(std::optional<KeyRange> keys, find_first_live_stripe(*run, searched_range, is_forward, load_page));
    if (keys) live_ranges.push_back(*std::move(keys));
  }
  if (live_ranges.empty()) return std::nullopt;
  if (is_forward) {
    range.begin = std::ranges::min_element(live_ranges, {}, &KeyRange::begin)->begin;
  } else {
    range.end = std::ranges::max_element(live_ranges, {}, &KeyRange::end)->end;
  }
  return std::optional(std::move(range));
}

}  // namespace sidedb
