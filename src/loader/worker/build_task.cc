#include "loader/worker/build_task.h"

#include "loader/worker/partition_sorter.h"
#include "loader/worker/segment_uploader.h"
#include "runtime/bulk_pacing.h"
#include "runtime/node.h"
#include "storage/key_order.h"
#include "storage/segment_builder.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumQueuedTaskCount = 64;
constexpr size_t kConcurrentFetchCount = 8;
// A busy source may be slow, so the timeout is long, and health checks tell it from one that is paused or cut off.
constexpr Duration kFetchTimeout = 60s;
constexpr Duration kHealthCheckInterval = 1s;
constexpr Duration kHealthCheckTimeout = 3s;

static_assert(kSegmentPartBytes == kUploadPartBytes);

// Keeps segments in memory until they are uploaded.
class SegmentCollector : public SegmentSink {
 public:
  Status write_part(uint64_t /*offset*/, std::string_view part) override {
    open_segment_.parts.emplace_back(part);
    open_segment_.object.checksum = extend_object_checksum(open_segment_.object.checksum, part);
    return Ok{};
  }

  Status finish_segment(const SegmentSummary& summary) override {
    open_segment_.object.range = summary.range;
    open_segment_.object.row_count = summary.row_count;
    open_segment_.object.size_bytes = summary.size_bytes;
    finished_segments_.push_back(std::exchange(open_segment_, {}));
    return Ok{};
  }

  bool has_segments() const { return !finished_segments_.empty(); }
  std::vector<BuiltSegment> take_segments() { return std::exchange(finished_segments_, {}); }

 private:
  BuiltSegment open_segment_;
  std::vector<BuiltSegment> finished_segments_;
};

class BuildTask {
 public:
  BuildTask(TaskResources& resources, RpcChannelPool& channels, BuildPartition request)
      : resources_(resources),
        channels_(channels),
        request_(std::move(request)),
        builder_(collector_, {.target_segment_bytes = resources.budget.task_bytes / 4}) {}

  Task<Result<BuildResult>> run() {
    SIDEDB_CO_ASSIGN(CodedColumns coded_columns, parse_shared_dictionaries(request_.shared_dictionaries));
    builder_.set_coded_columns(std::move(coded_columns));
    const uint64_t sort_bytes = std::min(request_.size.entry_bytes + request_.size.entry_count * kSortBytesPerEntry,
                                         resources_.budget.get_maximum_sort_bytes());
    SIDEDB_CO_ASSIGN(
        Semaphore::Permit memory,
        co_await resources_.admit_task(request_.load, /*input_bytes=*/0, MemoryBudget::get_build_bytes(sort_bytes)));
    sorter_.emplace(resources_.spill_directory, sort_bytes).reserve_entries(request_.size.entry_count);
    SIDEDB_CO_TRY(co_await fetch_entries());
    if (!result_.failed_sources.empty()) co_return std::move(result_);

    SIDEDB_CO_TRY(co_await run_blocking(resources_.compute_pool, [&] { return sorter_->finish(); }));
    if (!request_.located_key.empty()) {
      SIDEDB_CO_TRY(co_await run_blocking(resources_.compute_pool, [&] { return locate_record(); }));
    }
    while (sorter_) {
      SIDEDB_CO_TRY(co_await run_blocking(resources_.compute_pool, [&] { return build_next_segment(); }));
      if (result_.duplicate_key) break;
      if (!sorter_) memory.reset();
      if (const Status status = co_await upload_segments(); !status) {
        result_.upload_error = status.get_error();
        break;
      }
    }
    co_return std::move(result_);
  }

 private:
  using FetchResult = Result<FetchShuffleBlocks::Response>;

  // Stops at the first round of fetches in which a source fails.
  Task<Status> fetch_entries() {
    // Tasks start at different sources, so that they do not all queue at the same loader.
    std::deque<uint32_t> pending_sources;
    for (size_t i = 0; i < request_.sources.size(); ++i) {
      pending_sources.push_back((request_.task * kConcurrentFetchCount + i) % request_.sources.size());
    }
    while (!pending_sources.empty() && result_.failed_sources.empty()) {
      std::vector<uint32_t> sources;
      std::vector<Task<FetchResult>> fetches;
      for (; !pending_sources.empty() && sources.size() < kConcurrentFetchCount; pending_sources.pop_front()) {
        sources.push_back(pending_sources.front());
        fetches.push_back(fetch_blocks(request_.sources[sources.back()]));
      }
      const std::vector<FetchResult> results = co_await wait_for_all(std::move(fetches));
      SIDEDB_CO_TRY(co_await run_blocking(resources_.compute_pool, [&]() -> Status {
        for (size_t i = 0; i < sources.size(); ++i) SIDEDB_TRY(add_blocks(sources[i], results[i]));
        return Ok{};
      }));
      std::ranges::copy_if(sources, std::back_inserter(pending_sources),
                           [&](uint32_t source) { return !request_.sources[source].outputs.empty(); });
    }
    co_return Ok{};
  }

