// The state that the stages of one load share.
#pragma once

#include "bulk_load/driver/cluster_clients.h"
#include "bulk_load/driver/load_checkpoint.h"
#include "bulk_load/driver/loader_pool.h"
#include "bulk_load/spill_file.h"
#include "runtime/synchronization.h"

namespace sidedb {

// What the loads of one driver share. It outlives them.
struct DriverResources {
  ClusterClients clients;
  Executor& file_pool;
  Semaphore streaming_memory;  // input bytes that have been read for a map task that has not ended
  SpillDirectory spool_directory;
  Executor* decoding_pool = nullptr;  // created at its first use
};

// Belongs to the driver's loop. The stages may still be running when the load's result has been returned; they end at
// their next call of check_is_running(), or when the loader pool refuses them.
struct LoadContext {
  DriverResources& resources;
  const LoadOptions options;
  std::shared_ptr<InputSource> source = options.source;
  LoadProgress progress;
  LoadId load;  // zero until the load is open
  uint64_t driver_token = 0;
  uint64_t command_hash = 0;   // see LoadCheckpoint
  uint32_t first_attempt = 0;  // above the attempts of the load's earlier drivers
  std::optional<LoadCheckpoint> earlier_checkpoint;
  LoadPlan plan;
  std::optional<LoadIdentity> identity;         // set once every split has been mapped, if the source has one
  std::vector<const NodeConfig*> loader_nodes;  // not empty once the load is open
  std::shared_ptr<LoaderPool> loaders;          // null until use_loaders()
  std::optional<Future<>> shard_preparation;    // the controller splits and spreads the shards during the map stage
  bool has_proposed_publish = false;
  bool is_taken_over = false;           // another driver has resumed the load
  std::atomic<bool> has_ended = false;  // pool threads may read it
  Notifier phase_changed;
  Future<Result<LoadResult>> outcome;

  // Lets tasks run on up to loader_count loaders.
  void use_loaders(size_t loader_count);
  // Sizes the tasks and the loader pool for the input_bytes of plan.tables, and returns the size of a split.
  uint64_t choose_task_sizes();

  // Only the first call has an effect.
  void end_load(Result<LoadResult> result) {
    has_ended = true;
    outcome.set_value(std::move(result));
  }

  Status check_is_running() const {
    if (has_ended) return make_error(ErrorCode::kQueryCanceled, "the load has ended");
    return Ok{};
  }

  // Ends the load unless catalog, which was read after the load began, has it open under this driver.
  Status check_is_open(const Catalog& catalog) {
    if (auto logged_outcome = find_logged_outcome(catalog)) end_load(*std::move(logged_outcome));
    if (const OpenLoad* open = catalog.find_open_load(load);
        open != nullptr && open->begin.driver_token != driver_token) {
      is_taken_over = true;
      end_load(make_error(ErrorCode::kOutcomeUnknown, "another run has taken over load \"{}\"", options.label));
    }
    return check_is_running();
  }

  void report_progress() const {
    if (options.report_progress && !has_ended) options.report_progress(progress);
  }

  void report_notice(std::string_view notice) const {
    if (options.report_notice && !has_ended) options.report_notice(notice);
  }

  void enter_phase(LoadPhase phase) {
    if (std::exchange(progress.phase, phase) == phase) return;
    progress.delay_reason.clear();
    phase_changed.notify();
    report_progress();
  }

  // The load's result if catalog shows it as recently published, nullopt if as open, and otherwise kLoadAborted.
  // catalog was read after the load began. Only the label can tell whether a load that is not open was published long
  // ago.
  std::optional<Result<LoadResult>> find_logged_outcome(const Catalog& catalog) const {
    if (catalog.find_open_load(load) != nullptr) return std::nullopt;
    if (const RecentPublish* publish = catalog.find_recent_publish(load)) {
      return LoadResult{LoadState::kPublished, publish->row_count, publish->publish_lsn};
    }
    return make_aborted_error();
  }

  Error make_aborted_error() const {
    return make_error(ErrorCode::kLoadAborted,
                      "load \"{}\" was aborted: by a command, by a change of its tables, or because its lease expired",
                      options.label);
  }
};

// Runs the tasks concurrently. The first error ends the load at once, which makes the remaining tasks end too.
Task<Status> run_load_tasks(LoadContext& context, std::vector<Task<Status>> tasks);

}  // namespace sidedb
