#include "log_node/primary_lease.h"

namespace sidedb {
namespace {

// After a release, the successor has this fraction of a lease to start its election.
constexpr int kSuccessorPriorityDivisor = 2;

}  // namespace

void PrimaryLease::renew_lease(const SendHeartbeat& heartbeat, DisconnectCheck is_disconnected) {
  // A heartbeat can arrive after the release, which uses another connection.
  if (heartbeat.lease_ms == 0 || heartbeat.term == last_release_.term) return;
  term_ = heartbeat.term;
  holder_ = heartbeat.report.name;
  is_holder_disconnected_ = heartbeat.is_lease_revocable ? std::move(is_disconnected) : nullptr;
  expiration_time_ = get_monotonic_time() + duration_;
}

void PrimaryLease::release_lease(ReleaseLease request) {
  if (request.term != term_) return;
  last_release_ = std::move(request);
  expiration_time_ = TimePoint::min();
  successor_deadline_ = get_monotonic_time() + duration_ / kSuccessorPriorityDivisor;
}

NodeName PrimaryLease::find_disconnected_holder(Term term) const {
  return term == term_ && is_held() && is_holder_disconnected_ && is_holder_disconnected_() ? holder_ : NodeName();
}

bool PrimaryLease::allows_vote(const RequestVote& request) const {
  if (is_held()) return !find_disconnected_holder(request.ended_term).empty();
  return request.term || get_monotonic_time() >= successor_deadline_ ||
         (request.report && request.report->name == last_release_.successor);
}

}  // namespace sidedb
