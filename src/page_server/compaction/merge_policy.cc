#include "page_server/compaction/merge_policy.h"

#include "storage/shard/deferred_runs.h"

namespace sidedb {
namespace {

// The limits of obsolete versions, in percent of the live ones.
// An index or a small table is merged after each refresh, which replaces about a fifth of the rows. A large table
// replica is never merged for less.
constexpr uint32_t kLoadObsoletePercent = 15;
// While the table's next load is open, whose rows would make the merge necessary again.
constexpr uint32_t kPostponedObsoletePercent = 55;
// Bounds the cost of a scan, however much space the table's other shards leave.
constexpr uint32_t kMaximumObsoletePercent = 90;
// Replicas whose estimates differ by less are merged in the order of their ids, on which their servers agree.
constexpr uint32_t kObsoletePercentStep = 10;

constexpr uint64_t kLargeLoadPercent = 5;
// The runs of large loads wait for a reclamation. Up to this many do not count towards a table's run limit.
constexpr size_t kMaximumUncountedLoads = 5;
// The run limit without them.
constexpr size_t kOtherRunCount = 4;
constexpr uint64_t kLargeMergePercent = 75;
// A long snapshot defers the merge of at most this many loads.
constexpr ptrdiff_t kMaximumLoadsAfterSnapshot = 2;
// A sample is imprecise, so it replaces the estimate from row counts only above this percentage of it.
constexpr uint64_t kSampledEstimatePercent = 150;
constexpr size_t kMaximumCachedEstimates = 8;

bool has_open_load(const Catalog& catalog, MapId table) {
  return std::ranges::any_of(
      catalog.open_loads, [&](const auto& entry) { return std::ranges::count(entry.second.begin.tables, table) > 0; });
}

bool has_load_hold(const Catalog& catalog, MapId map) {
  return std::ranges::any_of(catalog.holds, [&](const auto& entry) {
    return entry.second->load && std::ranges::binary_search(entry.second->maps, map);
  });
}

bool is_loaded_run(const RunPointer& run) { return run->load_stamp.has_value(); }

uint64_t estimate_run_bytes(const ShardView& view) {
  return estimate_view_size({view.range, {}, view.runs}).size_bytes;
}

size_t compute_table_run_limit(const ShardView& view) {
  const uint64_t minimum_bytes = estimate_run_bytes(view) * kLargeLoadPercent / 100;
  const size_t large_load_count = std::ranges::count_if(view.runs, [&](const RunPointer& run) {
    return is_loaded_run(run) && estimate_run_size(*run, view.range).size_bytes >= minimum_bytes;
  });
  return std::max(CompactionPolicy{}.maximum_run_count,
                  kOtherRunCount + std::min(large_load_count, kMaximumUncountedLoads));
}

std::vector<RunPointer> select_runs(const ShardView& view, const std::vector<size_t>& indexes) {
  std::vector<RunPointer> runs;
  runs.reserve(indexes.size());
  for (const size_t index : indexes) runs.push_back(view.runs[index]);
  return runs;
}

// estimate_replaced_bytes() for those runs of group whose versions are all visible at lsn.
uint64_t sample_replaced_bytes(const Replica& replica, ShardView group, Lsn lsn) {
  std::erase_if(group.runs, [&](const RunPointer& run) {
    return run->segments.empty() || run->compute_maximum_visibility() > lsn;
  });
  std::vector<uint64_t> run_ids;
  run_ids.reserve(group.runs.size());
  for (const RunPointer& run : group.runs) run_ids.push_back(run->segments.front()->get_id());
  auto& cache = *replica.replaced_bytes_cache;
  if (cache.size() > kMaximumCachedEstimates) cache.clear();
  const auto [entry, is_new] = cache.try_emplace(std::move(run_ids));
  if (is_new) entry->second = estimate_replaced_bytes(group);
  return entry->second;
}

// The share of replica in the bytes of segment that belong to none of the server's replicas that use the file.
uint64_t estimate_unused_bytes(const ServerView& view, const Replica& replica, const SegmentPointer& segment) {
  const KeyRange& range = segment->get_summary().range;
  if (intersect_ranges(range, replica.contents.range) == range) return 0;
  const auto estimate_bytes = [run = SortedRun{{segment}}](const Replica& user) {
    return estimate_run_size(run, user.contents.range).size_bytes;
  };
  const auto has_segment = [&](const RunPointer& run) { return std::ranges::count(run->segments, segment) > 0; };
  uint64_t used_bytes = 0;
  for (const ReplicaPointer& other : view.find_overlapping_replicas(replica.map, range)) {
    if (other->state == ReplicaState::kIncomplete || std::ranges::any_of(other->contents.runs, has_segment)) {
      used_bytes += estimate_bytes(*other);
    }
  }
  const uint64_t data_bytes = segment->get_outline().get_data_bytes();
  if (used_bytes == 0 || used_bytes >= data_bytes) return 0;
  return __uint128_t{data_bytes - used_bytes} * estimate_bytes(replica) / used_bytes;
}

}  // namespace

RetentionHorizons compute_merge_horizons(const Replica& replica, const Catalog& catalog, Lsn history_horizon,
                                         LsnSet gaps) {
  const Lsn base_lsn = find_deferred_base_lsn(replica.contents);
  gaps.remove_range({base_lsn, Lsn::get_maximum()});
  return replica.make_horizons(std::min(history_horizon, base_lsn), std::move(gaps), catalog.tombstone_horizon);
}

RetentionHorizons compute_merge_horizons(const Replica& replica, ReplicaStore& store) {
  const HistoryRetention& retention = store.get_retention();
  return compute_merge_horizons(replica, *store.get_view()->catalog, retention.get_collection_horizon(replica.map),
                                retention.compute_collection_gaps(replica.map));
}

std::optional<uint64_t> estimate_shrunken_bytes(const ShardView& inputs, const RetentionHorizons& horizons) {
  uint64_t output_bytes = 0;
  for (const RunPointer& run : inputs.runs) {
    for (const SegmentPointer& segment : run->find_segments(inputs.range)) {
      const SegmentOutline& metadata = segment->get_outline();
      const uint64_t size_bytes = segment->get_summary().size_bytes;
      const bool is_collected = !run->load_stamp && metadata.maximum_visibility <= horizons.history;
      output_bytes += size_bytes - (is_collected ? std::min(metadata.superseded_bytes, size_bytes) : 0);
    }
  }
  return 2 * output_bytes < estimate_run_bytes(inputs) ? std::optional(output_bytes) : std::nullopt;
}

// A byte of an index takes several times as long to merge as one of a table.
uint64_t get_large_merge_bytes(const Replica& replica, const Settings& settings) {
  return replica.is_index ? settings.large_merge_bytes / 8 : settings.large_merge_bytes;
}

MergePolicy::MergePolicy(ReplicaStore& store, const MergeClaims& claims, MergeOutlook outlook)
    : claims_(claims),
      settings_(store.get_config().settings),
      outlook_(outlook),
      view_(store.get_view()),
      applied_lsn_(store.get_applied_lsn()),
      retention_(store.get_retention()) {}

RetentionHorizons MergePolicy::compute_horizons(const Replica& replica) const {
  const auto [entry, is_new] = history_by_map_.try_emplace(replica.map);
  RetentionHorizons& kept = entry->second;
  if (is_new && outlook_ == MergeOutlook::kCurrent) {
    kept.history = retention_.get_collection_horizon(replica.map);
    kept.gaps = retention_.compute_collection_gaps(replica.map);
  } else if (is_new) {
    kept.gaps = retention_.predict_collected_positions(applied_lsn_, replica.map);
    if (kept.gaps.contains(Lsn())) kept.history = kept.gaps.ranges.front().end;
    kept.gaps.remove_range({Lsn(), kept.history});
  }
  return compute_merge_horizons(replica, *view_->catalog, kept.history, kept.gaps);
}

// After a restart, the runs may be ahead of the log that has been applied.
RunPointer MergePolicy::pick_deferred_run(const Replica& replica) const {
  const Lsn base_lsn = find_deferred_base_lsn(replica.contents);
  if (base_lsn >= applied_lsn_) return nullptr;
  return *std::ranges::find_if(replica.contents.runs, [&](const RunPointer& run) {
    return run->is_deferred() && run->load_stamp->visibility.value == base_lsn.value + 1;
  });
}

bool MergePolicy::is_large_table_replica(const Replica& replica) const {
  return !replica.is_index && estimate_run_bytes(replica.contents) >= settings_.large_merge_bytes;
}

bool MergePolicy::is_large_merge(const Replica& replica, std::vector<RunPointer> runs) const {
  const uint64_t size_bytes = estimate_run_bytes({replica.contents.range, {}, std::move(runs)});
  return size_bytes >= get_large_merge_bytes(replica, settings_) &&
         size_bytes * 100 >= estimate_run_bytes(replica.contents) * kLargeMergePercent;
}

MergePolicy::Candidates MergePolicy::list_candidates(const Replica& replica, const RetentionHorizons& horizons) const {
  Candidates candidates{replica.contents};
  const bool is_held = has_load_hold(*view_->catalog, replica.map);
  // No gap follows a held publish that is the last record, so the horizon without holds counts too.
  const Lsn unheld_horizon = outlook_ == MergeOutlook::kCurrent
                                 ? retention_.get_horizon()
                                 : std::min(applied_lsn_, retention_.get_oldest_lease_lsn());
  const Lsn settled_lsn = std::max(horizons.get_continuous_begin(), is_held ? unheld_horizon : Lsn());
  // Until the horizon passes a publish, a merge would keep every replaced row, and a second one would have to follow.
  // But the loads after a long snapshot also replace each other's rows.
  const auto follows_long_snapshot = [&](const RunPointer& run) {
    return is_loaded_run(run) && run->load_stamp->visibility > horizons.history &&
           run->load_stamp->visibility <= settled_lsn;
  };
  const bool has_many_loads =
      std::ranges::count_if(replica.contents.runs, follows_long_snapshot) > kMaximumLoadsAfterSnapshot;
  // The hold of a load lasts for hours. A small replica is merged meanwhile, because only that reveals how many rows
  // it has, and thus whether its indexes need a sweep.
  const bool merges_later_loads = has_many_loads || (is_held && !is_large_table_replica(replica));
  const Lsn publish_limit = merges_later_loads ? settled_lsn : horizons.history;
  std::erase_if(candidates.view.runs, [&](const RunPointer& run) {
    return run->is_deferred() || (is_loaded_run(run) && run->load_stamp->visibility > publish_limit);
  });
  // An open load does not postpone an index: it is small, and a lookup reads a page of each of its runs. A large load
  // that the horizon has yet to pass postpones any merge, unless a hold keeps the horizon before it.
  ShardView settled = candidates.view;
  if (is_held && !merges_later_loads)
    std::ranges::copy_if(replica.contents.runs, std::back_inserter(settled.runs), follows_long_snapshot);
  candidates.is_postponed = (outlook_ == MergeOutlook::kCurrent && has_open_load(*view_->catalog, replica.map)) ||
                            estimate_view_size(settled).size_bytes * 100 <
                                estimate_view_size(replica.contents).size_bytes * (100 - kLargeLoadPercent);
  return candidates;
}

MergePolicy::Reclamation MergePolicy::plan_reclamation(const Replica& replica) const {
  const RetentionHorizons horizons = compute_horizons(replica);
  auto [older, is_postponed] = list_candidates(replica, horizons);
  // A long snapshot needs the versions before it, so the runs after it are merged only with each other.
  ShardView newer{older.range};
  const auto follows_snapshot = [&](const RunPointer& run) {
    return !horizons.gaps.ranges.empty() && std::ranges::none_of(run->segments, [&](const SegmentPointer& segment) {
      return run->has_visible_version(*segment, horizons.history);
    });
  };
  std::ranges::copy_if(older.runs, std::back_inserter(newer.runs), follows_snapshot);
  std::erase_if(older.runs, follows_snapshot);
  // Until they are as large as the table, few of their keys coincide.
  if (estimate_run_bytes(newer) < estimate_run_bytes(older)) newer.runs.clear();

  Reclamation best{
      .shard = replica.shard, .is_postponed = is_postponed, .is_claimed = !claims_.list_claims(replica.shard).empty()};
  for (const ShardView* group : {&older, &newer}) {
    const OverlapEstimate overlap = estimate_overlap(*group, horizons);
    if (overlap.obsolete_count == 0) continue;
    auto obsolete_bytes = static_cast<uint64_t>(static_cast<double>(estimate_run_bytes(*group)) *
                                                static_cast<double>(overlap.obsolete_count) /
                                                static_cast<double>(overlap.obsolete_count + overlap.live_count));
    uint64_t obsolete_percent = overlap.obsolete_count * 100 / std::max<uint64_t>(overlap.live_count, 1);
    // The replaced rows may be much larger than the others.
    const uint64_t sampled_bytes =
        sample_replaced_bytes(replica, *group, group == &older ? horizons.history : horizons.get_continuous_begin());
    if (sampled_bytes * 100 > obsolete_bytes * kSampledEstimatePercent) {
      const uint64_t group_bytes = estimate_run_bytes(*group);
      obsolete_bytes = std::min(sampled_bytes, group_bytes);
      obsolete_percent = obsolete_bytes * 100 / std::max<uint64_t>(group_bytes - obsolete_bytes, 1);
    }
    if (obsolete_bytes <= best.obsolete_bytes) continue;
    best.runs = select_runs(*group, overlap.run_indexes);
    best.obsolete_bytes = obsolete_bytes;
    best.obsolete_percent = obsolete_percent;
  }
  return best;
}

MergePolicy::RunsByShard MergePolicy::select_reclamations(MapId table) const {
  std::vector<Reclamation> reclamations;
  uint64_t live_bytes = 0;
  uint64_t obsolete_bytes = 0;
  const auto get_map = [](const ReplicaPointer& replica) { return replica->map; };
  for (const ReplicaPointer& replica : std::ranges::equal_range(view_->replicas, table, {}, get_map)) {
    if (!replica->can_compact() || !is_large_table_replica(*replica)) continue;
    Reclamation reclamation = replica->contents.runs.size() > 1 ? plan_reclamation(*replica) : Reclamation();
    // The loads that the horizon has yet to pass count neither as live nor as obsolete.
    live_bytes += estimate_run_bytes(list_candidates(*replica, compute_horizons(*replica)).view);
    live_bytes -= reclamation.obsolete_bytes;
    obsolete_bytes += reclamation.obsolete_bytes;
    if (reclamation.obsolete_percent >= kLoadObsoletePercent) reclamations.push_back(std::move(reclamation));
  }
  // A merge costs the same whatever it frees, so the replica with the most obsolete versions goes first.
  std::ranges::sort(reclamations, std::greater(), [](const Reclamation& reclamation) {
    const uint64_t step = (reclamation.obsolete_percent + kObsoletePercentStep / 2) / kObsoletePercentStep;
    return std::tuple(reclamation.is_claimed, step, reclamation.shard);
  });
  const double budget_bytes =
      static_cast<double>(live_bytes) * static_cast<double>(settings_.obsolete_version_percent) / 100;
  RunsByShard selected;
  for (Reclamation& reclamation : reclamations) {
    if (static_cast<double>(obsolete_bytes) <= budget_bytes && reclamation.obsolete_percent < kMaximumObsoletePercent) {
      continue;
    }
    obsolete_bytes -= reclamation.obsolete_bytes;
    if (reclamation.is_postponed && reclamation.obsolete_percent < kPostponedObsoletePercent) continue;
    selected.emplace(reclamation.shard, std::move(reclamation.runs));
  }
  return selected;
}

RunPointer MergePolicy::pick_oversized_run(const Replica& replica, const ShardView& candidates) const {
  for (const RunPointer& run : candidates.runs) {
    uint64_t unused_bytes = 0;
    for (const SegmentPointer& segment : run->segments) {
      if (segment->get_summary().size_bytes < settings_.large_merge_bytes) continue;
      unused_bytes += estimate_unused_bytes(*view_, replica, segment);
    }
    if (unused_bytes == 0) continue;
    if (unused_bytes * 100 / estimate_run_bytes(replica.contents) > settings_.obsolete_version_percent) return run;
  }
  return nullptr;
}

std::vector<RunPointer> MergePolicy::pick_bulk_runs(const Replica& replica) {
  if (RunPointer run = pick_deferred_run(replica)) return {std::move(run)};
  RetentionHorizons horizons = compute_horizons(replica);
  const auto [candidates, is_postponed] = list_candidates(replica, horizons);
  // A merge keeps the tombstones that may hide a row of a load that is no candidate.
  for (const RunPointer& run : replica.contents.runs) {
    if (std::ranges::count(candidates.runs, run) > 0) continue;
    horizons.tombstone = std::min(horizons.tombstone, run->load_stamp->precedence);
  }
  CompactionPolicy policy;
  if (is_large_table_replica(replica)) {
    const auto [selected, is_new] = reclamations_.try_emplace(replica.map);
    if (is_new) selected->second = select_reclamations(replica.map);
    if (const auto found = selected->second.find(replica.shard); found != selected->second.end()) return found->second;
    policy.maximum_run_count = compute_table_run_limit(candidates);
    policy.limits_overlap = false;
  } else if (std::ranges::any_of(candidates.runs, is_loaded_run)) {
    policy.maximum_obsolete_percent = is_postponed ? kPostponedObsoletePercent : kLoadObsoletePercent;
  }
  std::vector<RunPointer> runs = select_runs(candidates, pick_compaction(candidates, horizons, policy));
  if (runs.empty()) std::ranges::copy_if(candidates.runs, std::back_inserter(runs), &SortedRun::has_outdated_segment);
  if (!runs.empty()) return runs;
  if (RunPointer run = pick_oversized_run(replica, candidates)) runs.push_back(std::move(run));
  return runs;
}

std::vector<RunPointer> MergePolicy::pick_smaller_runs(const Replica& replica, uint64_t limit_bytes) const {
  RetentionHorizons horizons = compute_horizons(replica);
  ShardView candidates = list_candidates(replica, horizons).view;
  for (const RunPointer& run : candidates.runs) {
    if (estimate_shrunken_bytes({candidates.range, {}, {run}}, horizons)) return {run};
  }
  const auto estimate_bytes = [&](const RunPointer& run) {
    return estimate_run_size(*run, candidates.range).size_bytes;
  };
  while (!candidates.runs.empty() && estimate_run_bytes(candidates) >= limit_bytes)
    candidates.runs.erase(std::ranges::max_element(candidates.runs, {}, estimate_bytes));
  // The merge keeps the tombstones that may hide a row of the other runs.
  horizons.tombstone = Lsn();
  return select_runs(candidates, pick_compaction(candidates, horizons));
}

std::vector<RunPointer> MergePolicy::pick_urgent_runs(const Replica& replica) const {
  constexpr size_t kRunLimit = CompactionPolicy{}.maximum_run_count;
  if (replica.contents.runs.size() <= kRunLimit) return {};
  const std::vector<RunPointer> claimed_runs = claims_.list_claimed_runs(replica.shard);
  ShardView candidates = replica.contents;
  std::erase_if(candidates.runs,
                [&](const RunPointer& run) { return run->is_deferred() || std::ranges::count(claimed_runs, run) > 0; });
  // Deferred runs cannot be merged, and each costs a read as much as any other run.
  if (claimed_runs.empty() && replica.contents.runs.size() - candidates.runs.size() > kRunLimit) {
    if (RunPointer run = pick_deferred_run(replica)) return {std::move(run)};
  }
  const size_t bulk_run_limit = is_large_table_replica(replica) ? compute_table_run_limit(candidates) : kRunLimit;
  const CompactionPolicy policy{.maximum_run_count = bulk_run_limit + kRunLimit,
                                .maximum_obsolete_percent = UINT32_MAX};
  return select_runs(candidates, pick_compaction(candidates, {}, policy));
}

}  // namespace sidedb
