#include "pgwire/transaction_gate.h"

namespace sidedb {
namespace {

constexpr Duration kPollInterval = 1ms;

}  // namespace

Task<TransactionGate::Permit> TransactionGate::acquire_permit() {
  for (;;) {
    while (state_ == State::kDraining) co_await sleep_for(kPollInterval);
    if (is_closed()) co_return nullptr;
    if (Permit permit = try_acquire_permit()) co_return permit;
  }
}

Task<bool> TransactionGate::drain_and_close(Duration timeout, bool is_forced) {
  state_ = State::kDraining;
  const TimePoint deadline = get_monotonic_time() + timeout;
  bool is_drained = count_open_transactions() == 0;
  while (!is_drained && get_monotonic_time() < deadline) {
    co_await sleep_for(kPollInterval);
    is_drained = count_open_transactions() == 0;
  }
  state_ = is_drained || is_forced ? State::kClosed : State::kOpen;
  co_return is_closed();
}

}  // namespace sidedb
