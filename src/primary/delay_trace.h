// Divides a transaction's time by cause, and keeps the totals of the slow transactions. It is always on, and costs one
// reading of the clock for each wait.
#pragma once

#include <atomic>
#include <string>

#include "protocol/delay_causes.h"
#include "runtime/environment.h"

namespace sidedb {

struct TransactionDelays {
  std::array<Duration, kDelayCauseCount> durations{};  // indexed by DelayCause
  // The time since the session's previous transaction has these two parts.
  Duration preceding_round_trip{};
  Duration preceding_idle_time{};

  Duration get_duration(DelayCause cause) const { return durations[static_cast<size_t>(cause)]; }
  // Of all causes except the client.
  Duration get_server_time() const;
  // For example "miss 12.0 ms, log 1.5 ms". Omits the causes below 0.1 ms.
  std::string format_causes() const;
};

// Belongs to one session, except that any thread may call get_waiter_cause().
class DelayTrace {
 public:
  bool is_started() const { return is_started_; }
  // Starts the trace if necessary. If the session was waiting for its client, the time from arrival_time on counts as
  // execution.
  void begin_execution(TimePoint arrival_time, TimePoint now);
  // Starts the trace if necessary. The time from now on counts for cause.
  void set_cause(DelayCause cause, TimePoint now);
  TransactionDelays finish(TimePoint now);
  // The cause for a transaction that starts to wait for one of this one's row locks.
  DelayCause get_waiter_cause() const;

 private:
  std::atomic<DelayCause> cause_ = DelayCause::kExecution;
  bool is_started_ = false;
  TimePoint cause_start_time_;
  // The shortest time between a reply and the next request. Unlike TCP's estimate, it includes proxies and the client.
  Duration minimum_gap_ = Duration::max();
  TransactionDelays delays_;
};

// The time of its existence counts for cause, if the trace is started.
class TracedWait {
 public:
  TracedWait(DelayTrace& trace, DelayCause cause) : trace_(trace) { set_cause(cause); }
  TracedWait(const TracedWait&) = delete;
  ~TracedWait() { set_cause(DelayCause::kExecution); }

 private:
  void set_cause(DelayCause cause) {
    if (trace_.is_started()) trace_.set_cause(cause, get_monotonic_time());
  }

  DelayTrace& trace_;
};

// Selects the slowest 1% of a stream of latencies, with a threshold that follows their 99th percentile.
class TailSelector {
 public:
  // Returns whether latency is above the threshold, and then moves the threshold.
  bool select_latency(Duration latency);

 private:
  double threshold_nanoseconds_ = 1e6;
};

}  // namespace sidedb
