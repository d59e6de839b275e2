// Creates the booking night's tables and input files, and runs its loads.
#pragma once

#include "bench/night_state.h"
#include "loader/load_driver.h"

namespace sidedb {

struct LoadRecord {
  uint64_t row_count = 0;
  double begin_time = 0;
  PublishWindow publish;
};

// The input files are in a new directory under the first loader's import directory, which the loaders on this machine
// share. The destructor removes them. Not thread-safe; the methods block.
class NightLoader {
 public:
  // driver belongs to loop. show_progress is called on that loop.
  NightLoader(NightState& night, const ClusterConfig& cluster, EventLoop& loop, LoadDriver& driver,
              std::function<void(const std::string&)> show_progress);
  NightLoader(const NightLoader&) = delete;
  ~NightLoader();

  // Replaces the tables of an earlier run, but refuses to touch tables of the same names that it did not create.
  Status create_tables();
  // In batches, so that the disk need not hold the whole table as CSV. Returns the seconds spent in loads.
  Result<double> load_initial_rows();
  Status write_refresh_files();
  Result<LoadRecord> load_refresh(uint64_t refresh_id);

 private:
  Status write_file(const std::string& name, const std::function<Status(const CsvSink&)>& write_csv) const;
  Status write_shipment_files(const std::string& file_set, const ShipmentSet& set, size_t batch_index,
                              size_t batch_count) const;
  // Loads the files in the subdirectory file_set. refresh_id is zero for the initial rows.
  Result<LoadRecord> load_files(const std::string& table, const std::string& file_set, uint64_t refresh_id);

  NightState& night_;
  const ClusterConfig& cluster_;
  EventLoop& loop_;
  LoadDriver& driver_;
  std::function<void(const std::string&)> show_progress_;
  std::string run_name_;
  std::string input_directory_;
};

}  // namespace sidedb
