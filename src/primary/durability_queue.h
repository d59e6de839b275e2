// Delays replies until the log is durable. One coroutine per event loop watches the commit watermark and resumes all of
// that loop's waiters, so the log's thread wakes a loop once per group commit instead of once per session.
#pragma once

#include "log_client/log_writer.h"

namespace sidedb {

// Belongs to one event loop and lives as long as its node.
class DurabilityQueue {
 public:
  explicit DurabilityQueue(LogWriter& log) : log_(log) {}

  // Waits until lsn is durable and the primary has its lease. kOutcomeUnknown if the log makes no progress for 30 s.
  Task<Status> wait_until_durable(Lsn lsn);

 private:
  struct Waiter : std::suspend_always {
    DurabilityQueue& queue;
    Lsn lsn;
    std::coroutine_handle<> handle;
    bool is_durable = false;

    void await_suspend(std::coroutine_handle<> suspended);
  };

  Task<> resume_waiters();

  LogWriter& log_;
  std::vector<Waiter*> waiters_;
  bool is_watching_ = false;
};

}  // namespace sidedb
