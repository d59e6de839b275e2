#include "loader/worker/build_task.h"

#include "loader/worker/partition_sorter.h"
#include "loader/worker/peer_call.h"
#include "loader/worker/segment_uploader.h"
#include "loader/worker/shuffle_store.h"
#include "runtime/bulk_pacing.h"
#include "storage/encoding/key_order.h"
#include "storage/segment/segment_builder.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumQueuedTaskCount = 64;
constexpr size_t kConcurrentFetchCount = 8;
constexpr Duration kFetchTimeout = 60s;

static_assert(kSegmentPartBytes == kUploadPartBytes);

// Keeps the builder's output until the loop takes it for the upload.
class SegmentCollector : public SegmentSink {
 public:
  // The next parts of one segment.
  struct Piece {
    std::vector<std::string> parts;
    size_t shard_index = 0;            // of the segment's first key, if segments end at shards
    std::optional<LoadObject> object;  // set if the segment ends here
  };

  Status write_part(uint64_t /*offset*/, std::string_view part) override {
    get_open_piece().parts.emplace_back(part);
    checksum_ = extend_object_checksum(checksum_, part);
    return Ok{};
  }

  Status finish_segment(const SegmentSummary& summary) override {
    get_open_piece().object = {.range = summary.range,
                               .row_count = summary.row_count,
                               .size_bytes = summary.size_bytes,
                               .checksum = std::exchange(checksum_, 0),
                               .footer_hash = summary.footer_hash};
    return Ok{};
  }

  size_t get_shard_index() const { return shard_index_; }
  // Between segments.
  void advance_shard() { ++shard_index_; }
  bool has_pieces() const { return !pieces_.empty(); }
  std::vector<Piece> take_pieces() { return std::exchange(pieces_, {}); }

 private:
  Piece& get_open_piece() {
    if (pieces_.empty() || pieces_.back().object) pieces_.push_back({.shard_index = shard_index_});
    return pieces_.back();
  }

  std::vector<Piece> pieces_;
  uint64_t checksum_ = 0;
  size_t shard_index_ = 0;
};

class BuildTask {
 public:
  BuildTask(TaskResources& resources, RpcChannelPool& channels, ShuffleStore& shuffle_store, BuildPartition request)
      : resources_(resources),
        channels_(channels),
        shuffle_store_(shuffle_store),
        request_(std::move(request)),
        builder_(collector_, {.target_segment_bytes = resources.budget.task_bytes / 4}) {}

  Task<Result<BuildResult>> run(const TablePlan& plan) {
    if (!request_.is_index) {
      SIDEDB_CO_ASSIGN(CodedColumns coded_columns, parse_shared_dictionaries(plan.shared_dictionaries));
      builder_.set_coded_columns(std::move(coded_columns));
    }
    const uint64_t sort_bytes = std::min(
        request_.size.entry_bytes + request_.size.entry_count * kSortBytesPerEntry,
        request_.is_coalesced ? resources_.budget.get_thread_sort_bytes() : resources_.budget.get_maximum_sort_bytes());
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
    Status status = Ok{};
    while (sorter_ && !result_.upload_error) {
      status = co_await run_blocking(resources_.compute_pool, [&] { return build_next_parts(); });
      if (!status || result_.duplicate_key) break;
      if (!sorter_) memory.reset();
      if (const Status upload = co_await upload_pieces(); !upload) result_.upload_error = upload.get_error();
    }
    if (upload_) co_await upload_->cancel();
    SIDEDB_CO_TRY(status);
    co_return std::move(result_);
  }

 private:
  using FetchResult = Result<ShuffleBlocks>;
  struct PendingFetch {
    uint32_t source = 0;
    Future<FetchResult> response;
  };

