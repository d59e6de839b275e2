// Gives each loader the plan of a table before its first task of that table.
#pragma once

#include "bulk_load/driver/loader_pool.h"
#include "bulk_load/loader_messages.h"
#include "runtime/synchronization.h"

namespace sidedb {

// Belongs to the driver's loop. Loaders copy the plan from each other, a few at a time, so the driver's traffic does
// not grow with their number and no machine sends a burst. See journal/load-fixed-costs.md.
class PlanDistributor {
 public:
  PlanDistributor(LoaderPool& loaders, LoadId load, TablePlanPointer plan);

  uint64_t get_plan_hash() const { return plan_hash_; }
  // Does nothing if loader has the plan. After a failure, the task that needs the plan fails too.
  Task<> send_plan(LoaderHandle loader);

 private:
  static constexpr uint64_t kConcurrentTransferCount = 4;

  struct Receiver {
    Semaphore mutex{1};
    std::optional<uint64_t> failure_count;  // of the LoaderHandle that has the plan
  };

  LoaderPool& loaders_;
  const LoadId load_;
  const TablePlanPointer plan_;
  const uint64_t plan_hash_;
  std::map<size_t, Receiver> receivers_;  // by LoaderHandle::index
  std::optional<LoaderHandle> last_receiver_;
  Semaphore transfers_{kConcurrentTransferCount};
};

}  // namespace sidedb
