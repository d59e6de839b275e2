// Runs a task on one of the loaders that can read an imported file.
#pragma once

#include "bulk_load/driver/input_listing.h"
#include "bulk_load/driver/retry_limit.h"

namespace sidedb {

// Repeats the task after a failure of its loader. Sets loader to the one of the last attempt.
template <typename Request>
Task<Result<typename Request::Response>> run_import_task(LoadContext& context, const ListedFile& listed,
                                                         Request request, LoaderHandle& loader) {
  for (RetryLimit retry_limit;;) {
    SIDEDB_CO_ASSIGN(const LoaderPool::Slot slot, co_await context.loaders->acquire_slot(listed.readers));
    loader = LoaderPool::get_loader(slot);
    auto response = co_await context.loaders->call(loader, request);
    if (response || !LoaderPool::is_task_retryable(response.get_error().code)) co_return response;
    retry_limit.record_failure(response.get_error());
    SIDEDB_CO_TRY(co_await retry_limit.end_round());
  }
}

}  // namespace sidedb
