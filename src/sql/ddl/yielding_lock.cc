#include "sql/ddl/yielding_lock.h"

#include "pgwire/scoped_timer.h"

namespace sidedb {
namespace {

constexpr Duration kFirstAttemptTimeout = 10ms;
constexpr Duration kMaximumAttemptTimeout = 1s;
constexpr Duration kPauseStep = 20ms;
// Writers are delayed for at most one part in this many of the time.
constexpr int kPauseFactor = 20;

}  // namespace

Task<Status> lock_out_writers(EngineSession& engine, MapId table, std::function<Status()> check_cancellation) {
  for (Duration timeout = kFirstAttemptTimeout;; timeout = std::min(2 * timeout, kMaximumAttemptTimeout)) {
    bool has_expired = false;
    ScopedTimer timer;
    timer.start_timer(timeout, [&] {
      has_expired = true;
      engine.interrupt({ErrorCode::kLockNotAvailable});
    });
    Status status = co_await engine.lock_table(table, TableLockMode::kShareRowExclusive);
    if (status) status = co_await engine.lock_schema();
    timer.cancel_timer();
    if (has_expired) engine.clear_interrupt();
    SIDEDB_CO_TRY(check_cancellation());
    if (status || !has_expired) co_return status;
    engine.rollback();
    engine.begin_transaction();
    for (Duration pause{}; pause < kPauseFactor * timeout; pause += kPauseStep) {
      co_await sleep_for(kPauseStep);
      SIDEDB_CO_TRY(check_cancellation());
    }
  }
}

}  // namespace sidedb
