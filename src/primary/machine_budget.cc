#include "primary/machine_budget.h"

#include <utility>

#include "primary/latency_target.h"

namespace sidedb {
namespace {

// The weight that older samples keep in each tick.
constexpr double kRecentDecay = 0.6;
constexpr double kUnloadedDecay = 0.9;  // only in unloaded ticks
constexpr double kPeakDemandDecay = 0.95;
constexpr double kPeakLimitDecay = 0.995;

// About how often a transaction meets each kind of delay.
constexpr double kCpuWaitsPerTransaction = 10;
constexpr double kDiskReadsPerTransaction = 1;
constexpr double kDiskWritesPerTransaction = 3;  // a write and a sync, and half of those of the previous commits
constexpr double kRoundTripsPerTransaction = 2;

// Transactions need an idle core at each wake-up, so this many times the cores that they use on average are reserved.
constexpr double kReservedCoreFactor = 2;
constexpr double kUnloadedCoreDecay = 0.8;
// If threads with more budget than they can use queue for the cores, the class with the most threads gets them.
constexpr double kCpuHeadroom = 1.25;
constexpr double kOversubscriptionStep = -0.05;

constexpr double kInitialCoreFraction = 0.25;
constexpr double kInitialDiskShare = 0.25;
constexpr double kInitialBytesPerSecond = 32e6;
// A limit far above the demand would let bursts through, and take long to fall.
constexpr double kHeadroom = 1.25;
// Below its initial value or half of its recent peak, a limit grows this much faster. So a stall costs little
// throughput.
constexpr double kRecoveryFactor = 4;

}  // namespace

void DelayMonitor::add_delays(const DelayTotal& delays) {
  current_.microseconds += delays.microseconds;
  current_.count += delays.count;
}

void DelayMonitor::run_tick(bool is_unloaded) {
  const auto add_current = [&](WeightedTotal& total, double decay) {
    total = {total.microseconds * decay + current_.microseconds, total.count * decay + current_.count};
  };
  add_current(recent_, kRecentDecay);
  if (is_unloaded) add_current(unloaded_, kUnloadedDecay);
  current_ = {};
}

double DelayMonitor::get_added_microseconds() const {
  if (recent_.count < 1 || unloaded_.count < 1) return 0;
  return std::max(recent_.microseconds / recent_.count - unloaded_.microseconds / unloaded_.count, 0.0);
}

void MachineBudget::add_delays(const ForegroundDelays& delays) {
  cpu_waits_.add_delays(delays.cpu_waits);
  disk_reads_.add_delays(delays.disk_reads);
  disk_writes_.add_delays(delays.disk_writes);
  round_trips_.add_delays(delays.round_trips);
  cpu_microseconds_ += delays.cpu_microseconds;
}

void MachineBudget::run_tick(const ResourceAmounts& demands, double bulk_cores, bool is_unloaded) {
  for (DelayMonitor* monitor : {&cpu_waits_, &disk_reads_, &disk_writes_, &round_trips_})
    monitor->run_tick(is_unloaded);
  const double used_cores = std::exchange(cpu_microseconds_, 0) / (LatencyTarget::kTickInterval / 1us);
  if (is_unloaded) unloaded_cores_ = kUnloadedCoreDecay * unloaded_cores_ + (1 - kUnloadedCoreDecay) * used_cores;
  peak_bulk_cores_ = std::max(peak_bulk_cores_ * (is_unloaded ? 1 : kPeakDemandDecay), bulk_cores);
  // Each change moves the threads of every node, so small ones are ignored.
  const double needed_cores = kReservedCoreFactor * unloaded_cores_;
  if (std::abs(needed_cores - reserved_core_count_) > 1 + 0.05 * needed_cores)
    reserved_core_count_ = std::lround(needed_cores);
  for (const Resource resource : kResources) {
    ResourceState& state = get_state(resource);
    state.demand = demands[resource];
    state.peak_demand = std::max(state.peak_demand * (is_unloaded ? 1 : kPeakDemandDecay), state.demand);
    state.peak_limit = std::max(state.peak_limit * kPeakLimitDecay, state.limit);
  }
}

bool MachineBudget::is_used(Resource resource) const {
  // A paced link carries a little less than its limit, whatever the demand.
  return get_state(resource).demand > kMinimumLimits[resource] * (resource == Resource::kNetwork ? 0.5 : 1);
}

double MachineBudget::estimate_added_microseconds(Resource resource) const {
  if (!is_used(resource)) return 0;
  if (resource == Resource::kCpu) return kCpuWaitsPerTransaction * cpu_waits_.get_added_microseconds();
  if (resource == Resource::kNetwork) return kRoundTripsPerTransaction * round_trips_.get_added_microseconds();
  return kDiskReadsPerTransaction * disk_reads_.get_added_microseconds() +
         kDiskWritesPerTransaction * disk_writes_.get_added_microseconds();
}

void MachineBudget::adjust_limit(Resource resource, double step) {
  if (!is_used(resource)) return;
  ResourceState& state = get_state(resource);
  double useful_limit = kHeadroom * state.peak_demand;
  const double limit = get_limit(resource);
  if (resource == Resource::kCpu) {
    useful_limit = std::min<double>(useful_limit, get_bulk_core_count());
    if (state.demand > limit && limit > kCpuHeadroom * peak_bulk_cores_ + 1)
      step = std::min(step, kOversubscriptionStep);
  }
  if (step > 0 && limit >= useful_limit) return;
  if (step > 0 && limit < std::max(get_initial_limit(resource), state.peak_limit / 2)) step *= kRecoveryFactor;
  state.limit =
      std::max(std::min(std::min(limit, useful_limit) * std::exp(step), useful_limit), kMinimumLimits[resource]);
}

double MachineBudget::get_initial_limit(Resource resource) const {
  const ResourceAmounts initial_limits{{std::max(kInitialCoreFraction * core_count_, kMinimumLimits[Resource::kCpu]),
                                        kInitialDiskShare, kInitialBytesPerSecond}};
  return initial_limits[resource];
}

double MachineBudget::get_limit(Resource resource) const {
  const double limit = get_state(resource).limit;
  return limit > 0 ? limit : get_initial_limit(resource);
}

bool MachineBudget::is_starved() const {
  return std::ranges::all_of(kResources, [&](Resource resource) {
    return !is_used(resource) || get_limit(resource) < 2 * kMinimumLimits[resource];
  });
}

}  // namespace sidedb
