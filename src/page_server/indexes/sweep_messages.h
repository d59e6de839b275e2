// The RPCs by which page servers sweep an index together, with one scan of its table. See journal/index-sweep.md.
//
// The server that finds a sweep due coordinates it. In each round, every server names the index ranges that it sweeps,
// one replica of each table shard sends those servers the keys that its rows imply, and each then writes tombstones for
// its other entries. A round is abandoned after any failure of its scan, since a lost key would lose its entry.
#pragma once

#include "catalog/schema.h"
#include "common/bytes.h"
#include "common/key_range.h"
#include "common/result.h"

namespace sidedb {

// The keys whose hash is index modulo count. Partitions bound the memory of a sweep, and each takes a round.
struct KeyPartition {
  uint64_t index = 0;
  uint64_t count = 1;

  bool contains(std::string_view key) const { return count <= 1 || compute_checksum(key, count) % count == index; }
};

// Which of a server's replicas a sweep covers, among those that were not swept since the last load.
enum class SweepScope : uint8_t {
  kDeletedRows,  // those with the entries of many deleted rows
  kOwnShards,    // those that no peer sweeps for it
  kAllShards,
};

// The keys that one server needs in one round.
struct SweepTarget {
  NodeName server;
  std::vector<KeyRange> ranges;  // empty if it has nothing left to sweep
  KeyPartition partition;
};

// ---- On the RPC address. Each but the first is kUndefinedObject unless the server takes part in that sweep. ----

// Makes the server take part in the sweep for the next seconds, or ends that. kObjectInUse during another sweep.
struct JoinSweep {
  static constexpr std::string_view kMethod = "page_server.join_sweep";
  using Response = Ok;
  uint64_t sweep_id = 0;
  bool has_ended = false;
};

struct BeginSweepRound {
  static constexpr std::string_view kMethod = "page_server.begin_sweep_round";
  using Response = SweepTarget;
  uint64_t sweep_id = 0;
  uint64_t round = 0;  // counts from zero
  MapId index;
  SweepScope scope = SweepScope::kOwnShards;
  Lsn lsn;
};

// States that the server has received all its keys. Returns false while it is still writing tombstones.
struct FinishSweepRound {
  static constexpr std::string_view kMethod = "page_server.finish_sweep_round";
  using Response = bool;
  uint64_t sweep_id = 0;
};

// ---- On the bulk address ----

// Scans the start of range and sends the index keys of its rows to targets. Returns the key at which to continue, or
// an empty one.
struct SendCurrentKeys {
  static constexpr std::string_view kMethod = "page_server.send_current_keys";
  using Response = std::string;
  uint64_t sweep_id = 0;
  MapId index;
  Lsn lsn;
  KeyRange range;              // of the table
  uint32_t replica_index = 0;  // as in ScanRange
  std::vector<SweepTarget> targets;
};

struct AddCurrentKeys {
  static constexpr std::string_view kMethod = "page_server.add_current_keys";
  static constexpr bool kIsCompressible = true;
  using Response = Ok;
  uint64_t sweep_id = 0;
  std::string keys;  // each with its length
};

}  // namespace sidedb
