#include "scan/fragments/fragment_runner.h"

namespace sidedb {
namespace {

constexpr Duration kLeaseCheckInterval = 2s;
constexpr size_t kMaximumMemoryRetryCount = 3;
// A loop that is runnable for more of the time receives batches more slowly than the page servers send them.
constexpr double kSaturatedLoopShare = 0.75;

}  // namespace

void FragmentRunner::add_handlers(RpcServer& server) {
  server.add_handler<RunFragment>([this](RunFragment request) -> Task<Result<FragmentResult>> {
    co_return co_await serve_fragment(std::move(request));
  });
  server.add_handler<ShrinkFragment>(
      [this](ShrinkFragment request) -> Task<Result<ShrinkFragment::Response>> { co_return shrink_fragment(request); });
  server.add_handler<ReadFragmentOutput>(std::bind_front(&OutputStore::read_local_output, &outputs_));
  server.add_handler<RenewFragments>([this](RenewFragments request) -> Task<Status> {
    for (const FragmentId id : request.ids) {
      if (lease_ends_.contains(id)) lease_ends_[id] = get_monotonic_time() + kFragmentLease;
    }
    co_return Ok{};
  });
  server.add_handler<ReleaseFragments>([this](ReleaseFragments request) -> Task<Status> {
    for (const FragmentId id : request.ids) release_fragment(id);
    co_return Ok{};
  });
}

Task<> FragmentRunner::drop_expired_fragments() {
  for (;;) {
    co_await sleep_for(kLeaseCheckInterval);
    std::vector<FragmentId> expired_ids;
    for (const auto& [id, end_time] : lease_ends_) {
      if (end_time < get_monotonic_time()) expired_ids.push_back(id);
    }
    for (const FragmentId id : expired_ids) release_fragment(id);
  }
}

ShrinkFragment::Response FragmentRunner::shrink_fragment(const ShrinkFragment& request) {
  const auto entry = executions_.find(request.id);
  if (entry == executions_.end() || !entry->second->scan) return {};
  Execution& execution = *entry->second;
  std::vector<KeyRange> removed_ranges = execution.scan->remove_ranges(request.ranges);
  execution.scan_ranges[0] = subtract_ranges(std::move(execution.scan_ranges[0]), removed_ranges);
  return {std::move(removed_ranges), execution.scan->list_ranges(),
          loop_load_.measure_runnable_share() < kSaturatedLoopShare && !execution.scan->has_backlog()};
}

void FragmentRunner::release_fragment(FragmentId id) {
  lease_ends_.erase(id);
  outputs_.drop_output(id);
  const auto entry = executions_.find(id);
  if (entry == executions_.end()) return;
  Execution& execution = *entry->second;
  execution.early_result = FragmentResult{FragmentOutcome::kDropped};
  if (execution.fragment) execution.fragment->interrupt({ErrorCode::kQueryCanceled, "the fragment was released"});
}

Task<FragmentResult> FragmentRunner::serve_fragment(RunFragment request) {
  const FragmentId id = request.id;
  lease_ends_[id] = get_monotonic_time() + kFragmentLease;
  FragmentResult result = co_await run_fragment(std::move(request), nullptr);
  const ExchangeBuffer* output = outputs_.find_output(id);
  if (output != nullptr && result.summary.size_bytes <= kSmallOutputBytes && !output->has_spilled())
    result.segments = output->read_segments(kAllBuckets, 0, UINT64_MAX)->segments;
  if (output == nullptr || result.segments) release_fragment(id);
  co_return result;
}

Task<FragmentResult> FragmentRunner::run_fragment(RunFragment request, SnapshotPointer snapshot) {
  if (request.is_backup && executions_.size() > thread_count_) co_return FragmentResult{FragmentOutcome::kDropped};
  const auto execution = executions_[request.id] = std::make_shared<Execution>();
  execution->scan_ranges = std::move(request.scan_ranges);
  ++metrics_.active_fragments;
  Status status = co_await execute_plan(request, snapshot, execution, /*spills_early=*/false);
  // Which of several fragments finds the memory exhausted is chance, so those that did try again one after the other.
  for (size_t count = 0; count < kMaximumMemoryRetryCount; ++count) {
    if (!status.has_error(ErrorCode::kOutOfMemory) || (executions_.size() == 1 && count > 0)) break;
    if (has_reason(status.get_error(), kAggregateStatesTooLarge)) break;  // the coordinator chooses another plan
    const Semaphore::Permit turn = co_await memory_retry_.acquire();
    status = co_await execute_plan(request, snapshot, execution, /*spills_early=*/true);
  }
  --metrics_.active_fragments;
  executions_.erase(request.id);
  if (!status || execution->early_result) {
    outputs_.drop_output(request.id);
    co_return execution->early_result ? *execution->early_result
                                      : FragmentResult{FragmentOutcome::kFailed, status.get_error()};
  }
  const ExchangeSummary summary = outputs_.find_output(request.id)->get_summary();
  ++metrics_.completed_fragments;
  metrics_.exchanged_bytes += summary.size_bytes;
  co_return FragmentResult{.summary = summary};
}

Task<Status> FragmentRunner::execute_plan(const RunFragment& request, SnapshotPointer snapshot,
                                          std::shared_ptr<Execution> execution, bool spills_early) {
  if (!snapshot && request.lsn) {
    SIDEDB_CO_ASSIGN(snapshot, co_await snapshots_.borrow_snapshot(request.lsn, request.catalog_lsn));
  }
  if (request.is_shrinkable)
    snapshot = execution->scan = std::make_shared<ShrinkableScan>(std::move(snapshot), execution->scan_ranges[0]);
  const Semaphore::Permit thread = co_await threads_.acquire();
  if (execution->early_result) co_return Ok{};
  const auto queues = std::make_shared<ExchangeInputs>();
  for (const FragmentInput& input : request.inputs) queues->add_reader(input.reader, input.expected_bytes, input.bound);
  execution->fragment = engine_.create_fragment({request.plan, std::move(snapshot), execution->scan_ranges, queues,
                                                 outputs_.create_output(request.id), spills_early});
  for (const FragmentInput& input : request.inputs) spawn(feed_fragment(queues, input, execution));
  const Status status =
      co_await run_blocking(pool_, [&fragment = *execution->fragment] { return fragment.run_to_completion(); });
  queues->close_inputs();
  execution->fragment.reset();
  co_return status;
}

Task<> FragmentRunner::feed_fragment(std::shared_ptr<ExchangeInputs> queues, FragmentInput input,
                                     std::shared_ptr<Execution> execution) {
  const ReaderId reader = input.reader;
  FragmentResult result = co_await outputs_.feed_input(queues, std::move(input));
  if (result.outcome == FragmentOutcome::kFinished) {
    queues->finish_input(reader, Ok{});
  } else if (execution->fragment && !execution->early_result) {
    execution->fragment->interrupt(result.error);
    execution->early_result = std::move(result);
  } else {
    queues->finish_input(reader, result.error);
  }
}

}  // namespace sidedb
