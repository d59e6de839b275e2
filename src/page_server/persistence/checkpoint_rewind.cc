#include "page_server/persistence/checkpoint_rewind.h"

#include <ranges>

#include "page_server/replicas/replica_placement.h"
#include "page_server/replicas/retired_replicas.h"
#include "storage/shard/version_cursor.h"

namespace sidedb {
namespace {

// The runs of replica reflect no change after the result. A merge leaves no trace of a tombstone that it drops.
Lsn compute_last_change_lsn(const Catalog& catalog, const Replica& replica) {
  const ShardMap* map = catalog.find_map(replica.map);
  Lsn lsn = std::max({replica.merged_lsn, catalog.tombstone_horizon, map ? map->last_publish_lsn : replica.drop_lsn});
  for (const RunPointer& run : replica.contents.runs) lsn = std::max(lsn, run->compute_maximum_visibility());
  return lsn;
}

void rewind_history(Lsn& horizon, LsnSet& gaps, Lsn lsn) {
  horizon = std::min(horizon, lsn);
  gaps.remove_range({lsn, Lsn::get_maximum()});
}

Status copy_visible_versions(const ShardView& input, Lsn lsn, SegmentBuilder& output) {
  SIDEDB_ASSIGN(
      const auto cursor,
      VersionCursor::open_cursor(input, {.access = PageAccess::kStreamed, .maximum_lsn = lsn, .splits_keys = true}));
  std::optional<VersionStamp> previous_stamp;
  while (cursor->has_next_key()) {
    SIDEDB_TRY(cursor->read_next_key());
    for (const VersionReference& reference : cursor->get_versions()) {
      const VersionStamp stamp = reference.header.stamp;
      if (stamp.visibility > lsn || std::exchange(previous_stamp, stamp) == stamp) continue;
      SIDEDB_ASSIGN(const RowVersion version, reference.read_version());
      SIDEDB_TRY(output.append_row(cursor->get_key(), version.kind, stamp, version.row));
    }
    if (!cursor->has_older_versions()) previous_stamp.reset();
  }
  return output.finish();
}

// Adds the versions of source that are visible at lsn to target, whose range overlaps that of source.
Status add_visible_versions(DataDirectory& directory, const Replica& source, Lsn lsn, Replica& target) {
  const KeyRange range = intersect_ranges(source.contents.range, target.contents.range);
  const auto add_copy = [&](std::vector<RunPointer> runs) -> Status {
    const ShardView input{range, {}, std::move(runs)};
    const auto append_versions = [&](SegmentBuilder& output) { return copy_visible_versions(input, lsn, output); };
    SIDEDB_ASSIGN(const SortedRun copy, directory.write_segments(append_versions));
    target.add_run(copy);
    return Ok{};
  };
  // The segments of a split's child also have rows of its siblings, which those may have deleted since.
  if (range != target.contents.range) return add_copy(source.contents.runs);
  for (const RunPointer& run : std::views::reverse(source.contents.runs)) {
    if (run->compute_maximum_visibility() <= lsn) {
      target.add_run(*run);
    } else if (!run->load_stamp) {
      SIDEDB_TRY(add_copy({run}));
    }
  }
  return Ok{};
}

// Fills replica, which is empty and incomplete, from the replicas of view that cover its range.
Status restore_replica(DataDirectory& directory, const ServerView& view, const DiscardLostCommits& request,
                       Replica& replica) {
  const Lsn lsn = request.position.lsn;
  replica.state = ReplicaState::kComplete;
  std::vector<ReplicaPointer> sources;
  for (const MapId map : {replica.map, get_retired_map(replica.map)}) {
    std::ranges::copy(view.find_overlapping_replicas(map, replica.contents.range), std::back_inserter(sources));
  }
  for (const ReplicaPointer& source : sources) {
    SIDEDB_TRY(add_visible_versions(directory, *source, lsn, replica));
    replica.start_lsn = std::min(replica.start_lsn, source->start_lsn);
    replica.flushed_lsn = std::min(replica.flushed_lsn, std::max(source->flushed_lsn, request.log_start_lsn));
    replica.merged_lsn = std::max(replica.merged_lsn, std::min(source->merged_lsn, lsn));
    replica.deleted_row_count += source->deleted_row_count;
    replica.record_collected_history(source->history_horizon, source->history_gaps);
    if (source->state != ReplicaState::kComplete && replica.find_segment(source->damaged_file_name)) {
      replica.state = ReplicaState::kDamaged;
      replica.damaged_file_name = source->damaged_file_name;
    }
  }
  // An inexact replica may lack rows of earlier positions, whose catalogs the server can still get from a peer.
  if (request.is_inexact) replica.record_collected_history(lsn, {});
  rewind_history(replica.history_horizon, replica.history_gaps, lsn);
  return Ok{};
}

}  // namespace

std::vector<ReplicaSummary> summarize_replicas(const ServerView& view) {
  std::vector<ReplicaSummary> summaries;
  for (const ReplicaPointer& replica : view.replicas) {
    LsnSet collected_positions = replica->get_collected_history().get_collected_positions();
    collected_positions.remove_range({compute_last_change_lsn(*view.catalog, *replica), Lsn::get_maximum()});
    ReplicaSummary summary{
        get_original_map(replica->map), replica->contents.range,        replica->state != ReplicaState::kIncomplete,
        replica->flushed_lsn,           std::move(collected_positions), replica->first_missing_publish_lsn};
    if (is_retired_map(replica->map) && std::exchange(summary.is_complete, false))
      summary.first_missing_lsn = replica->drop_lsn;
    summaries.push_back(std::move(summary));
  }
  std::ranges::sort(summaries, {},
                    [](const ReplicaSummary& summary) { return std::tie(summary.map, summary.range.begin); });
  return summaries;
}

Result<ServerCheckpoint> rewind_checkpoint(DataDirectory& directory, const ServerView& view,
                                           ServerCheckpoint checkpoint, const DiscardLostCommits& request) {
  const Lsn lsn = request.position.lsn;
  checkpoint.catalog_position = lsn;
  const StoredCatalogHistory history = std::exchange(checkpoint.catalog_history, {lsn, request.catalog});
  // Inexact replicas may also lack rows of the earlier positions, which therefore stay unreadable.
  for (CatalogHistoryFile file : history.files) {
    file.positions.end = std::min(file.positions.end, lsn);
    if (!file.positions.is_empty() && !request.is_inexact) checkpoint.catalog_history.files.push_back(file);
  }
  rewind_history(checkpoint.history_horizon, checkpoint.history_gaps, lsn);

  const std::set<ShardId> kept_shards(request.kept_shards.begin(), request.kept_shards.end());
  checkpoint.replicas.clear();
  for (Replica& replica : make_incomplete_replicas(checkpoint.server, *request.catalog, lsn)) {
    if (kept_shards.contains(replica.shard)) SIDEDB_TRY(restore_replica(directory, view, request, replica));
    checkpoint.replicas.push_back({replica, replica.contents.range, make_stored_runs(replica)});
  }
  return checkpoint;
}

}  // namespace sidedb
