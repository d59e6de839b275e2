// Advances the state of a checkpoint through the archived log. Every call blocks.
#pragma once

#include "archive/logged_entries.h"

namespace sidedb {

struct LogReplay {
  const Timeline& timeline;
  std::span<const ChunkName> chunks;
  ArchiveState state;
  bool collects_entries = true;
  LoggedEntries entries;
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
