// The open-loop client: transactions arrive on a Poisson schedule whatever the server does, and wait here for a free
// connection, so a slow server shows as latency and not as a lower rate.
#pragma once

#include <memory>
#include <mutex>
#include <thread>

#include "bench/night_state.h"

namespace sidedb {

struct BookingClientOptions {
  std::string url;
  double rate = 0;
  size_t connection_count = 0;
  bool is_interactive = false;  // one statement per round trip instead of one pipeline per transaction
};

// Runs on threads of its own from start() to stop().
class BookingClient {
 public:
  explicit BookingClient(NightState& night);
  ~BookingClient();

  Status start(const BookingClientOptions& options);
  // Ends the arrivals, waits for the pending transactions, and returns all that arrived, by scheduled time.
  TransactionHistory stop();

  // Thread-safe.
  uint64_t get_committed_count() const { return committed_count_; }
  // The transactions that have arrived and not ended.
  uint64_t get_pending_count() const { return pending_count_; }
  const ProblemLog& get_failures() const { return failures_; }
  // In milliseconds, of the transactions that have committed since the previous call.
  std::vector<float> take_recent_latencies() {
    const std::scoped_lock lock(latency_mutex_);
    return std::exchange(recent_latencies_, {});
  }

 private:
  class Worker;

  NightState& night_;
  ProblemLog failures_;
  std::atomic<uint64_t> committed_count_ = 0;
  std::atomic<uint64_t> pending_count_ = 0;
  std::mutex latency_mutex_;
  std::vector<float> recent_latencies_;
  std::vector<std::unique_ptr<Worker>> workers_;
  std::vector<std::jthread> threads_;
};

}  // namespace sidedb
