// Restores a whole archive into an empty cluster, or one of its tables into any cluster. See docs/backup.md.
#pragma once

#include "archive/restore_point.h"
#include "bulk_load/load_driver.h"

namespace sidedb {

struct RestoreOptions {
  std::string url;
  RestoreTarget target;
  std::string table;     // in the spelling of SQL; empty for a full restore
  std::string new_name;  // optional, with table
  // These three are optional, and as in LoadOptions. Several tables are loaded at once.
  std::function<void(const LoadProgress&)> report_progress;
  std::function<void(std::string_view)> report_notice;
  const std::atomic<bool>* is_canceled = nullptr;
};

struct RestoreResult {
  TimelineId timeline;
  Lsn source_lsn;
  Lsn lsn;  // of the record that made the rows visible
  uint64_t table_count = 0;
  uint64_t row_count = 0;
};

// Nothing is visible before everything is. Another run for the same position keeps the tables that were finished.
Task<Result<RestoreResult>> restore_archive(const ClusterConfig& cluster, LoadDriver& driver, RestoreOptions options);

}  // namespace sidedb
