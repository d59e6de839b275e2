#include "runtime/synchronization.h"

#include <absl/container/inlined_vector.h>

namespace sidedb {

void LsnWatermark::advance_to(Lsn lsn) {
  absl::InlinedVector<Future<>, 8> reached_futures;
  {
    const std::scoped_lock lock(mutex_);
    if (lsn <= get_lsn()) return;
    lsn_.store(lsn, std::memory_order_release);
    for (; !waiters_.empty() && waiters_.begin()->first.first <= lsn; waiters_.erase(waiters_.begin())) {
      reached_futures.push_back(std::move(waiters_.begin()->second));
    }
  }
  // Waking a thread takes up to 20 microseconds, and the first to wake would block on mutex_ during the others.
  for (const Future<>& reached : reached_futures) reached.set_value({});
}

Task<bool> LsnWatermark::wait_until(Lsn lsn, Duration timeout) {
  if (get_lsn() >= lsn) co_return true;
  const Future<> reached;
  std::pair<Lsn, uint64_t> waiter_key;
  {
    const std::scoped_lock lock(mutex_);
    if (get_lsn() >= lsn) co_return true;
    waiter_key = {lsn, next_waiter_id_++};
    waiters_.emplace(waiter_key, reached);
  }
  if (co_await reached.wait_for(timeout)) co_return true;
  const std::scoped_lock lock(mutex_);
  waiters_.erase(waiter_key);
  co_return get_lsn() >= lsn;
}

bool Notifier::Awaiter::await_suspend(std::coroutine_handle<> handle) const {
  const std::scoped_lock lock(notifier.mutex_);
  if (notifier.is_notified_) return false;
  SIDEDB_CHECK(!notifier.waiter_);
  notifier.waiter_ = handle;
  notifier.waiter_loop_ = &get_current_loop();
  return true;
}

bool Notifier::Awaiter::await_resume() const {
  const std::scoped_lock lock(notifier.mutex_);
  return std::exchange(notifier.is_notified_, false);
}

void Notifier::resume_waiter() {
  if (waiter_) waiter_loop_->post(std::exchange(waiter_, {}));
}

void Notifier::notify() {
  const std::scoped_lock lock(mutex_);
  is_notified_ = true;
  resume_waiter();
}

Task<bool> Notifier::wait_for(Duration timeout) {
  const EventLoop::TimerId timer = get_current_loop().start_timer(get_monotonic_time() + timeout, [this] {
    const std::scoped_lock lock(mutex_);
    resume_waiter();
  });
  const bool is_notified = co_await wait_without_timeout();
  get_current_loop().cancel_timer(timer);
  co_return is_notified;
}

Task<Semaphore::Permit> Semaphore::acquire(uint64_t units) {
  units = std::min(units, capacity_);
  std::optional<Future<>> granted;
  {
    const std::scoped_lock lock(mutex_);
    if (waiters_.empty() && units <= available_) {
      available_ -= units;
    } else {
      waiters_.emplace_back(units, granted.emplace());
    }
  }
  if (granted) co_await *granted;
  co_return Permit(this, Releaser{units});
}

size_t Semaphore::get_waiter_count() const {
  const std::scoped_lock lock(mutex_);
  return waiters_.size();
}

void Semaphore::release(uint64_t units) {
  const std::scoped_lock lock(mutex_);
  available_ += units;
  while (!waiters_.empty() && waiters_.front().first <= available_) {
    available_ -= waiters_.front().first;
    waiters_.front().second.set_value({});
    waiters_.pop_front();
  }
}

}  // namespace sidedb
