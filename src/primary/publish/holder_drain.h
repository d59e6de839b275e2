// Brings a publish to a moment at which no transaction holds a lock that conflicts with it.
#pragma once

#include "primary/locks/wait_graph.h"
#include "primary/publish/conflict_checker.h"

namespace sidedb {

// Belongs to the maintenance loop, for one publish in kTracking. All arguments outlive it.
class HolderDrain {
 public:
  HolderDrain(StagedPublish& publish, ConflictChecker& checker, const WaitGraph& wait_graph)
      : publish_(publish), checker_(checker), wait_graph_(wait_graph) {}

  // Requests one hold. Returns true in kClosed, and false if the hold has expired, or once should_stop() is true.
  Task<Result<bool>> try_close(absl::FunctionRef<bool()> should_stop);
  // kLockNotAvailable, which names the oldest holders.
  Error make_blocked_error(const Catalog& catalog) const;

 private:
  Task<Status> dismiss_provisional_holders();

  StagedPublish& publish_;
  ConflictChecker& checker_;
  const WaitGraph& wait_graph_;
};

}  // namespace sidedb
