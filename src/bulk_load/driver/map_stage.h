// Runs a load's map tasks, verifies their guessed quote states, and knows where their outputs are.
#pragma once

#include "bulk_load/driver/input_source.h"
#include "bulk_load/driver/retry_limit.h"
#include "bulk_load/driver/task_runner.h"

namespace sidedb {

struct LocatedSource {
  LoaderHandle loader;
  std::vector<MapOutputId> outputs;
};

class MapStage {
 public:
  enum class Mode : uint8_t { kCountRecords, kPartitionRecords };

  MapStage(LoadContext& context, Mode mode);

  // Runs tasks until every split has been accepted and the outputs with entries of needed_partitions are available.
  // needed_partitions holds ascending indexes into LoadPlan::partitions.
  Task<Status> run(std::span<const size_t> needed_partitions);

  // Requires kPartitionRecords.
  const std::shared_ptr<PlanDistributor>& get_plan_distributor(size_t table_index) const { return plans_[table_index]; }

  MapProgress get_progress() const;
  // Before run(). Reads the splits of progress again, and accepts their outputs unless one of them has changed.
  Task<Result<bool>> restore_progress(const MapProgress& progress);

  // The following require a successful run().
  uint64_t get_record_count(size_t split_index) const { return splits_[split_index].record_count; }
  const PartitionSize& get_partition_size(size_t partition_index) const { return partition_sizes_[partition_index]; }
  std::vector<uint64_t> list_split_digests() const;
  uint64_t count_skipped_records() const;
  std::vector<RejectedRecord> list_rejected_records() const;
  // In key order. See RowLayout::reports_rejected_keys.
  std::vector<RejectedKey> list_rejected_keys(size_t table_index, const KeyRange& range) const;
  // By partition, the loader that holds at least half of its map outputs, as one does if the input is in key order.
  std::vector<std::optional<size_t>> list_partition_homes() const;
  // nullopt if an output has been lost since.
  std::optional<std::vector<LocatedSource>> locate_sources(size_t partition_index) const;
  std::string format_origin(const RecordOrigin& origin) const;

 private:
  struct Attempt {
    LoaderHandle loader;
    uint32_t number = 0;
    MapResult result;
  };
  struct SplitState {
    uint32_t attempt_count = 0;
    bool is_urgent = false;  // see MapSplit
    // Known once every preceding split of the file has a summary.
    std::optional<bool> starts_in_quotes;
    uint64_t first_line = 1;
    std::optional<SplitSummary> summary;
    std::optional<Attempt> unverified_attempt;

    // Set by the first accepted attempt; later ones must agree.
    std::optional<uint64_t> input_checksum;
    uint64_t record_count = 0;
    uint64_t skipped_record_count = 0;
    uint64_t digest = 0;
    PartitionCover partitions;
    std::vector<RecordError> rejected_records;
    // The last accepted attempt.
    LoaderHandle loader;
    uint32_t attempt = 0;
    uint32_t spilled_chunk_count = 0;
  };

  size_t get_table_index(size_t split_index) const { return context_.plan.splits[split_index].table_index; }
  bool needs_attempt(size_t split_index, std::span<const size_t> needed_partitions) const;
  // Also sets the split's is_urgent.
  Task<Result<LoaderPool::Slot>> acquire_slot(size_t split_index);
  Task<Status> run_attempt(size_t split_index);
  Task<Result<MapSplit>> make_request(size_t split_index, uint32_t attempt);
  Status verify_attempts_from(size_t split_index);
  Status accept_attempt(size_t split_index, const Attempt& attempt);
  Error make_rejection_error() const;

  LoadContext& context_;
  const Mode mode_;
  std::vector<std::shared_ptr<PlanDistributor>> plans_;  // per table; null for kCountRecords
  std::vector<SplitState> splits_;
  std::vector<PartitionSize> partition_sizes_;
  uint64_t rejected_record_count_ = 0;
  std::map<size_t, std::set<RejectedKey>> rejected_keys_;  // by table index
  // The input of the attempts that wait for a slot: by their readers, and in all.
  std::map<std::vector<NodeName>, uint64_t> waiting_bytes_;
  uint64_t total_waiting_bytes_ = 0;
  RetryLimit retry_limit_;
  TaskRunner<MapSplit> task_runner_;
};

}  // namespace sidedb
