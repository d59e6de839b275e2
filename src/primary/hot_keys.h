// Warms the cache of a new primary. A standby keeps a copy of the keys that the active primary reads repeatedly, and
// fetches their rows when it takes over. The keys are only hints, and the rows take the path of ordinary misses, so an
// outdated copy cannot change a result. See journal/standby-cache.md.
#pragma once

#include "common/cluster_config.h"
#include "primary/engine_state.h"
#include "protocol/primary_messages.h"

namespace sidedb {

// The answer to request. Thread-safe; it visits a few thousand entries.
HotKeySlice list_hot_keys(RowCache& cache, const ListHotKeys& request);

// Fetches the rows of keys into the cache, the most frequently read first, and stops at the first error. For the loop
// of loop.
Task<> warm_cache(SharedState& shared, LoopState& loop, std::vector<HotKey> keys);

// A standby's copy. Belongs to one event loop and lives as long as its node.
class HotKeyCopy {
 public:
  // Reads the slices of the active primary in turn, until take_keys().
  Task<> follow_primary(const ClusterConfig& cluster, uint64_t limit_bytes);
  std::vector<HotKey> take_keys();
  uint64_t get_key_count() const { return key_count_; }

 private:
  void replace_slice(size_t slice_index, std::vector<HotKey> keys, uint64_t limit_bytes);

  std::vector<std::vector<HotKey>> slices_;
  uint64_t key_count_ = 0;
  bool is_taken_ = false;
};

}  // namespace sidedb
