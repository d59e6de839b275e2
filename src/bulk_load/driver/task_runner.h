// Runs the tasks of one stage on loaders, and gives a straggler a spare attempt on an idle one.
#pragma once

#include "bulk_load/driver/plan_distributor.h"

namespace sidedb {

template <typename Request>
struct AttemptOutcome {
  LoaderHandle loader;
  uint32_t attempt = 0;
  Result<typename Request::Response> result;
};

// Belongs to the pool's event loop. An attempt that has lost keeps its slot until it ends, and may outlive the runner.
template <typename Request>
class TaskRunner {
 public:
  using Outcome = AttemptOutcome<Request>;

  // Returns the outcome of the attempt that ends first. make_request(attempt) returns a Task<Result<Request>>.
  // attempt_count numbers the attempts. A spare runs on one of candidates, or on any loader if that is empty. If plan
  // is not null, each attempt first sends it to its loader.
  Task<Result<Outcome>> run_task(LoaderPool::Slot slot, std::vector<NodeName> candidates, uint32_t& attempt_count,
                                 auto make_request, std::shared_ptr<PlanDistributor> plan = nullptr) {
    LoaderPool& pool = *slot;
    const Future<Outcome> first_outcome;
    const TimePoint start_time = get_monotonic_time();
    for (size_t started_count = 0;;) {
      if (slot) {
        const uint32_t attempt = attempt_count++;
        SIDEDB_CO_ASSIGN(Request request, co_await make_request(attempt));
        spawn(run_attempt(std::exchange(slot, {}), attempt, std::move(request), plan, first_outcome));
        running_count_ += ++started_count == 1;
      }
      std::optional<Outcome> outcome = co_await first_outcome.wait_for(kCheckInterval);
      const Duration elapsed = get_monotonic_time() - start_time;
      if (outcome) {
        --running_count_;
        if (outcome->result && started_count == 1) record_success(elapsed);
        co_return *std::move(outcome);
      }
      if (started_count == 1 && is_straggler(elapsed)) slot = pool.try_acquire_idle_slot(candidates);
    }
  }

 private:
  static constexpr Duration kCheckInterval = 250ms;
  static constexpr Duration kMinimumStragglerTime = 2s;

  static Task<> run_attempt(LoaderPool::Slot slot, uint32_t attempt, Request request,
                            std::shared_ptr<PlanDistributor> plan, Future<Outcome> outcome) {
    const LoaderHandle loader = LoaderPool::get_loader(slot);
    if (plan) co_await plan->send_plan(loader);
    auto result = co_await slot->call(loader, std::move(request));
    outcome.set_value({loader, attempt, std::move(result)});
  }

  void record_success(Duration duration) {
    ++success_count_;
    longest_duration_ = std::max(longest_duration_, duration);
  }

  // A stage whose tasks are all slow, as beside transactions, has no straggler.
  bool is_straggler(Duration elapsed) const {
    return running_count_ * 3 <= success_count_ && elapsed > std::max(kMinimumStragglerTime, 3 * longest_duration_);
  }

  size_t running_count_ = 0;
  size_t success_count_ = 0;
  Duration longest_duration_{};
};

}  // namespace sidedb
