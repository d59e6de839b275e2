// The lease that a log node has granted to a primary: a promise not to vote for another. See journal/fast-failover.md.
#pragma once

#include "protocol/log_messages.h"
#include "runtime/rpc.h"

namespace sidedb {

// Belongs to the loop that receives the heartbeats.
class PrimaryLease {
 public:
  explicit PrimaryLease(Duration duration) : duration_(duration) {}

  // is_disconnected is that of the heartbeat's connection.
  void renew_lease(const SendHeartbeat& heartbeat, DisconnectCheck is_disconnected);
  void release_lease(ReleaseLease request);

  bool is_held() const { return get_monotonic_time() < expiration_time_; }
  // See LogVote::disconnected_lease_holder.
  NodeName find_disconnected_holder(Term term) const;
  bool allows_vote(const RequestVote& request) const;

 private:
  const Duration duration_;
  Term term_;
  NodeName holder_;
  DisconnectCheck is_holder_disconnected_;  // empty unless the lease is revocable
  TimePoint expiration_time_ = TimePoint::min();
  ReleaseLease last_release_;
  TimePoint successor_deadline_ = TimePoint::min();
};

}  // namespace sidedb
