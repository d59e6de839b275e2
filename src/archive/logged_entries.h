// Collects the entries of replayed records, and sorts them into layers. Its memory is their compressed size, and one
// bounded buffer for all tables.
#pragma once

#include "archive/layer_blocks.h"

namespace sidedb {

class LoggedEntries {
 public:
  static constexpr uint64_t kDefaultBufferBytes = uint64_t{8} << 20;

  LoggedEntries() = default;
  explicit LoggedEntries(uint64_t buffer_bytes) : buffer_bytes_(buffer_bytes) {}

  // Among the entries of one key and LSN, the last one counts.
  Status add_entry(MapId table, const LayerEntry& entry);
  bool has_table(MapId table) const { return tables_.contains(table); }
  std::vector<MapId> list_tables() const;
  void erase_table(MapId table) { tables_.erase(table); }
  // Passes the newest entry of each key of table to writer, and erases table. Blocks if writer does.
  Result<LayerSlice> take_slice(const Archive& archive, MapId table, LayerWriter writer);

 private:
  struct BufferedEntry {
    Lsn lsn;
    uint64_t offset = 0;  // of its key in TableEntries::bytes; its row follows
    uint32_t key_bytes = 0;
    uint32_t row_bytes = 0;
    VersionKind kind = VersionKind::kRow;
  };
  struct TableEntries {
    // Moves the buffered entries to a new run.
    Status finish_run();

    std::string bytes;
    std::vector<BufferedEntry> buffered_entries;
    std::vector<LayerSlice> runs;  // in memory, the oldest first
  };

  uint64_t buffer_bytes_ = kDefaultBufferBytes;
  uint64_t buffered_bytes_ = 0;  // since all tables last finished a run
  std::map<MapId, TableEntries> tables_;
};

}  // namespace sidedb
