// Sorts the entries of a partition by key: in memory up to a budget, and by merging spilled runs beyond it.
#pragma once

#include <deque>

#include "bulk_load/spill_file.h"
#include "loader/worker/key_prefix.h"
#include "loader/worker/shuffle_block.h"

namespace sidedb {

// All methods block. Call add_entries() any number of times, then finish(), then read_next() until it returns null.
class PartitionSorter {
 public:
  PartitionSorter(SpillDirectory& directory, uint64_t budget_bytes);

  void reserve_entries(uint64_t entry_count) {
    items_.reserve(std::min(entry_count, budget_bytes_ / sizeof(SortItem)));
  }
  // entries is a decoded shuffle block inside buffer.
  Status add_entries(std::string_view entries, std::shared_ptr<const std::string> buffer);
  Status finish();
  // The entry stays valid until the next call.
  Result<const ShuffleEntry*> read_next();

 private:
  struct SortItem {
    KeyPrefix prefix;
    const char* entry;
  };
  struct Run {
    std::deque<FileExtent> unread_blocks;
    uint64_t maximum_block_bytes = 0;  // uncompressed
    std::string entries;               // of the current block
    ByteReader reader{{}};
    ShuffleEntry entry;
  };

  void skip_common_prefix();
  void sort_items();
  const ShuffleEntry* read_next_item();
  Status spill_run();
  // Appends a run of the entries that read_entry() returns before its first null.
  Status write_run(const auto& read_entry);
  // Starts a merge of the first runs whose blocks fit the budget, and of at least two. Returns their number.
  Result<size_t> start_merge();
  // Moves run to its next entry and, unless it has none, adds it to merge_heap_.
  Status advance_run(Run& run);
  static bool has_greater_key(const Run* left, const Run* right) { return left->entry.key > right->entry.key; }

  SpillDirectory& directory_;
  const uint64_t budget_bytes_;

  std::vector<std::shared_ptr<const std::string>> buffers_;
  std::vector<SortItem> items_;
  uint64_t memory_bytes_ = 0;
  size_t next_item_index_ = 0;
  ShuffleEntry current_entry_;

  std::unique_ptr<SpillFile> spill_file_;
  std::deque<Run> runs_;
  std::vector<Run*> merge_heap_;
  Run* current_run_ = nullptr;
};

}  // namespace sidedb
