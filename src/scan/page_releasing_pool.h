// A thread pool whose idle threads hold no free heap pages.
#pragma once

#include "runtime/environment.h"
#include "runtime/loop_threads.h"

namespace sidedb {

// A thread keeps megabytes of free heap pages for itself, and most threads of a large pool are idle. So each releases
// its pages after a job that is long enough to have used many.
class PageReleasingPool final : public Executor {
 public:
  explicit PageReleasingPool(Executor& pool) : Executor(pool.get_environment()), pool_(pool) {}

  void post(Callback callback) override {
    pool_.post([job = std::move(callback)]() mutable {
      const TimePoint start_time = get_monotonic_time();
      std::exchange(job, nullptr)();
      if (get_monotonic_time() - start_time >= kLongJobDuration && release_thread_cache != nullptr)
        release_thread_cache();
    });
  }

 private:
  static constexpr Duration kLongJobDuration = 2ms;

  Executor& pool_;
};

}  // namespace sidedb
