#include "scan/fragments/output_store.h"

namespace sidedb {
namespace {

constexpr uint64_t kTargetReadBytes = uint64_t{512} << 10;
constexpr size_t kConcurrentReadCount = 8;

FragmentResult make_lost_input(const NodeName& worker, Error error) {
  return {FragmentOutcome::kInputLost, std::move(error), worker};
}

}  // namespace

WorkerLink& OutputStore::get_link(const NodeConfig& worker) {
  return links_.try_emplace(worker.name, cluster_, worker).first->second;
}

std::shared_ptr<ExchangeBuffer> OutputStore::create_output(FragmentId id) {
  const auto destroy_buffer = [this](ExchangeBuffer* pointer) {
    std::unique_ptr<ExchangeBuffer> buffer(pointer);
    --metrics_.held_outputs;
    if (!buffer->has_spilled()) return;
    ++metrics_.spilled_outputs;
    disk_pool_.post([buffer = std::move(buffer)]() mutable { buffer.reset(); });
  };
  ++metrics_.held_outputs;
  return outputs_[id] = {engine_.create_exchange_buffer().release(), destroy_buffer};
}

const ExchangeBuffer* OutputStore::find_output(FragmentId id) const {
  const auto output = outputs_.find(id);
  return output == outputs_.end() ? nullptr : output->second.get();
}

Task<Result<ExchangeSegments>> OutputStore::read_local_output(ReadFragmentOutput request) {
  if (!outputs_.contains(request.id))
    co_return make_error(ErrorCode::kUnavailable, "{} does not have the output of fragment {}", own_name_, request.id);
  const auto read_segments = [&request, buffer = outputs_[request.id]] {
    return buffer->read_segments(request.buckets, request.position, kTargetReadBytes);
  };
  if (outputs_[request.id]->has_spilled()) co_return co_await run_blocking(disk_pool_, read_segments);
  co_return read_segments();
}

Task<Result<ExchangeSegments>> OutputStore::read_output(const NodeName& worker, ReadFragmentOutput request,
                                                        Duration grace_period) {
  if (worker == own_name_) co_return co_await read_local_output(request);
  SIDEDB_CO_ASSIGN(const NodeConfig* node, cluster_.get_node(worker));
  co_return co_await get_link(*node).call_while_alive(request, grace_period);
}

Task<FragmentResult> OutputStore::copy_output(WorkerLink& worker, FragmentId id, FragmentResult result,
                                              Duration grace_period) {
  const std::shared_ptr<ExchangeBuffer> buffer = create_output(id);
  ExchangeSegments part{.is_last = result.segments.has_value()};
  if (result.segments) part.segments = *std::exchange(result.segments, std::nullopt);
  while (outputs_.contains(id)) {
    for (const ExchangeSegment& segment : part.segments) {
      if (buffer->try_add_segment(segment)) continue;
      const Status status = co_await run_blocking(disk_pool_, [&] { return buffer->add_segment(segment); });
      if (!status) co_return FragmentResult{FragmentOutcome::kFailed, status.get_error()};
    }
    if (part.is_last) co_return result;
    Result<ExchangeSegments> next =
        co_await worker.call_while_alive(ReadFragmentOutput{id, kAllBuckets, part.next_position}, grace_period);
    if (!next) co_return make_lost_input(worker.get_name(), next.get_error());
    part = *std::move(next);
  }
  co_return FragmentResult{FragmentOutcome::kDropped};
}

Task<FragmentResult> OutputStore::feed_input(std::shared_ptr<ExchangeInputs> queues, FragmentInput input) {
  for (SegmentBytes& segment : input.segments) {
    if (!co_await queues->add_segment(input.reader, std::move(segment))) co_return FragmentResult();
  }
  std::vector<Task<FragmentResult>> reads;
  while (reads.size() < std::min(input.outputs.size(), kConcurrentReadCount))
    reads.push_back(feed_outputs(*queues, input));
  for (FragmentResult& result : co_await wait_for_all(std::move(reads))) {
    if (result.outcome != FragmentOutcome::kFinished) co_return std::move(result);
  }
  co_return FragmentResult();
}

Task<FragmentResult> OutputStore::feed_outputs(ExchangeInputs& queues, FragmentInput& input) {
  while (!input.outputs.empty()) {
    const OutputReference output = std::move(input.outputs.back());
    input.outputs.pop_back();
    for (ExchangeSegments part; !part.is_last;) {
      Result<ExchangeSegments> next =
          co_await read_output(output.worker, {output.fragment, input.buckets, part.next_position},
                               std::chrono::milliseconds(input.grace_period_ms));
      if (!next) {
        input.outputs.clear();
        co_return make_lost_input(output.worker, next.get_error());
      }
      part = *std::move(next);
      for (ExchangeSegment& segment : part.segments) {
        if (!co_await queues.add_segment(input.reader, std::move(segment.bytes))) co_return FragmentResult();
      }
    }
  }
  co_return FragmentResult();
}

}  // namespace sidedb
