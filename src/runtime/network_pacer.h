// Spreads a node's bulk traffic evenly over time. The queues of a network interface and of a switch are first come,
// first served, so a transaction's message would otherwise wait behind every burst. See docs/isolation.md.
#pragma once

#include <atomic>
#include <cmath>

#include "runtime/bulk_messages.h"
#include "runtime/network.h"

namespace sidedb {

// Thread-safe. It must outlive its streams.
class NetworkPacer {
 public:
  // report_surge is called when traffic starts after a take_usage() that found none.
  explicit NetworkPacer(absl::AnyInvocable<void() const> report_surge) : report_surge_(std::move(report_surge)) {}

  // The limit of each direction, for all streams together. Zero suspends all but small messages.
  void set_rate(double bytes_per_second) { bytes_per_second_ = bytes_per_second; }
  // The traffic since the previous call, which was interval ago.
  NetworkUsage take_usage(Duration interval);

  // Streams get equal shares, except that those of repair may take half of the sends, and have a minimum rate. A
  // stream within one machine is returned as it is.
  std::unique_ptr<Stream> pace_stream(std::unique_ptr<Stream> stream, bool is_repair);

 private:
  class PacedStream;

  struct Schedule {
    std::atomic<TimePoint> next_free_time;
    std::atomic<uint64_t> byte_count = 0;

    // Returns the start of the interval.
    TimePoint reserve_interval(size_t size_bytes, double bytes_per_second);
  };

  Task<> wait_for_turn(Schedule& schedule, size_t size_bytes);

  absl::AnyInvocable<void() const> report_surge_;
  std::atomic<double> bytes_per_second_ = INFINITY;
  std::atomic<bool> is_idle_ = true;
  std::atomic<uint64_t> waiting_count_ = 0;
  Schedule sends_;
  Schedule receives_;
  Schedule repair_sends_;  // they also take intervals of sends_, without waiting for them
};

}  // namespace sidedb