  // Decodes responses while further fetches are under way. Starts no fetch after a source has failed.
  Task<Status> fetch_entries() {
    // Tasks start at different sources, so that they do not all queue at the same loader.
    std::deque<uint32_t> waiting_sources;
    for (size_t i = 0; i < request_.sources.size(); ++i) {
      waiting_sources.push_back((request_.task * kConcurrentFetchCount + i) % request_.sources.size());
    }
    std::deque<PendingFetch> fetches;
    Status status = Ok{};
    const auto start_fetches = [&] {
      for (; status && result_.failed_sources.empty() && !waiting_sources.empty() &&
             fetches.size() < kConcurrentFetchCount;
           waiting_sources.pop_front()) {
        fetches.push_back(
            {waiting_sources.front(), start_task(fetch_blocks(request_.sources[waiting_sources.front()]))});
      }
    };
    // The fetches use this object, so they are awaited after a failure too.
    for (start_fetches(); !fetches.empty(); start_fetches()) {
      std::vector<std::pair<uint32_t, ShuffleBlocks>> responses;
      for (size_t count = 0;
           !fetches.empty() && (count < kConcurrentFetchCount / 2 || fetches.front().response.is_ready());
           ++count, fetches.pop_front()) {
        const uint32_t source = fetches.front().source;
        FetchResult blocks = co_await fetches.front().response;
        std::vector<MapOutputId>& outputs = request_.sources[source].outputs;
        if (!blocks || blocks->block_sizes.empty() || blocks->block_sizes.size() > outputs.size()) {
          result_.failed_sources.push_back(source);
          continue;
        }
        outputs.erase(outputs.begin(), outputs.begin() + std::ssize(blocks->block_sizes));
        if (!outputs.empty()) waiting_sources.push_back(source);
        responses.emplace_back(source, *std::move(blocks));
      }
      start_fetches();
      if (!status) continue;
      status = co_await run_blocking(resources_.compute_pool, [&]() -> Status {
        for (auto& [source, blocks] : responses) SIDEDB_TRY(add_blocks(source, std::move(blocks)));
        return Ok{};
      });
    }
    co_return status;
  }

  Task<FetchResult> fetch_blocks(const ShuffleSource& source) {
    FetchShuffleBlocks request{request_.load, request_.partition, source.outputs};
    if (source.loader == resources_.loader_name) return shuffle_store_.read_blocks(std::move(request));
    return call_peer(resources_.cluster, channels_, source.loader, std::move(request), kFetchTimeout);
  }

  // Blocks. Records the source as failed if a block is corrupt.
  Status add_blocks(uint32_t source, ShuffleBlocks blocks) {
    if (request_.sources[source].loader != resources_.loader_name) resources_.shuffled_bytes += blocks.bytes.size();
    const auto response_buffer = std::make_shared<const std::string>(std::move(blocks.bytes));
    ByteReader reader(*response_buffer);
    for (const uint64_t block_size : blocks.block_sizes) {
      if (block_size == 0) continue;  // the output has no entry in this partition
      const auto decoded_buffer = std::make_shared<std::string>();
      const Result<std::string_view> entries = read_shuffle_block(reader.read_bytes(block_size), *decoded_buffer);
      if (!entries) {
        result_.failed_sources.push_back(source);
        break;
      }
      SIDEDB_TRY(sorter_->add_entries(*entries, decoded_buffer->empty() ? response_buffer : decoded_buffer));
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
  Status build_next_parts() {
    for (size_t entry_count = 0; !collector_.has_pieces(); ++entry_count) {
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

  // Waits only at the end of a segment.
  Task<Status> upload_pieces() {
    for (auto& [parts, shard_index, object] : collector_.take_pieces()) {
      if (!upload_) {
        const ObjectName name{request_.task, request_.attempt, static_cast<uint32_t>(result_.objects.size())};
        upload_.emplace(resources_.cluster, channels_, request_.load, name);
        if (request_.ends_segments_at_shards && shard_index < request_.shards.size()) {
          upload_->add_replicas(request_.shards[shard_index]);
        }
      }
      for (std::string& part : parts) upload_->add_part(std::move(part));
      if (!object) continue;
      for (const Shard& shard : request_.shards) {
        if (shard.range.overlaps(object->range)) upload_->add_replicas(shard);
      }
      object->map = request_.map;
      Result<LoadObject> uploaded = co_await upload_->finish(*std::move(object));
      upload_.reset();
      SIDEDB_CO_ASSIGN(result_.objects.emplace_back(), std::move(uploaded));
    }
    co_return Ok{};
  }

  TaskResources& resources_;
  RpcChannelPool& channels_;
  ShuffleStore& shuffle_store_;
  BuildPartition request_;
  BuildResult result_;
  std::optional<PartitionSorter> sorter_;
  SegmentCollector collector_;
  SegmentBuilder builder_;
  std::optional<SegmentUpload> upload_;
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

Task<Result<BuildResult>> run_build_task(TaskResources& resources, RpcChannelPool& channels,
                                         ShuffleStore& shuffle_store, const TablePlan& plan, BuildPartition request) {
  BuildTask task(resources, channels, shuffle_store, std::move(request));
  co_return co_await task.run(plan);
}

}  // namespace sidedb
