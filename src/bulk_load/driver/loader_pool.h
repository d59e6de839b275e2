// The loaders as one load sees them: which of them respond, and which can take another task.
#pragma once

#include <deque>

#include "runtime/rpc.h"

namespace sidedb {

// A loader during one period without a failure.
struct LoaderHandle {
  size_t index = 0;
  uint64_t failure_count = 0;
};

// Belongs to one event loop and is owned by shared pointers, because its health checks run until close().
class LoaderPool : public std::enable_shared_from_this<LoaderPool> {
 public:
  // The right to run one task on a loader, which ends with the slot.
  struct SlotReleaser {
    std::shared_ptr<LoaderPool> owner;
    LoaderHandle loader;
    void operator()(LoaderPool* pool) const { pool->release_slot(loader.index); }
  };
  using Slot = std::unique_ptr<LoaderPool, SlotReleaser>;
  static LoaderHandle get_loader(const Slot& slot) { return slot.get_deleter().loader; }

  // Tasks go to the first preferred_count of loaders that respond; the others are spares.
  LoaderPool(std::vector<const NodeConfig*> loaders, size_t preferred_count);

  // Waits for a slot on one of candidates, or on any loader if it is empty. kUnavailable if none of them has responded
  // for a while; kDiskFull if the disks of those that respond are full; kQueryCanceled after close(). A loader with a
  // free slot first takes the tasks that name it as home_index, and otherwise any.
  Task<Result<Slot>> acquire_slot(std::vector<NodeName> candidates, std::optional<size_t> home_index = {});
  // Waits for a slot on one of candidates. Null as soon as none of them accepts tasks, and after close().
  Task<Slot> acquire_responsive_slot(std::vector<NodeName> candidates);
  Task<Slot> acquire_slot_on(LoaderHandle loader) { return acquire_responsive_slot({get_name(loader)}); }
  // A slot on one of candidates that runs no task. Null if there is none, or if tasks wait for slots.
  Slot try_acquire_idle_slot(const std::vector<NodeName>& candidates);

  // For each of names that responds but has a full disk, one loader that accepts tasks. Maps those to their elements of
  // names. The choice changes only if that loader fails.
  std::map<NodeName, NodeName> choose_substitutes(const std::vector<NodeName>& names) const;

  // For a loader that holds map outputs of an earlier driver. The handle of an unknown name never has any.
  LoaderHandle adopt_loader(const NodeName& name);

  void set_preferred_count(size_t count) { preferred_count_ = count; }
  // From then on, a host's tasks go to as few of its loaders as its cores keep busy. Those reuse their memory and
  // connections, whereas each further loader would take page faults and handshakes. Zero means no limit.
  void set_host_core_count(LoaderHandle loader, uint64_t count) {
    host_core_counts_[loaders_[loader.index].host_index] = count;
  }
  // The loader would spill further map outputs, so other loaders take its place if there are any.
  void mark_as_full(LoaderHandle loader) { loaders_[loader.index].is_full = true; }
  void clear_full_marks() {
    for (LoaderState& state : loaders_) state.is_full = false;
  }

  // Waits as long as the loader passes its health checks. An error for which is_task_retryable() holds is recorded.
  template <typename Request>
  Task<Result<typename Request::Response>> call(LoaderHandle loader, Request request, Duration timeout = kTaskTimeout) {
    // The streamed input of all slots can exceed the send queue, which is no failure of the loader.
    const TimePoint deadline = get_monotonic_time() + timeout;
    while (is_current(loader) && loaders_[loader.index].task_channel->is_congested() &&
           get_monotonic_time() < deadline) {
      co_await sleep_for(kCongestionPollInterval);
    }
    if (!is_current(loader)) co_return make_error(ErrorCode::kUnavailable, "{} has failed", get_name(loader));
    // The request can be large, so it is freed as soon as it has been serialized.
    auto response = loaders_[loader.index].task_channel->call(std::exchange(request, {}), timeout);
    ++loaders_[loader.index].pending_call_count;
    auto result = co_await response;
    --loaders_[loader.index].pending_call_count;
    if (!result && is_loader_failure(result.get_error().code)) report_failure(loader, result.get_error());
    if (result.has_error(ErrorCode::kDiskFull)) exclude_loader(loader, result.get_error());
    // The caller keeps its slot meanwhile, so that the next task is not refused as well.
    if (result.has_error(ErrorCode::kInsufficientResources)) co_await sleep_for(100ms);
    co_return result;
  }

