// One pass over the row cache that checks its keys against the key filters of a sealed load. Page servers keep those in
// memory, so it reads no disk.
#pragma once

#include <deque>

#include "primary/engine_state.h"

namespace sidedb {

// Belongs to the maintenance loop. Requests overlap each other and the traversal, so a pass takes about as long as its
// computation, whatever the page servers' latency.
class KeyFilterProbe {
 public:
  // These run under the mutex of the entry's cache shard, and only for entries of the load's tables.
  struct Callbacks {
    std::function<bool(CacheEntry&)> needs_probe;
    // The entry may have changed, or been evicted and created again, since needs_probe().
    std::function<void(CacheEntry&, bool may_be_in_load)> store_result;
  };

  KeyFilterProbe(SharedState& shared, PageClient& page_client, const OpenLoad& load, Callbacks callbacks)
      : cache_(shared.cache),
        catalog_(shared.sequencer.get_catalog().catalog),
        page_client_(page_client),
        load_(load),
        callbacks_(std::move(callbacks)) {}

  // Returns false after a failed request, or at deadline. Call it once.
  Task<bool> run(TimePoint deadline);

 private:
  struct PendingProbe {
    ProbeLoad request;
    Future<Result<ProbeLoad::Response>> response;
  };

  void collect_keys(size_t cache_shard);
  void send_request(ProbeLoad request);
  void send_unsent_requests();
  // Stores the responses that have arrived, and waits until at most maximum_count requests are pending.
  Task<bool> receive_responses(size_t maximum_count, TimePoint deadline);
  void store_response(ProbeLoad request, const ProbeLoad::Response& response);

  RowCache& cache_;
  const CatalogPointer catalog_;
  PageClient& page_client_;
  const OpenLoad& load_;
  const Callbacks callbacks_;
  std::vector<RowKey> keys_;  // a buffer
  std::map<ShardId, ProbeLoad> unsent_requests_;
  size_t unsent_key_count_ = 0;
  std::deque<PendingProbe> pending_probes_;
};

}  // namespace sidedb
