#include "primary/durability_queue.h"

namespace sidedb {
namespace {

constexpr auto kProgressTimeout = 30s;
constexpr Duration kLeasePollInterval = 10ms;

}  // namespace

Task<Status> DurabilityQueue::wait_until_durable(Lsn lsn, Lsn round) {
  if (round) round = log_.request_confirmation(round, lsn);
  Waiter commit{commits_, lsn};
  bool is_confirmed = co_await commit;
  if (is_confirmed && round) {
    Waiter confirmation{confirmations_, round};
    is_confirmed = co_await confirmation;
  }
  if (is_confirmed) co_return Ok{};
  co_return make_error(ErrorCode::kOutcomeUnknown, "no majority of log nodes confirmed LSN {} within {} s", lsn,
                       kProgressTimeout.count());
}

bool DurabilityQueue::Waiter::await_ready() {
  is_reached = list.watermark.get_lsn() >= lsn && list.log.has_lease();
  return is_reached;
}

void DurabilityQueue::Waiter::await_suspend(std::coroutine_handle<> suspended) {
  handle = suspended;
  list.waiters.push_back(this);
  if (std::exchange(list.is_watching, true)) return;
  spawn_on(get_current_loop(), [watched = &list] { return watched->resume_waiters(); });
}

Task<> DurabilityQueue::WaiterList::resume_waiters() {
  TimePoint deadline = get_monotonic_time() + kProgressTimeout;
  std::vector<Waiter*> examined;
  for (;;) {
    const Lsn reached_lsn = watermark.get_lsn();
    const bool has_lease = log.has_lease();
    const TimePoint now = get_monotonic_time();
    const bool has_timed_out = now >= deadline;
    examined.clear();
    examined.swap(waiters);
    for (Waiter* waiter : examined) {
      waiter->is_reached = has_lease && waiter->lsn <= reached_lsn;
      if (waiter->is_reached || has_timed_out) {
        deadline = now + kProgressTimeout;
        // If it were resumed here, a session that is detached from the loop would take this coroutine with it.
        get_current_loop().post(waiter->handle);
      } else {
        waiters.push_back(waiter);
      }
    }
    if (waiters.empty()) break;
    // Under load the watermark may always have advanced by now; the loop must still serve its sockets.
    if (watermark.get_lsn() > reached_lsn) co_await yield_to_loop();
    co_await watermark.wait_until(Lsn(reached_lsn.value + 1), kLeasePollInterval);
  }
  is_watching = false;
}

}  // namespace sidedb
