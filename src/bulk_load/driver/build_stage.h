// Runs a load's build tasks, and the map tasks whose outputs they need, and assembles the manifest.
#pragma once

#include <set>

#include "bulk_load/driver/map_stage.h"

namespace sidedb {

class BuildStage {
 public:
  explicit BuildStage(LoadContext& context);

  // Builds every partition that has no objects. Succeeds only if each map has exactly one entry per input record, apart
  // from the duplicates that the load may drop.
  Task<Result<LoadManifest>> run();

  // Makes the next run() build the task again, and every other task that has an object on no further page server.
  void discard_objects(uint32_t task);

  // After run(): the file and line of the record with a primary key of table, or an empty string if there is none.
  Task<Result<std::string>> locate_record(MapId table, std::string key);

  LoadCheckpoint make_checkpoint() const;
  // Before run(), with the plan of checkpoint. Returns false, without any effect, if the input has changed.
  Task<Result<bool>> restore_progress(const LoadCheckpoint& checkpoint);

 private:
  struct PartitionState {
    uint32_t attempt_count = 0;
    std::optional<std::vector<LoadObject>> objects;
    uint64_t dropped_entry_count = 0;
    std::set<std::string> failed_hosts;  // of the loaders whose uploads have failed
  };

  const std::shared_ptr<PlanDistributor>& get_plan_distributor(size_t partition_index) const {
    return map_stage_.get_plan_distributor(context_.plan.partitions[partition_index].table_index);
  }
  std::vector<size_t> list_unbuilt_partitions() const;
  Task<Result<LoaderPool::Slot>> acquire_slot(size_t partition_index, std::optional<size_t> home_index);
  Task<Status> run_attempt(size_t partition_index, std::optional<size_t> home_index);
  Task<Result<UploadedObjects>> wait_for_uploads(size_t partition_index, std::span<const LocatedSource> sources,
                                                 LoaderHandle loader, uint32_t attempt);
  std::set<NodeName> list_replicas(size_t partition_index) const;
  void record_fetches(std::span<const LocatedSource> sources, std::span<const FailedSource> failed_sources,
                      TimePoint start_time);
  // Returns error unless the next round may repeat the task.
  Status record_task_error(const Error& error);
  Task<Result<BuildPartition>> make_request(size_t partition_index, std::span<const LocatedSource> sources,
                                            uint32_t attempt);
  void count_built_rows();
  Result<LoadManifest> make_manifest() const;

  LoadContext& context_;
  MapStage map_stage_;
  std::vector<PartitionState> partitions_;
  std::map<size_t, TimePoint> unreachable_times_;  // by loader index: its first failure since a successful fetch
  std::map<NodeName, std::map<std::string, size_t>> upload_counts_;  // unfinished, by page server and loader host
  RetryLimit retry_limit_;
  TaskRunner<BuildPartition> task_runner_;
};

}  // namespace sidedb
