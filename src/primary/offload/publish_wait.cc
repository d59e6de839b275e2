#include "primary/offload/publish_wait.h"

#include "primary/publish/staged_publish.h"

namespace sidedb {
namespace {

constexpr Duration kCheckInterval = 20ms;

TimePoint compute_deadline(std::optional<Duration> timeout) {
  return timeout ? get_monotonic_time() + *timeout : TimePoint::max();
}

}  // namespace

PublishWait::PublishWait(SharedState& shared, LockOwner& owner, MapId table, std::string label,
                         PublishTimeouts timeouts)
    : shared_(shared),
      owner_(owner),
      table_(table),
      label_(std::move(label)),
      timeouts_(timeouts),
      statement_deadline_(compute_deadline(timeouts.remaining_statement_time)) {}

Task<Status> PublishWait::wait_for_outcome(Future<Status> outcome, Status& wait_status) {
  while (wait_status) {
    if (std::optional<Status> status = co_await outcome.wait_for(kCheckInterval)) co_return *std::move(status);
    wait_status = check_deadlines();
    if (const Blockers blockers = list_blockers(); wait_status && !blockers.empty())
      wait_status = co_await wait_for_blocker(blockers.front());
  }
  co_return co_await outcome;
}

Blockers PublishWait::list_blockers() const {
  const MapStatePointer map = shared_.sequencer.find_map(table_);
  const std::shared_ptr<StagedPublish> publish = map ? map->get_staged_publish() : nullptr;
  return publish && publish->get_load().begin.label == label_ ? publish->list_blockers() : Blockers();
}

Status PublishWait::check_deadlines() const {
  const TimePoint now = get_monotonic_time();
  if (now >= timeouts_.transaction_deadline)
    return Error{ErrorCode::kTransactionTimeout, "canceling the commit of a large write due to transaction timeout"};
  if (now >= statement_deadline_)
    return Error{ErrorCode::kQueryCanceled, "canceling statement due to statement timeout"};
  return Ok{};
}

Task<Status> PublishWait::wait_for_blocker(TransactionId blocker) {
  if (std::exchange(last_blocker_, blocker) != blocker) lock_deadline_ = compute_deadline(timeouts_.lock_timeout);
  const auto list_remaining_blockers = [&] {
    const Blockers blockers = list_blockers();
    return std::ranges::count(blockers, blocker) > 0 ? blockers : Blockers();
  };
  const TimePoint deadline = std::min({lock_deadline_, statement_deadline_, timeouts_.transaction_deadline});
  const Status status = co_await shared_.wait_graph.wait_for_lock(owner_, list_remaining_blockers, deadline);
  if (!status.has_error(ErrorCode::kLockNotAvailable)) co_return status;
  SIDEDB_CO_TRY(check_deadlines());
  co_return Error{ErrorCode::kLockNotAvailable, "canceling statement due to lock timeout", status.get_error().detail};
}

}  // namespace sidedb
