#include "archive/restore_point.h"

#include <absl/time/time.h>

#include <ranges>

#include "archive/log_replay.h"
#include "archive/record_clock.h"

namespace sidedb {
namespace {

bool has_target(const TimelineHead& head, const RestoreTarget& target) {
  if (target.lsn) return head.first.lsn <= target.lsn && target.lsn <= head.last.lsn;
  return !target.unix_microseconds || (head.first.unix_microseconds <= *target.unix_microseconds &&
                                       *target.unix_microseconds <= head.last.unix_microseconds);
}

}  // namespace

std::string format_archive_time(int64_t unix_microseconds) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", absl::FromUnixMicros(unix_microseconds), absl::UTCTimeZone());
}

Result<std::pair<Timeline, Lsn>> find_timeline(const Archive& archive, const RestoreTarget& target) {
  SIDEDB_ASSIGN(const std::vector<TimelineId> timelines, archive.list_timelines());
  std::string intervals;
  Lsn last_shared_lsn = Lsn::get_maximum();  // with the timelines after id
  for (const TimelineId id : timelines | std::views::reverse) {
    if (target.timeline && id != target.timeline) continue;
    const Timeline timeline{archive, id};
    SIDEDB_ASSIGN(const TimelineHead head, timeline.read_head());
    const Lsn limit =
        std::exchange(last_shared_lsn, std::min(last_shared_lsn, head.last_shared_lsn.value_or(last_shared_lsn)));
    if (!head.is_restorable()) continue;
    if (has_target(head, target)) {
      if (target.unix_microseconds) SIDEDB_TRY(check_time_is_unambiguous(timeline, head, *target.unix_microseconds));
      const Lsn lsn = target.lsn ? target.lsn : head.last.lsn;
      if (target.unix_microseconds || lsn <= limit) return std::pair(timeline, lsn);
      Error error =
          make_error(ErrorCode::kSnapshotTooOld,
                     "only timeline {} has LSN {}, and the cluster has lost commits of that timeline", id, lsn);
      error.hint = fmt::format(
          "Wait until `sidedb backup status` shows the position, or pass --timeline {} for the history "
          "before the loss.",
          id);
      return error;
    }
    intervals += fmt::format("{}LSN {} ({}) to LSN {} ({})", intervals.empty() ? "" : ", and ", head.first.lsn,
                             format_archive_time(head.first.unix_microseconds), head.last.lsn,
                             format_archive_time(head.last.unix_microseconds));
  }
  if (intervals.empty()) {
    return make_error(ErrorCode::kUndefinedObject, "{} has no restorable backup{}", archive.get_url(),
                      target.timeline ? fmt::format(" with timeline {}", target.timeline) : "");
  }
  return make_error(ErrorCode::kSnapshotTooOld, "{} does not have {}; it has {}", archive.get_url(),
                    target.lsn ? fmt::format("LSN {}", target.lsn) : format_archive_time(*target.unix_microseconds),
                    intervals);
}

Result<RestorePoint> read_restore_point(const Timeline& timeline, Lsn lsn, const RestoreTarget& target) {
  const ArchivePosition limit{lsn, target.unix_microseconds.value_or(kUnlimitedTime)};
  SIDEDB_ASSIGN(std::vector<CheckpointName> checkpoints, timeline.list_checkpoints());
  std::erase_if(checkpoints, [&](const CheckpointName& name) {
    return name.position.lsn > limit.lsn || name.position.unix_microseconds > limit.unix_microseconds;
  });
  if (checkpoints.empty()) {
    return timeline.archive.make_damage_error(timeline.format_directory("checkpoints"),
                                              fmt::format("has no checkpoint for LSN {}", lsn));
  }
  SIDEDB_ASSIGN(const std::vector<ChunkName> chunks, timeline.list_chunks());
  SIDEDB_ASSIGN(ArchiveState state,
                timeline.archive.read_value<ArchiveState>(timeline.format_name(checkpoints.back())));
  LogReplay replay{timeline, chunks, std::move(state)};
  SIDEDB_TRY(replay.advance_to(limit));
  RestorePoint point{timeline, std::move(replay.state)};
  for (const MapId table : replay.entries.list_tables()) {
    SIDEDB_ASSIGN(point.logged_slices[table], replay.entries.take_slice(timeline.archive, table, {}));
  }
  return point;
}

Result<std::vector<LayerSlice>> RestorePoint::list_slices(MapId table) const {
  std::vector<LayerSlice> slices;
  if (state.layers.contains(table)) {
    for (const LayerReference& layer : state.layers.at(table)) {
      SIDEDB_ASSIGN(slices.emplace_back(), read_layer_index(timeline, layer.id));
    }
  }
  if (logged_slices.contains(table)) slices.push_back(logged_slices.at(table));
  std::erase_if(slices, [](const LayerSlice& slice) { return slice.blocks.empty(); });
  for (LayerSlice& slice : slices) slice.minimum_lsn = state.get_full_layer_lsn(table);
  return slices;
}

}  // namespace sidedb
