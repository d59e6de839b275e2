#include "sql/ddl/yielding_lock.h"

#include "pgwire/scoped_timer.h"

namespace sidedb {
namespace {

constexpr Duration kAttemptTimeout = 8ms;
// After the first attempt; it doubles up to the maximum. It is also the interval of the checks for cancellation.
constexpr Duration kFirstPause = 32ms;
constexpr Duration kMaximumPause = 1s;

}  // namespace

Task<Status> lock_table_in_short_attempts(SessionState& session, MapId table) {
  EngineSession& engine = session.engine;
  const Duration lock_timeout = session.connection.get_settings().get_lock_timeout();
  const TimePoint start_time = get_monotonic_time();
  for (Duration pause = kFirstPause;; pause = std::min(2 * pause, kMaximumPause)) {
    bool has_expired = false;
    ScopedTimer timer;
    timer.start_timer(kAttemptTimeout, [&] {
      has_expired = true;
      engine.interrupt({ErrorCode::kLockNotAvailable});
    });
    Status status = co_await engine.lock_table(table, TableLockMode::kAccessExclusive);
    if (status) status = co_await engine.lock_schema();
    timer.cancel_timer();
    if (has_expired) engine.clear_interrupt();
    if (session.interruption) co_return *session.interruption;
    if (status || !has_expired) co_return status;
    engine.rollback();
    engine.begin_transaction();
    for (const TimePoint end_time = get_monotonic_time() + pause; get_monotonic_time() < end_time;) {
      co_await sleep_for(kFirstPause);
      if (session.interruption) co_return *session.interruption;
      if (lock_timeout != Duration::zero() && get_monotonic_time() >= start_time + lock_timeout) {
        co_return Error{ErrorCode::kLockNotAvailable, "canceling statement due to lock timeout"};
      }
    }
  }
}

}  // namespace sidedb
