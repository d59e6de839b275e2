// Keeps asking the page servers whether each shard still has its part of a sealed load, during one publish attempt.
// journal/bug-publish-without-files.md explains the rules.
#pragma once

#include "primary/engine_state.h"

namespace sidedb {

// Belongs to the maintenance loop. The first request starts at once, and the last one may outlive this object.
class LoadConfirmer {
 public:
  LoadConfirmer(SharedState& shared, PageClient& pages, const OpenLoad& load);
  LoadConfirmer(const LoadConfirmer&) = delete;
  ~LoadConfirmer();

  // Whether every shard has an unexpired confirmation from its current replicas.
  bool is_confirmed() const;
  // The first failure is final. It has kLoadFilesMissing if a shard was not confirmed.
  Status get_status() const;
  // Returns once is_confirmed() holds for requests sent at or after minimum_request_time, after a failure, or once
  // should_stop() returns true.
  Task<> wait_for_confirmation(TimePoint minimum_request_time, absl::FunctionRef<bool()> should_stop);

 private:
  struct State;

  static Task<> repeat_confirmations(std::shared_ptr<State> state);

  std::shared_ptr<State> state_;
};

}  // namespace sidedb
