#include "bulk_load/driver/loader_pool.h"

#include <algorithm>

#include "bulk_load/memory_budget.h"
#include "runtime/node.h"

namespace sidedb {
namespace {

constexpr Duration kHealthCheckInterval = 500ms;
constexpr Duration kHealthCheckTimeout = 4s;
// On the task connection a check waits behind streamed input, for a thread of idle priority.
constexpr Duration kConnectionCheckTimeout = 60s;
constexpr Duration kUnavailabilityTimeout = 20s;
constexpr std::ptrdiff_t kMaximumSearchedWaiters = 4096;

}  // namespace

LoaderPool::LoaderPool(std::vector<const NodeConfig*> loaders, size_t preferred_count)
    : preferred_count_(preferred_count) {
  std::map<std::string, size_t> host_indexes;
  for (const NodeConfig* config : loaders) {
    const size_t host_index = host_indexes.try_emplace(config->host, host_indexes.size()).first->second;
    loaders_.push_back({config, std::make_unique<RpcChannel>(config->get_bulk_address()), host_index});
  }
  host_core_counts_.resize(host_indexes.size());
}

Task<Result<LoaderPool::Slot>> LoaderPool::acquire_slot(std::vector<NodeName> candidates,
                                                        std::optional<size_t> home_index) {
  std::ranges::sort(candidates);
  return wait_for_slot({std::move(candidates)}, home_index);
}

Task<LoaderPool::Slot> LoaderPool::acquire_responsive_slot(std::vector<NodeName> candidates) {
  std::ranges::sort(candidates);
  SlotRequest request{std::move(candidates), /*waits_for_recovery=*/false};
  Result<Slot> slot = co_await wait_for_slot(std::move(request));
  co_return slot ? *std::move(slot) : Slot();
}

Task<Result<LoaderPool::Slot>> LoaderPool::wait_for_slot(SlotRequest request, std::optional<size_t> home_index) {
  const Waiter waiter{home_index};
  std::deque<Waiter>& queue = waiters_[std::move(request)];
  queue.push_back(waiter);
  // With a home, the stage's other tasks queue first, so that each loader can choose among all of them.
  if (queue.size() == 1) home_index ? post_assignment() : assign_slots();
  SIDEDB_CO_ASSIGN(const LoaderHandle loader, co_await waiter.loader);
  co_return Slot(this, SlotReleaser{shared_from_this(), loader});
}

LoaderPool::Slot LoaderPool::try_acquire_idle_slot(const std::vector<NodeName>& candidates) {
  if (is_closed_ || std::ranges::any_of(waiters_, [](const auto& entry) { return !entry.second.empty(); })) return {};
  const auto idle = std::ranges::find_if(loaders_, [&](const LoaderState& state) {
    return state.running_task_count == 0 && state.accepts_tasks() &&
           (candidates.empty() || std::ranges::count(candidates, state.config->name) > 0);
  });
  return idle == loaders_.end() ? Slot() : Slot(this, SlotReleaser{shared_from_this(), occupy_slot(*idle)});
}

bool LoaderPool::has_map_outputs(LoaderHandle loader) const {
  const LoaderState& state = loaders_[loader.index];
  return !is_closed_ && !state.failure_time && loader.failure_count >= state.first_intact_period &&
         loader.failure_count <= state.failure_count;
}

void LoaderPool::report_lost_outputs(LoaderHandle loader) {
  LoaderState& state = loaders_[loader.index];
  if (is_closed_ || loader.failure_count < state.first_intact_period) return;
  state.first_intact_period = state.failure_count + 1;
  abandon_tasks(state);
}

void LoaderPool::report_failure(LoaderHandle loader, const Error& error) {
  if (!is_current(loader)) return;
  error.code == ErrorCode::kTimeout ? abandon_tasks(loaders_[loader.index]) : report_lost_outputs(loader);
}

void LoaderPool::abandon_tasks(LoaderState& state) {
  ++state.failure_count;
  if (!state.failure_time) state.failure_time = get_monotonic_time();
  state.task_channel = std::make_unique<RpcChannel>(state.config->get_bulk_address());
  assign_slots();
}

void LoaderPool::exclude_loader(LoaderHandle loader, const Error& disk_error) {
  loaders_[loader.index].disk_error = disk_error;
  assign_slots();
}

std::vector<const NodeConfig*> LoaderPool::close() {
  is_closed_ = true;
  std::vector<const NodeConfig*> used_loaders;
  for (LoaderState& state : loaders_) {
    if (state.is_used) used_loaders.push_back(state.config);
    ++state.failure_count;
    state.task_channel.reset();
  }
  assign_slots();
  return used_loaders;
}

void LoaderPool::release_slot(size_t index) {
  --loaders_[index].running_task_count;
  // Posted, because slots are also released while a stopped node's coroutines are being destroyed.
  post_assignment();
}

void LoaderPool::post_assignment() {
  loop_.post([pool = weak_from_this()] {
    if (const auto live_pool = pool.lock()) live_pool->assign_slots();
  });
}

void LoaderPool::assign_slots() {
  for (auto& [request, queue] : waiters_) {
    while (!queue.empty()) {
      std::optional<Result<LoaderHandle>> loader = take_slot(request);
      if (!loader) break;
      const auto search_end = queue.begin() + (*loader ? std::min(kMaximumSearchedWaiters, std::ssize(queue)) : 0);
      auto waiter = std::find_if(queue.begin(), search_end,
                                 [&](const Waiter& other) { return other.home_index == (*loader)->index; });
      if (waiter == search_end) waiter = queue.begin();
      waiter->loader.set_value(*std::move(loader));
      queue.erase(waiter);
    }
  }
}

std::optional<Result<LoaderHandle>> LoaderPool::take_slot(const SlotRequest& request) {
  const auto& [sorted_candidates, waits_for_recovery] = request;
  if (is_closed_) return make_error(ErrorCode::kQueryCanceled, "the load has ended");
  LoaderState* least_busy = nullptr;
  const Error* disk_error = nullptr;
  size_t responsive_count = 0;
  TimePoint last_failure_time = TimePoint::min();
  std::vector<uint64_t> host_thread_counts(host_core_counts_.size());
  for (size_t i = 0; i < 2 * loaders_.size() && responsive_count < preferred_count_; ++i) {
    // The full loaders follow all others.
    const bool is_second_pass = i >= loaders_.size();
    LoaderState& state = loaders_[is_second_pass ? i - loaders_.size() : i];
    if (state.is_full != is_second_pass) continue;
    if (!sorted_candidates.empty() && !std::ranges::binary_search(sorted_candidates, state.config->name)) continue;
    if (state.disk_error) {
      disk_error = &*state.disk_error;
      continue;
    }
    if (state.failure_time) {
      last_failure_time = std::max(last_failure_time, *state.failure_time);
      continue;
    }
    const uint64_t core_count = host_core_counts_[state.host_index];
    if (core_count != 0 && host_thread_counts[state.host_index] >= core_count) continue;
    host_thread_counts[state.host_index] += state.config->settings.thread_count;
    ++responsive_count;
    if (state.running_task_count < count_task_slots(state.config->settings) &&
        (least_busy == nullptr || state.running_task_count < least_busy->running_task_count)) {
      least_busy = &state;
    }
  }
  if (responsive_count == 0 &&
      (!waits_for_recovery || last_failure_time + kUnavailabilityTimeout < get_monotonic_time())) {
    if (disk_error != nullptr) return *disk_error;
    return make_error(ErrorCode::kUnavailable, "no loader that can run the task has responded for {} s",
                      kUnavailabilityTimeout / 1s);
  }
  if (least_busy == nullptr) return std::nullopt;
  return occupy_slot(*least_busy);
}

std::map<NodeName, NodeName> LoaderPool::choose_substitutes(const std::vector<NodeName>& names) const {
  std::map<NodeName, NodeName> substitutes;
  for (const LoaderState& full : loaders_) {
    if (!full.disk_error || full.failure_time || std::ranges::count(names, full.config->name) == 0) continue;
    const uint64_t seed = compute_checksum(full.config->name);
    const auto best = std::ranges::max_element(loaders_, {}, [&](const LoaderState& state) {
      return std::pair(state.accepts_tasks(), compute_checksum(state.config->name, seed));
    });
    if (best->accepts_tasks()) substitutes.emplace(best->config->name, full.config->name);
  }
  return substitutes;
}

LoaderHandle LoaderPool::adopt_loader(const NodeName& name) {
  const auto state = std::ranges::find(loaders_, name, [](const LoaderState& loader) { return loader.config->name; });
  return state == loaders_.end() || is_closed_ ? LoaderHandle{0, UINT64_MAX} : start_health_checks(*state);
}

LoaderHandle LoaderPool::occupy_slot(LoaderState& state) {
  ++state.running_task_count;
  return start_health_checks(state);
}

LoaderHandle LoaderPool::start_health_checks(LoaderState& state) {
  const size_t index = &state - loaders_.data();
  if (!std::exchange(state.is_used, true)) {
    spawn(check_health(shared_from_this(), index));
    spawn(check_task_connection(shared_from_this(), index));
  }
  return {index, state.failure_count};
}

Task<> LoaderPool::check_health(std::shared_ptr<LoaderPool> pool, size_t index) {
  LoaderState& state = pool->loaders_[index];
  RpcChannel channel(state.config->get_rpc_address());
  for (co_await sleep_for(kHealthCheckInterval); !pool->is_closed_; co_await sleep_for(kHealthCheckInterval)) {
    const LoaderHandle loader{index, state.failure_count};
    const Result<NodeStatus> status = co_await channel.call(GetNodeStatus{}, kHealthCheckTimeout);
    if (!status) {
      pool->report_failure(loader, status.get_error());
    } else if (state.failure_time) {
      state.failure_time.reset();
      pool->assign_slots();
    }
  }
}

// A loader that lost power and restarted passes its health checks. Only traffic reveals that the connection on which
// its tasks are awaited no longer exists.
Task<> LoaderPool::check_task_connection(std::shared_ptr<LoaderPool> pool, size_t index) {
  const LoaderState& state = pool->loaders_[index];
  for (co_await sleep_for(kHealthCheckInterval); !pool->is_closed_; co_await sleep_for(kHealthCheckInterval)) {
    if (state.pending_call_count == 0) continue;
    std::ignore = co_await pool->call({index, state.failure_count}, GetNodeStatus{}, kConnectionCheckTimeout);
  }
}

}  // namespace sidedb
