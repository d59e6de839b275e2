#include "primary/machine_budget.h"

#include <utility>

#include "primary/latency_target.h"

namespace sidedb {
namespace {

// The weight that older samples keep in each tick.
constexpr double kUnloadedDecay = 0.97;
constexpr double kPeakLimitDecay = 0.995;
// A node reports one round trip in a tick, and a single slow sample is no evidence against its machine.
constexpr size_t kDelayMedianTicks = 5;
// A delay that keeps the second fraction while the usage falls to the first has another cause than bulk work.
constexpr double kTestedUsageFraction = 0.4;
constexpr double kUnchangedDelayFraction = 0.7;

// About how often a transaction meets each kind of delay.
constexpr double kCpuWaitsPerTransaction = 10;
constexpr double kDiskReadsPerTransaction = 1;
constexpr double kDiskWritesPerTransaction = 3;  // a write and a sync, and half of those of the previous commits
constexpr double kRoundTripsPerTransaction = 2;

// Transactions need an idle core at each wake-up, so this many times the cores that they use on average are reserved.
constexpr double kReservedCoreFactor = 2;
constexpr double kUnloadedCoreDecay = 0.8;
// With more runnable threads than this for each core of a limit that is not reached, the kernel divides the cores, and
// the class with the most threads gets them. See journal/refresh-trace.md.
constexpr double kMaximumThreadsPerCore = 3;
constexpr double kOversubscriptionStep = -0.05;

constexpr double kInitialCoreFraction = 0.1;
constexpr double kInitialDiskBytesPerSecond = 200e6;
constexpr double kInitialBytesPerSecond = 32e6;
// A limit is reached at this fraction of it. One far above the usage would let bursts through, and take long to fall.
constexpr double kReachedFraction = 0.85;
// The same while streams wait for the network. An upload goes to several servers, so each is often idle for another.
constexpr double kThrottledReachedFraction = 0.3;
// Below its initial value or half of its recent peak, a limit grows this much faster. So a stall costs little
// throughput.
constexpr double kRecoveryFactor = 4;
// The same while its resource shows no delay. A limit then grows tenfold in under 2 s.
constexpr double kHarmlessFactor = 6;

}  // namespace

void DelayMonitor::add_delays(const DelayTotal& delays) {
  current_.microseconds += delays.microseconds;
  current_.count += delays.count;
}

void DelayMonitor::run_tick(bool is_unloaded) {
  const WeightedTotal current = std::exchange(current_, {});
  if (unloaded_.count > 1) unloaded_ = {unloaded_.microseconds * kUnloadedDecay, unloaded_.count * kUnloadedDecay};
  if (is_unloaded) unloaded_ = {unloaded_.microseconds + current.microseconds, unloaded_.count + current.count};
  const bool has_samples = current.count > 0 && unloaded_.count > 0;
  recent_added_microseconds_.push_back(
      has_samples ? std::max(current.microseconds / current.count - unloaded_.microseconds / unloaded_.count, 0.0) : 0);
  if (recent_added_microseconds_.size() > kDelayMedianTicks) recent_added_microseconds_.pop_front();
}

double DelayMonitor::get_added_microseconds() const { return find_sustained_value(recent_added_microseconds_); }

void MachineBudget::add_delays(const ForegroundDelays& delays) {
  cpu_waits_.add_delays(delays.cpu_waits);
  disk_reads_.add_delays(delays.disk_reads);
  disk_writes_.add_delays(delays.disk_writes);
  round_trips_.add_delays(delays.round_trips);
  cpu_microseconds_ += delays.cpu_microseconds;
}

void MachineBudget::run_tick(const ResourceAmounts& usage, double runnable_threads, bool has_waiting_streams,
                             bool is_unloaded) {
  for (DelayMonitor* monitor : {&cpu_waits_, &disk_reads_, &disk_writes_, &round_trips_})
    monitor->run_tick(is_unloaded);
  const double used_cores = std::exchange(cpu_microseconds_, 0) / (LatencyTarget::kTickInterval / 1us);
  if (is_unloaded) unloaded_cores_ = kUnloadedCoreDecay * unloaded_cores_ + (1 - kUnloadedCoreDecay) * used_cores;
  runnable_threads_ = runnable_threads;
  // Each change moves the threads of every node, so small ones are ignored.
  const double needed_cores = kReservedCoreFactor * unloaded_cores_;
  if (std::abs(needed_cores - reserved_core_count_) > 1 + 0.05 * needed_cores)
    reserved_core_count_ = std::lround(needed_cores);
  for (const Resource resource : kResources) {
    ResourceState& state = get_state(resource);
    state.usage = usage[resource];
    state.is_throttled = resource == Resource::kNetwork && has_waiting_streams;
    state.peak_limit = std::max(state.peak_limit * kPeakLimitDecay, state.limit);
    if (is_unloaded) state.unrelated_microseconds = 0;
  }
}

bool MachineBudget::is_used(Resource resource) const {
  return get_state(resource).usage > kMinimumLimits[resource] / 2;
}

double MachineBudget::estimate_added_microseconds(Resource resource) const {
  if (!is_used(resource)) return 0;
  return std::max(measure_added_microseconds(resource) - get_state(resource).unrelated_microseconds, 0.0);
}

double MachineBudget::measure_added_microseconds(Resource resource) const {
  if (resource == Resource::kCpu) {
    // Busy cores also lengthen disk requests. They are a suspect once a lower disk limit has not removed that delay.
    const bool is_disk_restricted = get_limit(Resource::kDisk) < get_initial_limit(Resource::kDisk);
    const double used_fraction = std::min(get_state(resource).usage / get_limit(resource), 1.0);
    return kCpuWaitsPerTransaction * cpu_waits_.get_added_microseconds() +
           (is_disk_restricted ? used_fraction * estimate_added_microseconds(Resource::kDisk) : 0);
  }
  if (resource == Resource::kNetwork) return kRoundTripsPerTransaction * round_trips_.get_added_microseconds();
  return kDiskReadsPerTransaction * disk_reads_.get_added_microseconds() +
         kDiskWritesPerTransaction * disk_writes_.get_added_microseconds();
}

void MachineBudget::check_effect_of_decrease(Resource resource) {
  ResourceState& state = get_state(resource);
  const DelaySample sample{state.usage, measure_added_microseconds(resource)};
  if (sample.added_microseconds == 0) return;
  if (sample.usage <= kTestedUsageFraction * state.reference.usage) {
    if (sample.added_microseconds >= kUnchangedDelayFraction * state.reference.added_microseconds) {
      state.unrelated_microseconds = sample.added_microseconds;
    }
    state.reference = sample;
  } else if (sample.usage > state.reference.usage) {
    state.reference = sample;
  }
}

void MachineBudget::adjust_limit(Resource resource, double step, bool is_harmless) {
  if (!is_used(resource)) return;
  ResourceState& state = get_state(resource);
  const double limit = get_limit(resource);
  if (step < 0) check_effect_of_decrease(resource);
  const double reached_limit = state.usage / (state.is_throttled ? kThrottledReachedFraction : kReachedFraction);
  if (reached_limit < limit) {
    const bool is_oversubscribed = resource == Resource::kCpu && runnable_threads_ > kMaximumThreadsPerCore * limit;
    // The less of a limit is used, the less a slow tick says about it, and the next phase of a load may need it.
    if (step < 0 || limit >= get_initial_limit(resource)) step = std::min(step * state.usage / limit, 0.0);
    if (is_oversubscribed) step = std::min(step, kOversubscriptionStep);
  }
  if (step > 0 && limit < std::max(get_initial_limit(resource), state.peak_limit / 2)) {
    step *= kRecoveryFactor;
  } else if (step > 0 && is_harmless) {
    step = std::clamp(std::log(reached_limit / limit), step, kHarmlessFactor * step);
  }
  state.limit = std::max(limit * std::exp(step), kMinimumLimits[resource]);
}

double MachineBudget::get_initial_limit(Resource resource) const {
  const ResourceAmounts initial_limits{{std::max(kInitialCoreFraction * core_count_, kMinimumLimits[Resource::kCpu]),
                                        kInitialDiskBytesPerSecond, kInitialBytesPerSecond}};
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
