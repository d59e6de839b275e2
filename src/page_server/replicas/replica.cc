#include "page_server/replicas/replica.h"

#include <algorithm>

namespace sidedb {

void ReplicaMetadata::record_collected_history(Lsn horizon, const LsnSet& gaps) {
  history_horizon = std::max(history_horizon, horizon);
  history_gaps.add_set(gaps);
  history_gaps.remove_range({Lsn(), history_horizon});
}

void ReplicaMetadata::record_peer_history(const RetentionHorizons& collected) {
  record_collected_history(collected.history, collected.gaps);
  // A table keeps its tombstones until a later catalog change.
  if (is_index) merged_lsn = std::max(merged_lsn, collected.get_continuous_begin());
}

RetentionHorizons ReplicaMetadata::make_horizons(Lsn horizon, LsnSet gaps, Lsn load_horizon) const {
  RetentionHorizons horizons{.history = horizon, .gaps = std::move(gaps)};
  // The stamp of a table's tombstone also matters to keep-newer loads and to the write-conflict checks of snapshots.
  horizons.tombstone = is_index ? horizons.get_continuous_begin() : std::min(horizon, load_horizon);
  return horizons;
}

void Replica::freeze_memtable() {
  if (active_memtable && active_memtable->is_empty()) return;
  active_memtable = std::make_shared<Memtable>();
  contents.memtables.insert(contents.memtables.begin(), active_memtable);
}

bool Replica::has_run(const RunPointer& run) const {
  return std::ranges::find(contents.runs, run) != contents.runs.end();
}

SegmentPointer Replica::find_segment(std::string_view file_name) const {
  for (const RunPointer& run : contents.runs) {
    for (const SegmentPointer& segment : run->segments) {
      if (get_file_name(*segment) == file_name) return segment;
    }
  }
  return nullptr;
}

void Replica::add_run(const SortedRun& run) {
  const std::span<const SegmentPointer> segments = run.find_segments(contents.range);
  if (!run.overlaps_range(contents.range)) return;
  contents.runs.insert(contents.runs.begin(), std::make_shared<SortedRun>(SortedRun{
                                                  {segments.begin(), segments.end()}, run.load_stamp, run.kind}));
}

bool Replica::replace_runs(std::span<const RunPointer> inputs, SortedRun output) {
  if (!can_compact() || !std::ranges::all_of(inputs, [&](const RunPointer& run) { return has_run(run); })) return false;
  const auto is_input = [&](const RunPointer& run) { return std::ranges::find(inputs, run) != inputs.end(); };
  for (const RunPointer& run : inputs) merged_lsn = std::max(merged_lsn, run->compute_maximum_visibility());
  std::vector<RunPointer>& runs = contents.runs;
  if (!output.segments.empty()) {
    runs.insert(std::ranges::find_if(runs, is_input), std::make_shared<SortedRun>(std::move(output)));
  }
  std::erase_if(runs, is_input);
  return true;
}

Replica make_replica(ReplicaMetadata metadata, KeyRange range) {
  Replica replica{std::move(metadata), ShardView{std::move(range)}};
  replica.freeze_memtable();
  replica.request_meter = std::make_shared<RequestMeter>();
  replica.replaced_bytes_cache = std::make_shared<std::map<std::vector<uint64_t>, uint64_t>>();
  return replica;
}

Replica make_child_replica(const Replica& parent, const Shard& child) {
  Replica replica = make_replica(parent, child.range);
  replica.shard = child.id;
  replica.is_abandoned = parent.is_abandoned;
  replica.required_checkpoint = parent.required_checkpoint;
  for (const MemtablePointer& memtable : parent.contents.memtables) {
    if (!memtable->is_empty()) replica.contents.memtables.push_back(memtable);
  }
  for (auto run = parent.contents.runs.rbegin(); run != parent.contents.runs.rend(); ++run) replica.add_run(**run);
  if (replica.state == ReplicaState::kDamaged && !replica.find_segment(replica.damaged_file_name)) {
    replica.state = ReplicaState::kComplete;
  }
  return replica;
}

const Replica* ServerView::find_replica(ShardId shard) const {
  const auto found = std::ranges::find(replicas, shard, [](const ReplicaPointer& replica) { return replica->shard; });
  return found == replicas.end() ? nullptr : found->get();
}

const Replica* ServerView::find_replica_of_key(MapId map, std::string_view key) const {
  const auto next = std::ranges::partition_point(replicas, [&](const ReplicaPointer& replica) {
    return replica->map != map ? replica->map < map : replica->contents.range.begin <= key;
  });
  if (next == replicas.begin()) return nullptr;
  const Replica& replica = **std::prev(next);
  return replica.map == map && replica.contents.range.is_before_end(key) ? &replica : nullptr;
}

const Replica* ServerView::find_replica_before(MapId map, std::string_view end) const {
  const auto next = std::ranges::partition_point(replicas, [&](const ReplicaPointer& replica) {
    return replica->map != map ? replica->map < map : end.empty() || replica->contents.range.begin < end;
  });
  if (next == replicas.begin()) return nullptr;
  const Replica& replica = **std::prev(next);
  const std::string& replica_end = replica.contents.range.end;
  return replica.map == map && (replica_end.empty() || (!end.empty() && end <= replica_end)) ? &replica : nullptr;
}

std::span<const ReplicaPointer> ServerView::find_overlapping_replicas(MapId map, const KeyRange& range) const {
  const auto begin = std::ranges::partition_point(replicas, [&](const ReplicaPointer& replica) {
    return replica->map != map ? replica->map < map : !replica->contents.range.is_before_end(range.begin);
  });
  return {begin, std::partition_point(begin, replicas.end(), [&](const ReplicaPointer& replica) {
            return replica->map == map && range.is_before_end(replica->contents.range.begin);
          })};
}

size_t ServerView::count_incomplete_replicas() const {
  return std::ranges::count_if(replicas, [](const ReplicaPointer& replica) {
    return replica->state != ReplicaState::kComplete && !replica->drop_lsn;
  });
}

std::string get_file_name(const SegmentFile& segment) {
  return segment.get_path().substr(segment.get_path().rfind('/') + 1);
}

}  // namespace sidedb
