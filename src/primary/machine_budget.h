// How much of its CPUs, disks and network one machine gives to bulk work. Each resource has a limit of its own, which
// falls only if transactions are too slow and that resource delays them. Pure state machines; see
// journal/bulk-scheduling.md.
#pragma once

#include <algorithm>
#include <array>
#include <deque>

#include "runtime/bulk_messages.h"

namespace sidedb {

enum class Resource : uint8_t { kCpu, kDisk, kNetwork };
constexpr std::array kResources = {Resource::kCpu, Resource::kDisk, Resource::kNetwork};

// Cores for kCpu, and bytes per second for the others.
struct ResourceAmounts {
  double& operator[](Resource resource) { return values[static_cast<size_t>(resource)]; }
  double operator[](Resource resource) const { return values[static_cast<size_t>(resource)]; }

  std::array<double, kResources.size()> values{};
};

// Compares one kind of delay in the latest ticks with its mean without bulk work.
class DelayMonitor {
 public:
  void add_delays(const DelayTotal& delays);
  void run_tick(bool is_unloaded);
  // Zero unless the last tick and most of the latest ones were slower than without bulk work.
  double get_added_microseconds() const;

 private:
  struct WeightedTotal {
    double microseconds = 0;
    double count = 0;
  };

  WeightedTotal current_;                         // since the last tick
  std::deque<double> recent_added_microseconds_;  // of the latest ticks
  WeightedTotal unloaded_;
};

class MachineBudget {
 public:
  // These keep uploads and scans within their timeouts.
  static constexpr ResourceAmounts kMinimumLimits{{0.5, 16e6, 8e6}};

  void set_core_count(uint32_t core_count) { core_count_ = core_count; }
  void add_delays(const ForegroundDelays& delays);
  // runnable_threads: the bulk threads that ran or waited for a core. has_waiting_streams: for the network's limit.
  void run_tick(const ResourceAmounts& usage, double runnable_threads, bool has_waiting_streams, bool is_unloaded);
  // Returns to the initial limits, for bulk work that may be of another kind.
  void reset_limits() { resources_ = {}; }

  // Whether bulk work uses enough of resource to matter.
  bool is_used(Resource resource) const;
  // An estimate of what bulk work on resource adds to a transaction. Zero unless it is used.
  double estimate_added_microseconds(Resource resource) const;
  // Changes the logarithm of the limit by step. Beyond its initial value it grows only while bulk work reaches it. It
  // does not change while the resource is not used, so each phase of a load finds the limit that it had left.
  // is_harmless: the resource shows no delay, so its limit may grow faster.
  void adjust_limit(Resource resource, double step, bool is_harmless = false);
  double get_limit(Resource resource) const;
  // The cores that bulk threads may use: those that transactions do not need. Unlike the limit of kCpu, which is a
  // mean, it bounds bursts.
  uint32_t get_bulk_core_count() const { return core_count_ - std::min(reserved_core_count_, core_count_ * 3 / 4); }
  // Whether the limits of all resources in use are near their minimum.
  bool is_starved() const;

 private:
  // A delay, and the usage beside which it was measured.
  struct DelaySample {
    double usage = 0;
    double added_microseconds = 0;
  };

  struct ResourceState {
    double limit = 0;  // zero for the initial one
    double usage = 0;
    bool is_throttled = false;
    double peak_limit = 0;  // older ticks weigh less
    DelaySample reference;  // from before the latest decreases of the limit
    // The part of the delay that a lower limit did not remove, such as a hypervisor's. The next probe measures it.
    double unrelated_microseconds = 0;
  };

  double get_initial_limit(Resource resource) const;
  // Compared with no bulk work, whatever the cause.
  double measure_added_microseconds(Resource resource) const;
  void check_effect_of_decrease(Resource resource);
  ResourceState& get_state(Resource resource) { return resources_[static_cast<size_t>(resource)]; }
  const ResourceState& get_state(Resource resource) const { return resources_[static_cast<size_t>(resource)]; }

  uint32_t core_count_ = 1;
  uint32_t reserved_core_count_ = 0;
  double runnable_threads_ = 0;
  double cpu_microseconds_ = 0;  // since the last tick
  double unloaded_cores_ = 0;    // the mean number that the nodes use without bulk work
  std::array<ResourceState, kResources.size()> resources_;
  DelayMonitor cpu_waits_;
  DelayMonitor disk_reads_;
  DelayMonitor disk_writes_;
  DelayMonitor round_trips_;
};

}  // namespace sidedb
