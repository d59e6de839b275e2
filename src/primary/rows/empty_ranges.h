// The key ranges of one map that reads have found to hold only deleted rows, so that later reads skip them. Without
// this, each read of the head of a queue would pass the tombstones of all earlier jobs. See journal/queue-tables.md.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>
#include <span>

#include "common/ids.h"
#include "common/key_range.h"

namespace sidedb {

// A read's finding that keys has no row at snapshot.
struct EmptyRange {
  KeyRange keys;
  Lsn snapshot;
  Lsn deletion_lsn;  // the finding is durable once the log is durable up to here
};

// What a read has to do for a range.
struct RangeSkip {
  // The first part, in the read's direction, that may have rows. None precedes it. nullopt if the range has no row.
  std::optional<KeyRange> unknown_keys;
  Lsn deletion_lsn;  // as in EmptyRange, for the keys before unknown_keys
};

// Not thread-safe. A stored range has no row at any snapshot from its own on, so the owner must call remove_key()
// before a row becomes visible. Forgetting a range is always correct.
//
// A mark is a key that stands for many tombstones around it. Marks tell which ranges are worth a request to a page
// server of their own, also after an inserted key has divided one.
class EmptyRanges {
 public:
  bool is_empty() const { return ranges_.empty(); }
  size_t get_range_count() const { return ranges_.size(); }

  RangeSkip skip_ranges(const KeyRange& range, Direction direction, Lsn snapshot) const;
  // Ignored unless the range contains one of marks, or adjoins or overlaps a stored range.
  void add_range(const EmptyRange& range, std::span<const std::string> marks);
  void remove_key(std::string_view key);

 private:
  struct StoredRange {
    std::string end;     // empty if unbounded
    Lsn first_snapshot;  // the least of the ranges that were merged into it
    Lsn snapshot;
    Lsn deletion_lsn;

    bool ends_after(std::string_view key) const { return end.empty() || end > key; }
  };
  using RangesByBegin = absl::btree_map<std::string, StoredRange>;

  bool has_mark(const KeyRange& keys) const;
  bool touches_stored_range(const KeyRange& keys) const;
  bool adjoins_next_range(RangesByBegin::const_iterator range) const;
  // Merges adjacent ranges from first on, as far as readers near snapshot allow it. Returns the range after the first
  // one that does not adjoin the next.
  RangesByBegin::iterator merge_adjacent_ranges(RangesByBegin::iterator first, Lsn snapshot);
  void limit_memory();

  RangesByBegin ranges_;  // disjoint
  absl::btree_set<std::string> marks_;
  uint64_t extension_count_ = 0;
};

}  // namespace sidedb
