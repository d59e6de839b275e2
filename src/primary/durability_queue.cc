#include "primary/durability_queue.h"

namespace sidedb {
namespace {

constexpr auto kProgressTimeout = 30s;
constexpr Duration kLeasePollInterval = 10ms;

}  // namespace

Task<Status> DurabilityQueue::wait_until_durable(Lsn lsn) {
  if (log_.get_commit_watermark().get_lsn() >= lsn && log_.has_lease()) co_return Ok{};
  Waiter waiter{{}, *this, lsn};
  co_await waiter;
  if (waiter.is_durable) co_return Ok{};
  co_return make_error(ErrorCode::kOutcomeUnknown, "no majority of log nodes confirmed LSN {} within {} s", lsn,
                       kProgressTimeout.count());
}

void DurabilityQueue::Waiter::await_suspend(std::coroutine_handle<> suspended) {
  handle = suspended;
  queue.waiters_.push_back(this);
  if (std::exchange(queue.is_watching_, true)) return;
  spawn_on(get_current_loop(), [watched = &queue] { return watched->resume_waiters(); });
}

Task<> DurabilityQueue::resume_waiters() {
  LsnWatermark& watermark = log_.get_commit_watermark();
  TimePoint deadline = get_monotonic_time() + kProgressTimeout;
  std::vector<Waiter*> examined;
  for (;;) {
    const Lsn commit_lsn = watermark.get_lsn();
    const bool has_lease = log_.has_lease();
    const TimePoint now = get_monotonic_time();
    const bool has_timed_out = now >= deadline;
    examined.clear();
    examined.swap(waiters_);
    for (Waiter* waiter : examined) {
      waiter->is_durable = has_lease && waiter->lsn <= commit_lsn;
      if (waiter->is_durable || has_timed_out) {
        deadline = now + kProgressTimeout;
        // If it were resumed here, a session that is detached from the loop would take this coroutine with it.
        get_current_loop().post(waiter->handle);
      } else {
        waiters_.push_back(waiter);
      }
    }
    if (waiters_.empty()) break;
    // Under load the watermark may always have advanced by now; the loop must still serve its sockets.
    if (watermark.get_lsn() > commit_lsn) co_await yield_to_loop();
    co_await watermark.wait_until(Lsn(commit_lsn.value + 1), kLeasePollInterval);
  }
  is_watching_ = false;
}

}  // namespace sidedb
