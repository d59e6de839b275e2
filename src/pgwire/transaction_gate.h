// Lets a server stop at a moment when none of its sessions is inside a transaction or a login.
#pragma once

#include <array>
#include <atomic>
#include <memory>

#include "runtime/task.h"

namespace sidedb {

// Thread-safe. Only one coroutine at a time may mark and drain.
class TransactionGate {
 public:
  struct Releaser {
    void operator()(std::atomic<uint64_t>* count) const { --*count; }
  };
  // A session holds it from the first message of a transaction until it has sent the last reply.
  using Permit = std::unique_ptr<std::atomic<uint64_t>, Releaser>;

  // Null unless the gate is open.
  Permit try_acquire_permit() {
    Permit permit(&permit_counts_[generation_]);
    ++*permit;
    return state_ == State::kOpen ? std::move(permit) : nullptr;
  }
  // Waits while the gate drains. Null if it has closed.
  Task<Permit> acquire_permit();

  bool is_closed() const { return state_ == State::kClosed; }
  uint64_t count_open_transactions() const { return permit_counts_[0] + permit_counts_[1]; }
  // These show when the long transactions have ended, without delaying any other.
  void mark_open_transactions() { generation_ ^= 1; }
  bool has_marked_transactions() const { return permit_counts_[generation_ ^ 1] > 0; }
  // Delays new transactions for up to timeout. Closes the gate for good if the open ones end meanwhile, or if
  // is_forced. Otherwise it opens the gate again and returns false.
  Task<bool> drain_and_close(Duration timeout, bool is_forced);

 private:
  enum class State : uint8_t { kOpen, kDraining, kClosed };

  std::atomic<State> state_ = State::kOpen;
  std::atomic<size_t> generation_ = 0;
  std::array<std::atomic<uint64_t>, 2> permit_counts_{};  // by generation
};

}  // namespace sidedb
