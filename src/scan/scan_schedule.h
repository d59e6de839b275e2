// Decides in which order one scan reads its shards, and from which replicas. See journal/shared-scans.md.
#pragma once

#include <deque>
#include <map>

#include "catalog/shard_map.h"
#include "runtime/environment.h"
#include "storage/scan_batch.h"

namespace sidedb {

// A part of one shard that is still to be read.
struct UnreadRange {
  KeyRange range;
  uint32_t replica_index = 0;  // in Shard::replicas
  uint32_t shard_index = 0;    // among the shards of the scan
};

// The part of a scan that one page server serves.
struct ServerScan {
  // Removes the keys of a batch, which are a part of one range; an empty resume_key is that range's end. The cycle
  // continues after them. kProtocolViolation if they are not unread.
  Status remove_keys(const std::string& begin_key, const std::string& resume_key);

  std::deque<UnreadRange> ranges;  // in cyclic key order, from the end of the previous batch
  DictionaryMap dictionaries;      // of the previous batch
  NodeName name;
  uint64_t batch_count = 0;
  Duration fetch_duration{};  // of all its batches

  Duration get_mean_latency() const { return fetch_duration / std::max<int64_t>(batch_count, 1); }
};

// All scans of a table read a shard from the same replica, take one batch from each page server in turn, and cycle
// through a server's shards in key order. So they load the servers evenly and share their caches. A server that has
// finished its part takes unread shards from much slower ones. Not thread-safe.
class ScanSchedule {
 public:
  // first_server is any number; it selects the server of the first batch.
  ScanSchedule(const ShardMap& shards, const std::vector<KeyRange>& ranges, uint64_t first_server);

  // Takes the next server for one batch. Returns nullopt if every unfinished server is taken.
  std::optional<ServerScan> take_server();
  void return_server(ServerScan server);
  size_t get_unfinished_server_count() const { return idle_servers_.size() + taken_server_count_; }

 private:
  void reassign_ranges(ServerScan& server);

  std::vector<std::vector<NodeName>> replicas_by_shard_;
  std::map<NodeName, Duration> finished_servers_;  // with their mean latencies
  std::deque<ServerScan> idle_servers_;
  size_t taken_server_count_ = 0;
};

}  // namespace sidedb
