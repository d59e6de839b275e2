#include "bulk_load/driver/plan_distributor.h"

namespace sidedb {
namespace {

// A loader that takes longer is probably paused, and the others do not wait for it.
constexpr Duration kMaximumTransferTurn = 250ms;

Task<Status> store_plan(std::shared_ptr<LoaderPool> loaders, LoaderHandle loader, StoreTablePlan request,
                        TablePlanPointer plan) {
  const Status status = co_await loaders->call(loader, request);
  if (!status.has_error(ErrorCode::kUndefinedObject)) co_return status;
  request.source = std::move(plan);
  co_return co_await loaders->call(loader, std::move(request));
}

}  // namespace

PlanDistributor::PlanDistributor(LoaderPool& loaders, LoadId load, TablePlanPointer plan)
    : loaders_(loaders), load_(load), plan_(std::move(plan)), plan_hash_(compute_checksum(serialize(*plan_))) {}

Task<> PlanDistributor::send_plan(LoaderHandle loader) {
  Receiver& receiver = receivers_[loader.index];
  const Semaphore::Permit lock = co_await receiver.mutex.acquire();
  if (receiver.failure_count == loader.failure_count) co_return;

  Semaphore::Permit turn = co_await transfers_.acquire();
  StoreTablePlan request{load_, plan_hash_, plan_};
  if (last_receiver_ && loaders_.is_current(*last_receiver_)) request.source = loaders_.get_name(*last_receiver_);
  const Future<Status> transfer =
      start_task(store_plan(loaders_.shared_from_this(), loader, std::move(request), plan_));
  std::optional<Status> status = co_await transfer.wait_for(kMaximumTransferTurn);
  if (!status) {
    turn.reset();
    status = co_await transfer;
  }
  if (*status) {
    receiver.failure_count = loader.failure_count;
    last_receiver_ = loader;
  }
}

}  // namespace sidedb
