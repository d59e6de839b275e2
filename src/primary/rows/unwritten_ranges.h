// A few key ranges of one map, in which no row has been written since a known position. A read that passes millions of
// tombstones outlasts the recent versions, which then cannot show that. See journal/bug-queue-head-repeats-pass.md.
#pragma once

#include <optional>
#include <vector>

#include "common/ids.h"
#include "common/key_range.h"

namespace sidedb {

// Not thread-safe. The owner must call remove_key() before a row becomes visible. Forgetting a range is always correct.
class UnwrittenRanges {
 public:
  bool is_empty() const { return ranges_.empty(); }
  // Whether a range has the last keys that a read of keys in direction reaches.
  bool covers_last_keys(const KeyRange& keys, Direction direction) const;

  // No row of keys has been written after lsn. A read is at current_key.
  void add_range(KeyRange keys, Lsn lsn, std::string current_key);
  // A part of keys in which no row has been written after snapshot. A read is now in that part.
  std::optional<KeyRange> find_unwritten_keys(const KeyRange& keys, Lsn snapshot);
  void remove_key(std::string_view key);

 private:
  struct StoredRange {
    KeyRange keys;
    Lsn lsn;
    std::string current_key;  // a removed key leaves the side that has this one
  };

  std::vector<StoredRange> ranges_;  // the newest is last
};

}  // namespace sidedb
