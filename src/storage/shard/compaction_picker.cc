// pick_compaction(), whose reasons are in journal/compaction-policy.md, and the row bounds that share its estimates.
#include <algorithm>

#include "storage/shard/compaction.h"

namespace sidedb {
namespace {

struct RunProfile {
  size_t index = 0;  // in ShardView::runs
  const SortedRun* run = nullptr;
  std::span<const SegmentPointer> segments;  // those that overlap the view
  KeyRange range;
  SizeEstimate size;
  bool overlaps_other_run = false;
  uint64_t overlapping_row_count = 0;  // an upper estimate of its versions whose keys are also in a larger run
};

// Smallest run first.
std::vector<RunProfile> profile_runs(const ShardView& view) {
  std::vector<RunProfile> runs;
  for (const RunPointer& run : view.runs) {
    RunProfile& profile = runs.emplace_back(runs.size(), run.get(), run->find_segments(view.range));
    if (profile.segments.empty()) continue;
    profile.range = intersect_ranges(view.range, {profile.segments.front()->get_summary().range.begin,
                                                  profile.segments.back()->get_summary().range.end});
    profile.size = estimate_run_size(*run, view.range);
  }
  std::ranges::stable_sort(runs, {}, [](const RunProfile& run) { return run.size.size_bytes; });
  for (size_t i = 0; i < runs.size(); ++i) {
    RunProfile& smaller = runs[i];
    for (RunProfile& larger : std::span(runs).subspan(i + 1)) {
      if (smaller.segments.empty() || !smaller.range.overlaps(larger.range)) continue;
      smaller.overlaps_other_run = larger.overlaps_other_run = true;
      const KeyRange common = intersect_ranges(smaller.range, larger.range);
      smaller.overlapping_row_count +=
          std::min(estimate_run_size(*smaller.run, common).row_count, estimate_run_size(*larger.run, common).row_count);
    }
    smaller.overlapping_row_count = std::min(smaller.overlapping_row_count, smaller.size.row_count);
  }
  return runs;
}

bool exceeds_obsolete_limit(uint64_t obsolete_count, uint64_t total_count, uint64_t maximum_percent) {
  return obsolete_count > 0 &&
         __uint128_t{obsolete_count} * 100 >= __uint128_t{total_count - obsolete_count} * maximum_percent;
}

// All overlapping runs, once they may have superseded too many of each other's versions.
std::vector<size_t> pick_overlapping_runs(std::span<const RunProfile> runs, const CompactionPolicy& policy) {
  uint64_t total_count = 0;
  uint64_t overlapping_count = 0;
  std::vector<size_t> picked;
  for (const RunProfile& run : runs) {
    total_count += run.size.row_count;
    overlapping_count += run.overlapping_row_count;
    if (run.overlaps_other_run) picked.push_back(run.index);
  }
  return exceeds_obsolete_limit(overlapping_count, total_count, policy.maximum_obsolete_percent)
             ? picked
             : std::vector<size_t>();
}

// The smallest runs, once there are too many, and every further run that is at most twice as large as they are.
std::vector<size_t> pick_smallest_runs(std::vector<RunProfile> runs, const CompactionPolicy& policy) {
  std::erase_if(runs, [&](const RunProfile& run) {
    return !run.overlaps_other_run && run.size.size_bytes >= policy.small_run_bytes;
  });
  const size_t maximum_run_count = std::max<size_t>(policy.maximum_run_count, 1);
  std::vector<size_t> picked;
  if (runs.size() <= maximum_run_count) return picked;
  uint64_t picked_bytes = 0;
  for (const RunProfile& run : runs) {
    if (picked.size() > runs.size() - maximum_run_count && run.size.size_bytes > 2 * picked_bytes) break;
    picked.push_back(run.index);
    picked_bytes += run.size.size_bytes;
  }
  return picked;
}

// The number of retained positions at which a version of the segment that another one supersedes may win.
uint64_t count_earlier_positions(const SegmentOutline& metadata, const RetentionHorizons& horizons) {
  LsnSet positions;
  positions.add_range({std::max(metadata.minimum_visibility, horizons.history), metadata.maximum_visibility});
  positions.remove_set(horizons.gaps);
  uint64_t position_count = 0;
  for (const auto& [begin, end] : positions.ranges) position_count += end.value - begin.value;
  return position_count;
}

// The bytes of the segment's versions that were kept for holds or snapshots which have ended since, from its sample.
uint64_t estimate_released_bytes(const SegmentOutline& metadata, const RetentionHorizons& horizons) {
  const uint64_t released_count = std::ranges::count_if(metadata.superseded_lifetimes, [&](LsnRange lifetime) {
    lifetime.begin = std::max(lifetime.begin, horizons.history);
    return lifetime.is_empty() || horizons.gaps.contains_range(lifetime);
  });
  return std::min(metadata.summary.size_bytes, metadata.get_data_bytes() * released_count / kSampledByteCount);
}

// Whether rewriting the run by itself would drop many versions, now that the horizons have passed them.
bool has_expired_versions(const ShardView& view, const RunProfile& run, const RetentionHorizons& horizons,
                          const CompactionPolicy& policy) {
  if (run.run->load_stamp) return false;
  Lsn tombstone_limit = std::min(horizons.get_continuous_begin(), horizons.tombstone);
  for (const MemtablePointer& memtable : view.memtables) {
    if (!memtable->is_empty()) tombstone_limit = std::min(tombstone_limit, Lsn(memtable->get_first_lsn().value - 1));
  }
  uint64_t total_count = 0;
  uint64_t expired_count = 0;
  uint64_t total_bytes = 0;
  uint64_t expired_bytes = 0;
  uint64_t released_bytes = 0;
  for (const SegmentPointer& segment : run.segments) {
    const SegmentOutline& metadata = segment->get_outline();
    const uint64_t row_count = segment->get_summary().row_count;
    total_count += row_count;
    const uint64_t position_count = count_earlier_positions(metadata, horizons);
    total_bytes += segment->get_summary().size_bytes;
    if (position_count == 0) expired_bytes += std::min(metadata.superseded_bytes, segment->get_summary().size_bytes);
    // While the horizon moves through a segment, a later merge frees more.
    if (position_count > 0 && metadata.maximum_visibility.value - 1 <= horizons.get_continuous_begin().value)
      released_bytes += estimate_released_bytes(metadata, horizons);
    if (position_count >= row_count) continue;
    const uint64_t kept_count = std::min(row_count, metadata.key_count * (position_count + 1));
    const bool can_drop_tombstones =
        position_count == 0 && !run.overlaps_other_run && metadata.maximum_visibility <= tombstone_limit;
    expired_count += std::min(row_count, row_count - kept_count + (can_drop_tombstones ? metadata.tombstone_count : 0));
  }
  return exceeds_obsolete_limit(expired_count, total_count, policy.maximum_obsolete_percent) ||
         exceeds_obsolete_limit(expired_bytes, total_bytes, policy.maximum_obsolete_percent) ||
         // A sample is imprecise, and one released refresh is about a sixth of its run.
         exceeds_obsolete_limit(released_bytes, total_bytes, policy.maximum_obsolete_percent / 2);
}

}  // namespace

std::vector<size_t> pick_compaction(const ShardView& view, const RetentionHorizons& horizons,
                                    const CompactionPolicy& policy) {
  const std::vector<RunProfile> runs = profile_runs(view);
  std::vector<size_t> picked = policy.limits_overlap ? pick_overlapping_runs(runs, policy) : std::vector<size_t>();
  if (picked.empty()) picked = pick_smallest_runs(runs, policy);
  for (const RunProfile& run : runs) {
    if (picked.empty() && has_expired_versions(view, run, horizons, policy)) picked.push_back(run.index);
  }
  std::ranges::sort(picked);
  return picked;
}

OverlapEstimate estimate_overlap(const ShardView& view, const RetentionHorizons& horizons) {
  OverlapEstimate estimate;
  uint64_t row_count = 0;  // without tombstones
  for (const RunProfile& run : profile_runs(view)) {
    uint64_t version_count = 0;
    uint64_t tombstone_count = 0;
    uint64_t superseded_count = 0;
    for (const SegmentPointer& segment : run.segments) {
      const SegmentOutline& metadata = segment->get_outline();
      version_count += segment->get_summary().row_count;
      tombstone_count += metadata.tombstone_count;
      if (metadata.maximum_visibility > horizons.history) continue;
      superseded_count +=
          segment->get_summary().row_count - std::min(metadata.key_count, segment->get_summary().row_count);
    }
    const auto scale_to_range = [&](uint64_t count) {
      return static_cast<uint64_t>(static_cast<double>(count) /
                                   static_cast<double>(std::max<uint64_t>(version_count, 1)) *
                                   static_cast<double>(run.size.row_count));
    };
    row_count += run.size.row_count - std::min(run.size.row_count, scale_to_range(tombstone_count));
    if (!run.overlaps_other_run) continue;
    estimate.run_indexes.push_back(run.index);
    estimate.obsolete_count += run.overlapping_row_count + scale_to_range(superseded_count);
  }
  estimate.obsolete_count = std::min(estimate.obsolete_count, row_count);
  estimate.live_count = row_count - estimate.obsolete_count;
  std::ranges::sort(estimate.run_indexes);
  return estimate;
}

uint64_t estimate_replaced_bytes(const ShardView& view) {
  uint64_t replaced_bytes = 0;
  for (const RunPointer& run : view.runs) {
    for (const SegmentPointer& segment : run->find_segments(view.range)) {
      const auto is_replaced = [&](const std::string& key) {
        return view.range.contains(key) && std::ranges::any_of(view.runs, [&](const RunPointer& other_run) {
                 const SegmentFile* file = other_run->find_segment(key);
                 if (file == nullptr || other_run->get_maximum_stamp(*file) <= run->get_maximum_stamp(*segment))
                   return false;
                 const LoadedSegment other = file->peek_loaded_segment();
                 return other != nullptr && other->get_metadata().key_filter.may_contain(key);
               });
      };
      const LoadedSegment loaded = segment->peek_loaded_segment();
      if (!loaded) continue;
      const std::vector<std::string>& keys = loaded->get_metadata().sampled_keys;
      if (keys.empty()) continue;
      replaced_bytes += segment->get_summary().size_bytes * std::ranges::count_if(keys, is_replaced) / keys.size();
    }
  }
  return replaced_bytes;
}

std::pair<uint64_t, uint64_t> estimate_existing_row_bounds(const ShardView& view) {
  double minimum = 0;
  double maximum = 0;
  for (const MemtablePointer& memtable : view.memtables) maximum += static_cast<double>(memtable->get_version_count());
  for (const RunProfile& run : profile_runs(view)) {
    minimum -= static_cast<double>(run.overlapping_row_count);
    for (const SegmentPointer& segment : run.segments) {
      const SegmentOutline& metadata = segment->get_outline();
      const double fraction_in_range = static_cast<double>(estimate_run_size({{segment}}, view.range).row_count) /
                                       static_cast<double>(segment->get_summary().row_count);
      const auto tombstone_count = static_cast<double>(metadata.tombstone_count);
      minimum += fraction_in_range * (static_cast<double>(metadata.key_count) - tombstone_count);
      maximum += fraction_in_range * std::min(static_cast<double>(metadata.key_count),
                                              static_cast<double>(segment->get_summary().row_count) - tombstone_count);
    }
  }
  return {static_cast<uint64_t>(std::max(minimum, 0.0)), static_cast<uint64_t>(maximum)};
}

}  // namespace sidedb
