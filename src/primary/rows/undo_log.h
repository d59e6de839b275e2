// The values that a transaction's writes have replaced in its write set since its oldest savepoint.
#pragma once

#include "primary/rows/write_set.h"

namespace sidedb {

// Belongs to the session's event loop.
class UndoLog {
 public:
  // Call it before key is written to writes.
  void record_write(WriteSet& writes, MapId map, std::string_view key);
  // Undoes the writes after the first entry_count.
  void undo_writes(WriteSet& writes, size_t entry_count);

  size_t get_entry_count() const { return entries_.size(); }
  uint64_t get_memory_bytes() const { return memory_bytes_; }

 private:
  struct Entry {
    MapId map;
    std::string key;
    std::optional<RowPointer> previous_write;

    uint64_t get_memory_bytes() const {
      return sizeof(Entry) + key.size() + (previous_write ? previous_write->get_memory_bytes() : 0);
    }
  };

  std::vector<Entry> entries_;
  uint64_t memory_bytes_ = 0;
};

}  // namespace sidedb
