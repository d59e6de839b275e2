#include "primary/rows/undo_log.h"

namespace sidedb {

void UndoLog::record_write(WriteSet& writes, MapId map, std::string_view key) {
  Entry& entry = entries_.emplace_back(map, std::string(key));
  if (const RecentVersion* previous = writes.find_write(map, key)) entry.previous_write = previous->row;
  memory_bytes_ += entry.get_memory_bytes();
}

void UndoLog::undo_writes(WriteSet& writes, size_t entry_count) {
  for (; entries_.size() > entry_count; entries_.pop_back()) {
    Entry& entry = entries_.back();
    memory_bytes_ -= entry.get_memory_bytes();
    writes.restore_write(entry.map, entry.key, std::move(entry.previous_write));
  }
}

}  // namespace sidedb
