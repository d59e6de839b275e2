// Decides in which order one scan reads its shards, and from which replicas. See journal/shared-scans.md.
#pragma once

#include <deque>

#include "catalog/shard_map.h"
#include "storage/scan_batch.h"

namespace sidedb {

// A part of one shard that is still to be read.
struct ScheduledRange {
  KeyRange range;
  uint32_t replica_index = 0;  // in Shard::replicas
  size_t server_index = 0;
  bool is_first = false;       // of this scan on its server
  DictionaryMap dictionaries;  // of the server's previous batch
};

// All scans of a table read a shard from the same replica, take one batch from each page server in turn, and cycle
// through a server's shards in key order. So they load the servers evenly, and scans that are at one position stay
// together and share disk reads. Not thread-safe.
class ScanSchedule {
 public:
  // first_server is any number; it selects the server of the first batch.
  ScanSchedule(const ShardMap& shards, const KeyRange& range, uint64_t first_server);

  // Returns nullopt if every unfinished range is taken.
  std::optional<ScheduledRange> take_range();
  // Takes back a range after one batch, which ended at resume_key (empty: at the end of the range). If shared_key is
  // in an unread range of the same server, that server's cycle continues there.
  void return_range(ScheduledRange scheduled, std::string resume_key, std::string_view shared_key);
  bool is_finished() const { return unfinished_range_count_ == 0; }
  size_t get_unfinished_range_count() const { return unfinished_range_count_; }

 private:
  struct Server {
    std::deque<ScheduledRange> ranges;
    DictionaryMap dictionaries;
    bool is_started = false;
  };

  void rotate_ranges(std::deque<ScheduledRange>& ranges, std::string_view first_key);

  std::vector<Server> servers_;
  size_t next_server_;
  size_t unfinished_range_count_ = 0;
};

}  // namespace sidedb
