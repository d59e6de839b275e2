// Queues work of one kind on its event loop, so that a burst of it does not hold all its memory at the same time.
#pragma once

#include "runtime/future.h"

namespace sidedb {

// Its address identifies the queue.
struct AdmissionLimits {
  uint64_t permits_per_loop = 0;
  // Work that waits for a client or for a lock keeps its permit only this long, so the queue always advances.
  Duration permit_timeout;
};

// A position in the queue of the calling event loop, and then a permit, until it is destroyed.
class AdmissionTicket {
 public:
  // limits has static storage duration.
  explicit AdmissionTicket(const AdmissionLimits& limits);
  AdmissionTicket(const AdmissionTicket&) = delete;
  ~AdmissionTicket() { release_.set_value({}); }

  // Also returns soon after should_stop() has become true.
  Task<> wait_for_permit(auto should_stop) const {
    constexpr Duration kStopCheckInterval = 100ms;
    while (!admission_.is_ready() && !should_stop()) co_await admission_.wait_for(kStopCheckInterval);
  }

 private:
  const Future<> admission_;
  const Future<> release_;
};

}  // namespace sidedb
