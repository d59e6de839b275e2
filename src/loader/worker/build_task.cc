#include "loader/worker/build_task.h"

#include "loader/worker/partition_fetch.h"
#include "runtime/bulk_pacing.h"
#include "storage/encoding/key_order.h"
#include "storage/segment/segment_builder.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumQueuedTaskCount = 64;

static_assert(kSegmentPartBytes == kUploadPartBytes);

// Releases the units of permit that exceed maximum_units.
void shrink_permit(Semaphore::Permit& permit, uint64_t maximum_units) {
  uint64_t& units = permit.get_deleter().units;
  const uint64_t excess_units = units - std::min(units, maximum_units);
  units -= excess_units;
  Semaphore::Releaser{excess_units}(permit.get());
}

// Passes the builder's output from a pool thread to the loop, which uploads it meanwhile.
class SegmentCollector : public SegmentSink {
 public:
  Status write_part(uint64_t /*offset*/, std::string_view part) override {
    checksum_ = extend_object_checksum(checksum_, part);
    add_piece({.part = std::string(part)});
    return Ok{};
  }

  Status finish_segment(const SegmentSummary& summary) override {
    ++segment_count_;
    add_piece({.object = LoadObject{.range = summary.range,
                                    .row_count = summary.row_count,
                                    .size_bytes = summary.size_bytes,
                                    .checksum = std::exchange(checksum_, 0),
                                    .footer_hash = summary.footer_hash}});
    return Ok{};
  }

  size_t get_segment_count() const { return segment_count_; }
  size_t get_shard_index() const { return shard_index_; }
  // Between segments.
  void advance_shard() { ++shard_index_; }
  // Ends the upload_pieces() that is running or will run next.
  void end_job() { add_piece({}); }

  // On the loop.
  Task<> upload_pieces(PartitionUpload& upload) {
    while (true) {
      co_await has_pieces_.wait_without_timeout();
      for (SegmentPiece& piece : take_pieces()) {
        if (piece.part.empty() && !piece.object) co_return;
        upload.add_piece(std::move(piece));
      }
    }
  }

 private:
  void add_piece(SegmentPiece piece) {
    piece.shard_index = shard_index_;
    const std::scoped_lock lock(mutex_);
    pieces_.push_back(std::move(piece));
    has_pieces_.notify();
  }

  std::vector<SegmentPiece> take_pieces() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(pieces_, {});
  }

  std::mutex mutex_;
  std::vector<SegmentPiece> pieces_;  // guarded by mutex_
  Notifier has_pieces_;
  uint64_t checksum_ = 0;
  size_t segment_count_ = 0;
  size_t shard_index_ = 0;
};

class BuildTask {
 public:
  BuildTask(TaskResources& resources, std::shared_ptr<RpcChannelPool> channels, BuildPartition request)
      : resources_(resources),
        channels_(std::move(channels)),
        request_(std::move(request)),
        builder_(collector_, {.target_segment_bytes = resources.budget.task_bytes / 4}),
        upload_(resources.cluster, *channels_, resources.upload_windows, request_) {}

  Task<Result<BuildResult>> build_segments(ShuffleStore& shuffle_store, const TablePlan& plan) {
    if (!request_.is_index) {
      SIDEDB_CO_ASSIGN(CodedColumns coded_columns, parse_shared_dictionaries(plan.shared_dictionaries));
      builder_.set_coded_columns(std::move(coded_columns));
    }
    const uint64_t partition_bytes = request_.size.entry_bytes + request_.size.entry_count * kSortBytesPerEntry;
    const uint64_t sort_bytes =
        std::min(partition_bytes, request_.is_coalesced ? resources_.budget.get_thread_sort_bytes()
                                                        : resources_.budget.get_maximum_sort_bytes());
    const uint64_t build_bytes = MemoryBudget::get_build_bytes(sort_bytes);
    SIDEDB_CO_ASSIGN(memory_, co_await resources_.admit_task(request_.load, /*input_bytes=*/0, build_bytes));
    sorter_.emplace(resources_.spill_directory, sort_bytes).reserve_entries(request_.size.entry_count);
    SIDEDB_CO_ASSIGN(result_.failed_sources, co_await fetch_partition(resources_, *channels_, shuffle_store, request_,
                                                                      sort_bytes == partition_bytes, *sorter_));
    if (!result_.failed_sources.empty()) co_return std::move(result_);

    SIDEDB_CO_TRY(co_await run_blocking(resources_.compute_pool, [&] { return sorter_->finish(); }));
    if (!request_.located_key.empty()) {
      SIDEDB_CO_TRY(co_await run_blocking(resources_.compute_pool, [&] { return locate_record(); }));
    }
    // A job is a whole segment. Shorter ones would interleave, so tasks would end together and then fetch together.
    while (sorter_ && !result_.duplicate_key) {
      if (!co_await upload_.wait_for_segments(build_bytes - std::min(build_bytes, sort_bytes))) break;
      const Future<Status> job = start_task(run_blocking(resources_.compute_pool, [&] {
        const Status status = build_next_segment();
        collector_.end_job();
        return status;
      }));
      co_await collector_.upload_pieces(upload_);
      SIDEDB_CO_TRY(co_await job);
    }
    co_return std::move(result_);
  }