  // True if the task may succeed on another loader, or later.
  static bool is_task_retryable(ErrorCode code) {
    return is_loader_failure(code) || code == ErrorCode::kInsufficientResources || code == ErrorCode::kDiskFull;
  }

  bool is_current(LoaderHandle loader) const { return loaders_[loader.index].failure_count == loader.failure_count; }
  bool is_responsive(LoaderHandle loader) const { return loaders_[loader.index].accepts_tasks(); }
  const NodeName& get_name(LoaderHandle loader) const { return loaders_[loader.index].config->name; }
  const std::string& get_host(LoaderHandle loader) const { return loaders_[loader.index].config->host; }
  // Whether the outputs of the map tasks that ran during loader's period can be fetched.
  bool has_map_outputs(LoaderHandle loader) const;
  // Abandons the loader's running tasks and map outputs, unless those of that period are known to be lost already.
  void report_lost_outputs(LoaderHandle loader);

  // Fails all pending and later calls. Returns the loaders that were given tasks.
  std::vector<const NodeConfig*> close();

 private:
  static constexpr Duration kTaskTimeout = 30min;
  static constexpr Duration kCongestionPollInterval = 5ms;

  struct LoaderState {
    const NodeConfig* config = nullptr;
    std::unique_ptr<RpcChannel> task_channel;
    size_t host_index = 0;
    uint64_t failure_count = 0;
    uint64_t first_intact_period = 0;       // the map outputs of handles with a smaller failure_count are lost
    std::optional<TimePoint> failure_time;  // set while it does not respond
    size_t running_task_count = 0;
    size_t pending_call_count = 0;
    bool is_used = false;
    bool is_full = false;
    std::optional<Error> disk_error;  // once set, it gets no further task of this load, but keeps its map outputs

    bool accepts_tasks() const { return !failure_time && !disk_error; }
  };
  struct SlotRequest {
    std::vector<NodeName> sorted_candidates;
    bool waits_for_recovery = true;  // of candidates that do not respond

    auto operator<=>(const SlotRequest&) const = default;
  };
  struct Waiter {
    std::optional<size_t> home_index;
    Future<Result<LoaderHandle>> loader;
  };

  static bool is_loader_failure(ErrorCode code) {
    return code == ErrorCode::kUnavailable || code == ErrorCode::kTimeout || code == ErrorCode::kIoError ||
           code == ErrorCode::kDataCorrupted;
  }

  // A loader that only timed out, such as one without CPU time, has its map outputs again once it responds.
  void report_failure(LoaderHandle loader, const Error& error);
  // It gets tasks again after its next health check.
  void abandon_tasks(LoaderState& state);
  void exclude_loader(LoaderHandle loader, const Error& disk_error);
  LoaderHandle start_health_checks(LoaderState& state);
  Task<Result<Slot>> wait_for_slot(SlotRequest request, std::optional<size_t> home_index = {});
  LoaderHandle occupy_slot(LoaderState& state);
  void release_slot(size_t index);
  void post_assignment();
  void assign_slots();
  // nullopt if the task must wait.
  std::optional<Result<LoaderHandle>> take_slot(const SlotRequest& request);
  static Task<> check_health(std::shared_ptr<LoaderPool> pool, size_t index);
  static Task<> check_task_connection(std::shared_ptr<LoaderPool> pool, size_t index);

  EventLoop& loop_ = get_current_loop();
  std::vector<LoaderState> loaders_;
  size_t preferred_count_;
  std::map<SlotRequest, std::deque<Waiter>> waiters_;
  std::vector<uint64_t> host_core_counts_;  // zero if unknown
  bool is_closed_ = false;
};

}  // namespace sidedb
