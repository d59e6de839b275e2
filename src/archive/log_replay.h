// Advances the state of a checkpoint through the archived log. Every call blocks.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "archive/layer_blocks.h"

namespace sidedb {

// The newest entry of each key that the replayed records have written to one table.
class LoggedEntries {
 public:
  void add_entry(const LayerEntry& entry);
  Result<LayerSlice> write_slice(LayerWriter writer) const;

 private:
  struct Version {
    Lsn lsn;
    VersionKind kind = VersionKind::kRow;
    std::string row;
  };

  absl::flat_hash_map<std::string, Version> versions_;
};

struct LogReplay {
  const Timeline& timeline;
  std::span<const ChunkName> chunks;
  ArchiveState state;
  bool collects_entries = true;
  std::map<MapId, LoggedEntries> entries;
  // Optional. Called after each record with catalog changes. Its error ends the replay.
  std::function<Status()> check_state;

  // Applies the records up to target.lsn. It stops before the first one that is later than target's time.
  Status advance_to(ArchivePosition target);

 private:
  Result<LogChunk> read_next_chunk() const;
  Status apply_record(const ArchivedRecord& record);
  Status apply_catalog_changes(const ArchivedRecord& record);
};

constexpr int64_t kUnlimitedTime = std::numeric_limits<int64_t>::max();

}  // namespace sidedb