  static Task<UploadedObjects> finish_uploads(std::unique_ptr<BuildTask> task) {
    task->sorter_.reset();
    Semaphore::Permit memory = std::move(task->memory_);
    if (memory) shrink_permit(memory, task->upload_.get_pending_bytes());
    UploadedObjects objects = co_await task->upload_.finish();
    task.reset();
    co_return objects;
  }

 private:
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
    const size_t segment_count = collector_.get_segment_count();
    for (size_t entry_count = 0; collector_.get_segment_count() == segment_count; ++entry_count) {
      if (entry_count % kRowsPerPacingCall == 0) pace_bulk_thread();
      SIDEDB_ASSIGN(const ShuffleEntry* entry, sorter_->read_next());
      if (entry == nullptr) {
        sorter_.reset();
        if (held_row_) SIDEDB_TRY(append_held_row());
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
      if (held_row_) SIDEDB_TRY(append_held_row());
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

  // Drops the row if a later record of its key was rejected.
  Status append_held_row() {
    const auto later_keys =
        std::ranges::upper_bound(request_.rejected_keys, std::tie(previous_key_, previous_origin_), std::less(),
                                 [](const RejectedKey& rejected) { return std::tie(rejected.key, rejected.origin); });
    if (later_keys == request_.rejected_keys.end() || later_keys->key != previous_key_) return append_row(*held_row_);
    ++result_.dropped_entry_count;
    return Ok{};
  }

  // Under previous_key_.
  Status append_row(std::string_view row) {
    while (request_.ends_segments_at_shards && collector_.get_shard_index() + 1 < request_.shards.size() &&
           compare_keys(previous_key_, request_.shards[collector_.get_shard_index() + 1].range.begin) >= 0) {
      SIDEDB_TRY(builder_.finish());
      collector_.advance_shard();
    }
    if (request_.writes_tombstones || (request_.deletes_empty_rows && !request_.is_index && row.empty()))
      return builder_.append_row(previous_key_, VersionKind::kTombstone, {}, {});
    return builder_.append_row(previous_key_, VersionKind::kRow, {}, row);
  }

  TaskResources& resources_;
  const std::shared_ptr<RpcChannelPool> channels_;
  Semaphore::Permit memory_;
  const BuildPartition request_;
  BuildResult result_;
  std::optional<PartitionSorter> sorter_;
  SegmentCollector collector_;
  SegmentBuilder builder_;
  PartitionUpload upload_;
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

Task<Result<BuildOutput>> run_build_task(TaskResources& resources, std::shared_ptr<RpcChannelPool> channels,
                                         ShuffleStore& shuffle_store, const TablePlan& plan, BuildPartition request) {
  auto task = std::make_unique<BuildTask>(resources, std::move(channels), std::move(request));
  Result<BuildResult> result = co_await task->build_segments(shuffle_store, plan);
  // Also after a failure, because running uploads use the task.
  const Future<UploadedObjects> uploads = start_task(BuildTask::finish_uploads(std::move(task)));
  SIDEDB_CO_TRY(result);
  co_return BuildOutput{*std::move(result), uploads};
}

}  // namespace sidedb
