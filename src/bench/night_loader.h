// Creates the booking night's tables and input files, and runs its loads.
#pragma once

#include "bench/night_state.h"
#include "bench/task_dispatcher.h"
#include "bulk_load/load_driver.h"

namespace sidedb {

inline const std::map<LoadPhase, std::string> kPhaseNames = {{LoadPhase::kPlanning, "plan"},
                                                             {LoadPhase::kMapping, "map"},
                                                             {LoadPhase::kBuilding, "build"},
                                                             {LoadPhase::kSealing, "seal"},
                                                             {LoadPhase::kPublishing, "publish"}};

struct LoadRecord {
  uint64_t row_count = 0;
  double begin_time = 0;
  PublishWindow publish;
  LoadState state = LoadState::kPublished;
  Lsn publish_lsn;
  std::map<LoadPhase, double> phase_seconds;
  std::map<double, LoadPhase> phases_by_end_time;

  double get_seconds() const { return publish.end_time - begin_time; }
};

// The input files are on the loaders' disks, and the destructor removes them. Not thread-safe; the methods block.
class NightLoader {
 public:
  using ShowProgress = std::function<void(const std::string& step, const std::string& detail)>;

  // driver belongs to loop. show_progress is called on that loop. See NightOptions for limits_input_disk.
  NightLoader(NightState& night, const ClusterConfig& cluster, EventLoop& loop, LoadDriver& driver,
              TaskDispatcher& dispatcher, bool limits_input_disk, ShowProgress show_progress);
  NightLoader(const NightLoader&) = delete;
  ~NightLoader();

  // Replaces the tables of an earlier run, but refuses to touch tables of the same names that it did not create.
  Status create_tables();
  // In batches, so that the disk need not hold the whole table as CSV. Returns the seconds spent in loads.
  Result<double> load_initial_rows();
  // With limits_input_disk, only those of the first refresh: load_refresh() replaces them with the next.
  Status write_refresh_files();
  Result<LoadRecord> load_refresh(uint64_t refresh_id);
  // Runs each loaded refresh whose files exist again under its label, and adds a wrong answer unless that returns the
  // first publish.
  Status verify_published_once();

  const ProblemLog& get_failures() const { return failures_; }

 private:
  Status write_files(const std::string& name, const ShipmentSet& shipments, Part batch);
  // Repeats the load under its label after a retryable error, as its user would.
  Result<LoadResult> run_load_with_retries(const LoadOptions& options);
  // Loads the files of shipments, or of voyages if that is nullopt. name is unique in the night.
  Result<LoadRecord> load_files(const std::string& name, const std::optional<ShipmentSet>& shipments);

  NightState& night_;
  const ClusterConfig& cluster_;
  EventLoop& loop_;
  LoadDriver& driver_;
  TaskDispatcher& dispatcher_;
  const bool limits_input_disk_;
  ShowProgress show_progress_;
  ProblemLog failures_;
  std::string run_name_;
  std::map<uint64_t, Lsn> unverified_publish_lsns_;  // by refresh id
  bool has_input_files_ = false;
};

}  // namespace sidedb
