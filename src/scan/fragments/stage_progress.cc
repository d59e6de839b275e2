#include "scan/fragments/stage_progress.h"

#include <ranges>

namespace sidedb {
namespace {

// A larger input is read with flow control.
constexpr uint64_t kMaximumInlineInputBytes = uint64_t{512} << 10;

FragmentInput build_input(ReaderId reader, const StageProgress& producer, BucketSet buckets,
                          const QueryWorkers& workers, WorkerIndex target, const OutputStore& local_outputs) {
  FragmentInput input{reader, producer.stage.bucket_count > 0 ? buckets : kAllBuckets};
  input.grace_period_ms = workers.compute_grace_period() / 1ms;
  InputBound& bound = input.bound.emplace();
  uint64_t inline_bytes = 0;
  // Each consumer starts at another producer.
  for (const size_t index : std::views::iota(size_t{0}, producer.outputs.size()) | std::views::reverse) {
    const FragmentOutput& output = producer.outputs[(index + target) % producer.outputs.size()];
    const BucketSet needed_buckets = output.summary.buckets & input.buckets;
    if (needed_buckets == 0) continue;
    const uint64_t size_bytes =
        output.summary.size_bytes * std::popcount(needed_buckets) / std::popcount(output.summary.buckets);
    input.expected_bytes += size_bytes;
    bound.row_count += output.summary.row_count;
    bound.uncompressed_bytes += output.summary.uncompressed_bytes;
    const ExchangeBuffer* buffer = local_outputs.find_output(output.id);
    if (buffer != nullptr && !buffer->has_spilled() && inline_bytes + size_bytes <= kMaximumInlineInputBytes) {
      Result<ExchangeSegments> part = buffer->read_segments(input.buckets, 0, kMaximumInlineInputBytes);
      if (part && part->is_last) {
        for (ExchangeSegment& segment : part->segments)
          inline_bytes += input.segments.emplace_back(std::move(segment.bytes))->size();
        continue;
      }
    }
    input.outputs.push_back({workers.get_name(output.holder), output.id});
  }
  return input;
}

}  // namespace

bool StageProgress::has_unfinished_items(size_t item_count) const {
  return !items ||
         !std::ranges::all_of(*items | std::views::take(std::min(item_count, items->size())), &WorkItem::is_done);
}

void StageProgress::discard_outputs(QueryWorkers& workers, absl::FunctionRef<bool(const FragmentOutput&)> predicate) {
  discard_count += std::erase_if(outputs, [&](const FragmentOutput& output) {
    if (!predicate(output)) return false;
    for (const size_t item : output.items) (*items)[item].is_done = false;
    workers.release_fragment(output.id);
    return true;
  });
}

bool StageProgress::discard_lost_outputs(QueryWorkers& workers) {
  const size_t output_count = outputs.size();
  discard_outputs(workers, [&](const FragmentOutput& output) { return !workers.is_usable(output.holder); });
  return outputs.size() < output_count;
}

RunFragment build_fragment_request(const StageProgress& stage, std::span<const size_t> items,
                                   const std::deque<StageProgress>& inputs, const QueryWorkers& workers,
                                   WorkerIndex target, const OutputStore& local_outputs) {
  RunFragment request{.plan = stage.stage.plan, .is_shrinkable = stage.is_shrinkable()};
  request.scan_ranges.resize(stage.stage.divided_tables.size());
  BucketSet buckets = 0;
  for (const size_t index : items) {
    const WorkItem& item = (*stage.items)[index];
    for (const KeyRange& range : item.ranges) request.scan_ranges[item.table_index].push_back(range);
    buckets |= item.buckets;
  }
  for (const auto& [reader, stage_index] : stage.stage.inputs)
    request.inputs.push_back(build_input(reader, inputs[stage_index], buckets, workers, target, local_outputs));
  return request;
}

}  // namespace sidedb
