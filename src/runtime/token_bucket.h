// Divides one resource of a machine among the bulk work of all its processes. A thread takes a ticket for its cost, and
// continues once that many tokens have reached its queue. Nothing is held meanwhile, so a killed or stopped process
// delays no other. See journal/bulk-scheduling.md. Internal to this library.
#pragma once

#include <atomic>

#include "runtime/bulk_messages.h"
#include "runtime/environment.h"

namespace sidedb {

// Each class has two queues. Otherwise a page server's few threads would wait behind the hundreds that they supply.
struct TokenQueue {
  BulkClass bulk_class = BulkClass::kScan;
  bool is_page_server = false;

  size_t get_index() const { return 2 * static_cast<size_t>(bulk_class) + is_page_server; }
};

struct TokenRate {
  double tokens_per_second = 0;         // finite
  int64_t burst_tokens = 0;             // that a queue saves while it has no waiter
  double repair_tokens_per_second = 0;  // that repair gets in any case; at most half of tokens_per_second pays for them
};

// Thread-safe and lock-free. All zeros is a valid state.
class TokenBucket {
 public:
  int64_t take_ticket(TokenQueue queue, int64_t cost, const TokenRate& rate, TimePoint now);
  // Zero once ticket is granted. Otherwise its wait if the rate stays, and no further ticket is taken.
  Duration estimate_wait(TokenQueue queue, int64_t ticket, const TokenRate& rate, TimePoint now);

 private:
  static constexpr size_t kQueueCount = 2 * kBulkClassCount;

  // Totals since the bucket was created.
  struct QueueTotals {
    std::atomic<int64_t> requested_tokens = 0;
    std::atomic<int64_t> granted_tokens = 0;
  };

  // Divides the tokens since the last call by the queues' weights. What a queue does not need goes to the others.
  void refill_queues(const TokenRate& rate, TimePoint now);

  std::atomic<int64_t> refill_nanoseconds_ = 0;  // on the monotonic clock
  std::array<QueueTotals, kQueueCount> queues_;
};

// The buckets of one resource in shared memory. A fixed table needs no cleanup after a cluster is deleted; two clusters
// whose keys collide only share their limits.
struct TokenBucketTable {
  // The table of this user's processes. It is never destroyed.
  static TokenBucketTable& open_table(const std::string& resource_name);
  static TokenBucketTable& open_disk_table(uint64_t device);

  TokenBucket& get_bucket(uint64_t key) { return buckets[key % buckets.size()]; }

  std::array<TokenBucket, 1021> buckets;
};

}  // namespace sidedb
