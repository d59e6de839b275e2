#include "primary/locks/wait_graph.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>

namespace sidedb {
namespace {

constexpr Duration kFirstCheckDelay = 4ms;
constexpr Duration kMaximumCheckInterval = 200ms;

}  // namespace

Error WaitGraph::add_blockers(Error error, const Blockers& blockers) const {
  constexpr size_t kMaximumListedCount = 10;
  if (!error.detail.empty() || blockers.empty()) return error;
  std::set<uint32_t> process_ids;
  for (size_t i = 0; i < std::min(blockers.size(), kMaximumListedCount); ++i) {
    process_ids.insert(owners_.find_process_id(get_session_number(blockers[i])));
  }
  error.detail = fmt::format("Blocked by process {}.", fmt::join(process_ids, ", "));
  return error;
}

Task<Status> WaitGraph::wait_for_lock(LockOwner& owner, absl::FunctionRef<Blockers()> try_acquire, TimePoint deadline,
                                      Duration minimum_interval, bool is_row_lock) {
  const TransactionId waiter = owner.get_transaction();
  bool has_edges = false;
  const absl::Cleanup leave_graph = [&] {
    if (has_edges) remove_edges(waiter);
  };
  Duration interval = kFirstCheckDelay;
  TimePoint next_check = minimum_interval == Duration::max() ? deadline : get_monotonic_time() + interval;
  for (;;) {
    const uint64_t release_count = release_count_.load();
    const Blockers blockers = try_acquire();
    if (blockers.empty()) co_return Ok{};
    if (const Status status = owner.check_interrupt(); !status) co_return add_blockers(status.get_error(), blockers);
    const TimePoint now = get_monotonic_time();
    if (now >= deadline) {
      co_return add_blockers(
          make_error(ErrorCode::kLockNotAvailable, "timeout while waiting for a lock of transaction {}",
                     fmt::join(blockers, ", ")),
          blockers);
    }
    if (now >= next_check) {
      has_edges = set_edges(waiter, blockers, release_count, is_row_lock);
      if (!has_edges) co_return add_blockers({ErrorCode::kDeadlockDetected, "deadlock detected"}, blockers);
      interval = std::min(2 * interval, kMaximumCheckInterval);
      next_check = now + std::max(interval, minimum_interval);
    }
    co_await owner.wait_for_notification(std::min(next_check, deadline) - now);
  }
}

void WaitGraph::remove_edges_to(TransactionId blocker) {
  const std::scoped_lock lock(mutex_);
  get_last_release(blocker) = ++release_count_;
  for (auto& [waiter, blockers] : edges_) {
    blockers.erase(std::remove(blockers.begin(), blockers.end(), blocker), blockers.end());
  }
}

std::set<TransactionId> WaitGraph::list_transitive_blockers(std::vector<TransactionId> waiters) const {
  const std::scoped_lock lock(mutex_);
  return find_reachable(std::move(waiters));
}

bool WaitGraph::has_row_lock_waiter(TransactionId blocker) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(row_lock_waiters_,
                             [&](TransactionId waiter) { return std::ranges::count(edges_.at(waiter), blocker) > 0; });
}

std::map<TransactionId, Blockers> WaitGraph::copy_edges() const {
  const std::scoped_lock lock(mutex_);
  return edges_;
}

bool WaitGraph::set_edges(TransactionId waiter, Blockers blockers, uint64_t release_count, bool is_row_lock) {
  const std::scoped_lock lock(mutex_);
  const auto is_outdated = [&](TransactionId blocker) { return get_last_release(blocker) > release_count; };
  blockers.erase(std::remove_if(blockers.begin(), blockers.end(), is_outdated), blockers.end());
  if (is_row_lock) row_lock_waiters_.insert(waiter);
  if (std::exchange(edges_[waiter], blockers) == blockers) return true;  // only a new edge closes a cycle
  if (!find_reachable({waiter}).contains(waiter)) return true;
  edges_.erase(waiter);
  row_lock_waiters_.erase(waiter);
  return false;
}

void WaitGraph::remove_edges(TransactionId waiter) {
  const std::scoped_lock lock(mutex_);
  edges_.erase(waiter);
  row_lock_waiters_.erase(waiter);
}

std::set<TransactionId> WaitGraph::find_reachable(std::vector<TransactionId> pending) const {
  std::set<TransactionId> reachable;
  while (!pending.empty()) {
    const auto edges = edges_.find(pending.back());
    pending.pop_back();
    if (edges == edges_.end()) continue;
    for (const TransactionId blocker : edges->second) {
      if (reachable.insert(blocker).second) pending.push_back(blocker);
    }
  }
  return reachable;
}

}  // namespace sidedb
