#include "archive/checkpoints.h"

#include <set>

#include "archive/log_replay.h"

namespace sidedb {
namespace {

// A checkpoint merges the layers below this size, so that many small loads do not leave many layers.
constexpr uint64_t kSmallLayerBytes = uint64_t{4} << 20;
constexpr uint64_t kMaximumMergedBytes = uint64_t{64} << 20;
constexpr size_t kMaximumLayerCount = 128;

Status merge_small_layers(LogReplay& replay, MapId table, uint64_t& merged_bytes) {
  std::vector<LayerReference>& layers = replay.state.layers.at(table);
  const auto is_small = [](const LayerReference& layer) {
    return layer.id.kind != LayerKind::kFull && *layer.entry_bytes < kSmallLayerBytes;
  };
  if (std::ranges::count_if(layers, is_small) + (replay.entries.has_table(table) ? 1 : 0) < 2) return Ok{};
  for (const LayerReference& layer : std::exchange(layers, {})) {
    if (!is_small(layer) || merged_bytes >= kMaximumMergedBytes) {
      layers.push_back(layer);
      continue;
    }
    merged_bytes += *layer.entry_bytes;
    SIDEDB_ASSIGN(const LayerSlice slice, read_layer_index(replay.timeline, layer.id));
    SIDEDB_TRY(merge_slices(replay.timeline.archive, {&slice, 1}, {},
                            [&](const LayerEntry& entry) { return replay.entries.add_entry(table, entry); }));
  }
  return Ok{};
}

bool is_fragmented(std::span<const LayerReference> layers) {
  uint64_t full_bytes = 0;
  uint64_t other_bytes = 0;
  for (const LayerReference& layer : layers)
    (layer.id.kind == LayerKind::kFull ? full_bytes : other_bytes) += *layer.entry_bytes;
  return layers.size() > kMaximumLayerCount || (layers.size() > 1 && other_bytes > full_bytes);
}

// True if a successor of state can adopt layer.
bool is_future_full_layer(const ArchiveState& state, const LayerId& layer) {
  return layer.kind == LayerKind::kFull && state.catalog->tables.contains(layer.map) &&
         layer.lsn > state.get_full_layer_lsn(layer.map);
}

Status delete_directory(const Timeline& timeline, std::string_view kind) {
  ObjectStore& store = timeline.archive.get_store();
  SIDEDB_ASSIGN(const std::vector<ObjectInfo> objects, store.list_objects(timeline.format_directory(kind)));
  for (const ObjectInfo& object : objects) SIDEDB_TRY(store.delete_object(object.name));
  return Ok{};
}

// It precedes the deletions, so that an interrupted one does not look like damage. A full store needs them first.
Status write_head_before_expiry(const Timeline& timeline, const TimelineHead& head) {
  const Status status = timeline.write_head(head);
  return status.has_error(ErrorCode::kDiskFull) ? Ok{} : status;
}

Status delete_timeline(const Timeline& timeline, const TimelineHead& head) {
  SIDEDB_TRY(write_head_before_expiry(timeline, {.epoch = head.epoch, .claim_id = head.claim_id}));
  for (const char* kind : {"checkpoints", "log", "layers"}) SIDEDB_TRY(delete_directory(timeline, kind));
  return timeline.delete_heads_before(Lsn::get_maximum());
}

Status shorten_timeline(const Timeline& timeline, TimelineHead head, int64_t unix_microseconds) {
  SIDEDB_ASSIGN(std::vector<CheckpointName> checkpoints, timeline.list_checkpoints());
  std::erase_if(checkpoints, [&](const CheckpointName& name) { return name.position.lsn > head.last.lsn; });
  const ArchivePosition first = find_first_retained_position(checkpoints, head.first, unix_microseconds);
  if (std::exchange(head.first, first) == first) return Ok{};
  SIDEDB_TRY(write_head_before_expiry(timeline, head));
  SIDEDB_TRY(delete_objects_before(timeline, first.lsn));
  return timeline.write_head(head);  // the store may have been full before
}

}  // namespace

Result<CheckpointResult> write_checkpoint(const Timeline& timeline, const CheckpointName& previous, Lsn lsn,
                                          std::span<const LayerId> full_layers, int64_t maximum_time) {
  const Archive& archive = timeline.archive;
  SIDEDB_ASSIGN(const std::vector<ChunkName> chunks, timeline.list_chunks());
  SIDEDB_ASSIGN(ArchiveState previous_state, archive.read_value<ArchiveState>(timeline.format_name(previous)));
  LogReplay replay{timeline, chunks, std::move(previous_state)};
  SIDEDB_TRY(replay.advance_to({lsn, kUnlimitedTime}));
  // Otherwise the time of a primary whose clock was ahead would pass to all later checkpoints, and none would expire.
  replay.state.position.unix_microseconds = std::min(replay.state.position.unix_microseconds, maximum_time);
  for (const LayerId& full : full_layers) {
    if (!is_future_full_layer(replay.state, full)) continue;
    std::vector<LayerReference>& layers = replay.state.layers[full.map];
    std::erase_if(layers, [&](const LayerReference& layer) { return layer.id.lsn <= full.lsn; });
    layers.insert(layers.begin(), {full});
  }
  uint64_t merged_bytes = 0;
  for (auto& [table, layers] : replay.state.layers) {
    for (LayerReference& layer : layers) {
      if (layer.entry_bytes) continue;
      SIDEDB_ASSIGN(const LayerSlice slice, read_layer_index(timeline, layer.id));
      layer.entry_bytes = sum_entry_bytes(slice.blocks);
    }
    SIDEDB_TRY(merge_small_layers(replay, table, merged_bytes));
  }
  for (const MapId table : replay.entries.list_tables()) {
    const LayerId layer{lsn, table, LayerKind::kLog, get_environment().draw_random()};
    SIDEDB_ASSIGN(const LayerSlice slice,
                  replay.entries.take_slice(archive, table, {archive, timeline.format_layer_directory(layer)}));
    SIDEDB_TRY(archive.write_value(timeline.format_index_name(layer), LayerIndex{slice.blocks}));
    replay.state.layers[table].push_back({layer, sum_entry_bytes(slice.blocks)});
  }
  CheckpointResult result{{replay.state.position, previous.position.lsn}};
  for (const auto& [table, layers] : replay.state.layers) {
    if (is_fragmented(layers)) result.fragmented_tables.push_back(table);
  }
  SIDEDB_TRY(archive.create_value(timeline.format_name(result.name), replay.state));
  return result;
}

Status delete_objects_before(const Timeline& timeline, Lsn first_lsn) {
  ObjectStore& store = timeline.archive.get_store();
  SIDEDB_ASSIGN(const std::vector<CheckpointName> checkpoints, timeline.list_checkpoints());
  if (std::ranges::none_of(checkpoints, [&](const auto& name) { return name.position.lsn == first_lsn; })) {
    return timeline.archive.make_damage_error(timeline.format_directory("checkpoints"),
                                              fmt::format("lacks the checkpoint at LSN {}", first_lsn));
  }
  SIDEDB_ASSIGN(const auto layer_objects, timeline.list_layer_objects());
  // A later checkpoint has an old layer from its predecessor, or adopts it. Two archivers can leave two successors.
  std::set<LayerId> needed_layers;
  for (const CheckpointName& name : checkpoints) {
    if (name.position.lsn < first_lsn) {
      SIDEDB_TRY(store.delete_object(timeline.format_name(name)));
    } else if (name.previous_lsn < first_lsn) {
      SIDEDB_ASSIGN(const ArchiveState state, timeline.archive.read_value<ArchiveState>(timeline.format_name(name)));
      for (const auto& [table, layers] : state.layers) {
        for (const LayerReference& layer : layers) needed_layers.insert(layer.id);
      }
      for (const auto& [layer, names] : layer_objects) {
        if (is_future_full_layer(state, layer)) needed_layers.insert(layer);
      }
    }
  }
  SIDEDB_ASSIGN(const std::vector<ChunkName> chunks, timeline.list_all_chunks());
  for (const ChunkName& chunk : chunks) {
    if (chunk.end_lsn <= first_lsn) SIDEDB_TRY(store.delete_object(timeline.format_name(chunk)));
  }
  for (const auto& [layer, names] : layer_objects) {
    if (layer.lsn > first_lsn || needed_layers.contains(layer)) continue;
    for (const std::string& name : names) SIDEDB_TRY(store.delete_object(name));
  }
  return Ok{};
}

ArchivePosition find_first_retained_position(std::span<const CheckpointName> checkpoints, ArchivePosition first,
                                             int64_t unix_microseconds) {
  for (const auto& [position, previous_lsn] : checkpoints) {
    if (position.unix_microseconds <= unix_microseconds && position.lsn > first.lsn) first = position;
  }
  return first;
}

Status expire_earlier_timelines(const Timeline& current, bool is_current_restorable, int64_t unix_microseconds) {
  SIDEDB_ASSIGN(const std::vector<TimelineId> timelines, current.archive.list_timelines());
  for (const TimelineId id : timelines) {
    if (id >= current.id) break;
    const Timeline timeline{current.archive, id};
    const Result<TimelineHead> head = timeline.read_head();
    if (head.has_error(ErrorCode::kDataCorrupted)) continue;  // its age is unknown
    SIDEDB_TRY(head);
    if (!head->is_restorable() || (is_current_restorable && head->last.unix_microseconds < unix_microseconds)) {
      SIDEDB_TRY(delete_timeline(timeline, *head));
    } else if (const Status status = shorten_timeline(timeline, *head, unix_microseconds);
               !status.has_error(ErrorCode::kDataCorrupted)) {  // a damaged timeline expires as a whole
      SIDEDB_TRY(status);
    }
  }
  return Ok{};
}

}  // namespace sidedb