  Task<FetchResult> fetch_blocks(const ShuffleSource& source) {
    SIDEDB_CO_ASSIGN(const NodeConfig* node, resources_.cluster.get_node(source.loader));
    const FetchShuffleBlocks request{request_.load, request_.partition, source.outputs};
    const Future<FetchResult> response =
        start_task(channels_.get_channel(node->get_bulk_address()).call(request, kFetchTimeout));
    while (true) {
      if (auto blocks = co_await response.wait_for(kHealthCheckInterval)) co_return *std::move(blocks);
      SIDEDB_CO_TRY(co_await channels_.get_channel(node->get_rpc_address()).call(GetNodeStatus{}, kHealthCheckTimeout));
    }
  }

  // Blocks. Removes the fetched outputs from the source's list, or records the source as failed.
  Status add_blocks(uint32_t source, const FetchResult& blocks) {
    std::vector<MapOutputId>& outputs = request_.sources[source].outputs;
    if (!blocks || blocks->empty() || blocks->size() > outputs.size()) {
      result_.failed_sources.push_back(source);
      return Ok{};
    }
    outputs.erase(outputs.begin(), outputs.begin() + std::ssize(*blocks));
    for (const std::string& block : *blocks) {
      if (request_.sources[source].loader != resources_.loader_name) resources_.shuffled_bytes += block.size();
      Result<std::string> entries = decode_shuffle_block(block);
      if (!entries) {
        result_.failed_sources.push_back(source);
        break;
      }
      SIDEDB_TRY(sorter_->add_entries(*std::move(entries)));
    }
    return Ok{};
  }

  // Blocks, and destroys the sorter.
  Status locate_record() {
    while (true) {
      SIDEDB_ASSIGN(const ShuffleEntry* entry, sorter_->read_next());
      if (entry == nullptr || entry->key > request_.located_key) break;
      if (entry->key == request_.located_key && entry->origin > result_.located_record) {
        result_.located_record = entry->origin;
      }
    }
    sorter_.reset();
    return Ok{};
  }

  // Blocks. Destroys the sorter after its last entry.
  Status build_next_segment() {
    for (size_t entry_count = 0; !collector_.has_segments(); ++entry_count) {
      if (entry_count % kRowsPerPacingCall == 0) pace_bulk_thread();
      SIDEDB_ASSIGN(const ShuffleEntry* entry, sorter_->read_next());
      if (entry == nullptr) {
        sorter_.reset();
        if (held_row_) SIDEDB_TRY(append_row(*held_row_));
        return builder_.finish();
      }
      if (compare_keys(entry->key, previous_key_) == 0) [[unlikely]] {
        ++result_.dropped_entry_count;
        // An index entry ends with its primary key, so the task that has the two rows reports them.
        if (request_.is_index) continue;
        if (held_row_) {
          if (entry->origin > previous_origin_) held_row_ = entry->row;
          previous_origin_ = std::max(previous_origin_, entry->origin);
          continue;
        }
        result_.duplicate_key = {std::string(entry->row), std::min(previous_origin_, entry->origin),
                                 std::max(previous_origin_, entry->origin)};
        return Ok{};
      }
      if (held_row_) SIDEDB_TRY(append_row(*held_row_));
      previous_key_ = entry->key;
      previous_origin_ = entry->origin;
      if (request_.keeps_last_duplicate) {
        held_row_ = entry->row;
      } else {
        SIDEDB_TRY(append_row(entry->row));
      }
    }
    return Ok{};
  }

  // Under previous_key_.
  Status append_row(std::string_view row) {
    if (request_.writes_tombstones) return builder_.append_row(previous_key_, VersionKind::kTombstone, {}, {});
    return builder_.append_row(previous_key_, VersionKind::kRow, {}, row);
  }

  Task<Status> upload_segments() {
    for (BuiltSegment& segment : collector_.take_segments()) {
      segment.object.name = {request_.task, request_.attempt, static_cast<uint32_t>(result_.objects.size())};
      segment.object.map = request_.map;
      SIDEDB_CO_TRY(co_await upload_segment(resources_.cluster, channels_, request_.load, request_.shards, segment));
      result_.objects.push_back(std::move(segment.object));
    }
    co_return Ok{};
  }

  TaskResources& resources_;
  RpcChannelPool& channels_;
  BuildPartition request_;
  BuildResult result_;
  std::optional<PartitionSorter> sorter_;
  SegmentCollector collector_;
  SegmentBuilder builder_;
  std::string previous_key_;
  RecordOrigin previous_origin_;
  std::optional<std::string> held_row_;  // with keeps_last_duplicate: the last row of previous_key_ so far
};

}  // namespace

Task<Result<Semaphore::Permit>> TaskResources::admit_task(LoadId load, uint64_t input_bytes, uint64_t working_bytes) {
  const MemoryQuota::Reservation queue_slot = queued_tasks.try_reserve_bytes(
      load.value, std::max(input_bytes, budget.queue_bytes / kMaximumQueuedTaskCount + 1));
  if (!queue_slot) {
    co_return make_error(ErrorCode::kInsufficientResources,
                         "the queued tasks of a loader fill their share of memory_bytes");
  }
  co_return co_await working_memory.acquire(working_bytes);
}

Task<Result<BuildResult>> run_build_task(TaskResources& resources, RpcChannelPool& channels, BuildPartition request) {
  BuildTask task(resources, channels, std::move(request));
  co_return co_await task.run();
}

}  // namespace sidedb
