// Delays replies until the log is durable. One coroutine per event loop watches the commit watermark and resumes all of
// that loop's waiters, so the log's thread wakes a loop once per group commit instead of once per session.
#pragma once

#include "log_client/log_writer.h"

namespace sidedb {

// Belongs to one event loop and lives as long as its node.
class DurabilityQueue {
 public:
  explicit DurabilityQueue(LogWriter& log)
      : log_(log), commits_{log, log.get_commit_watermark()}, confirmations_{log, log.get_confirmation_watermark()} {}

  // Waits until lsn is durable, the lease holds, and a majority of log nodes has confirmed round, a result of
  // LogWriter::get_next_round() or zero. kOutcomeUnknown if the log makes no progress for 30 s.
  Task<Status> wait_until_durable(Lsn lsn, Lsn round);
  Task<Status> wait_until_durable(Lsn lsn) { return wait_until_durable(lsn, log_.get_next_round()); }

 private:
  struct Waiter;

  // The coroutines that wait for one watermark and for the lease.
  struct WaiterList {
    LogWriter& log;
    LsnWatermark& watermark;
    std::vector<Waiter*> waiters;
    bool is_watching = false;

    Task<> resume_waiters();
  };

  struct Waiter {
    WaiterList& list;
    Lsn lsn;
    std::coroutine_handle<> handle;
    bool is_reached = false;

    bool await_ready();
    void await_suspend(std::coroutine_handle<> suspended);
    bool await_resume() const { return is_reached; }
  };

  LogWriter& log_;
  WaiterList commits_;
  WaiterList confirmations_;
};

}  // namespace sidedb
