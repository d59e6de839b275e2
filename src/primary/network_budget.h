// The rate of bulk traffic that each machine may send, and receive. It follows the steps of BulkBudget. A pure state
// machine; journal/network-isolation.md has the reasons for its rules.
#pragma once

#include <algorithm>
#include <cmath>

namespace sidedb {

class NetworkBudget {
 public:
  // Keeps uploads and scans within their timeouts.
  static constexpr double kMinimumBytesPerSecond = 8e6;

  // step: see BulkBudget::get_last_step(). used_bytes_per_second: on the machine with the most traffic.
  void run_tick(double step, double used_bytes_per_second) {
    recent_peak_ = std::max(recent_peak_ * kPeakDecay, used_bytes_per_second);
    // Without traffic, latency says nothing about the network.
    if (used_bytes_per_second < kMinimumBytesPerSecond / 2) return;
    const double useful_rate = kHeadroom * recent_peak_;
    if (step < 0) bytes_per_second_ = std::min(bytes_per_second_, useful_rate);
    if (step > 0 && bytes_per_second_ >= useful_rate) return;
    bytes_per_second_ = std::max(bytes_per_second_ * std::exp(step), kMinimumBytesPerSecond);
  }

  double get_bytes_per_second() const { return bytes_per_second_; }

 private:
  static constexpr double kInitialBytesPerSecond = 32e6;
  // A rate far above the traffic would let bursts through, and take long to fall when a link becomes slower.
  static constexpr double kHeadroom = 1.25;
  static constexpr double kPeakDecay = 0.95;

  double bytes_per_second_ = kInitialBytesPerSecond;
  double recent_peak_ = 0;
};

}  // namespace sidedb
