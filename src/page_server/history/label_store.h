// A page server's copy of the labels of published loads. Only `sidedb log accept-data-loss` reads it: if the log
// continues from the page servers' rows, a load without its label could be applied twice.
//
// The labels are not in the checkpoint, which is rewritten every second. They are in two files:
//
//   recent-labels   a bounded number of the latest ones, and the positions for which both files are complete
//   labels          the others
#pragma once

#include "log_client/log_reader.h"
#include "page_server/persistence/data_directory.h"
#include "page_server/replicas/replica_store.h"
#include "protocol/recovery_messages.h"

namespace sidedb {

// Belongs to the apply loop.
class LabelStore {
 public:
  LabelStore(ReplicaStore& store, DataDirectory& directory, Executor& pool)
      : store_(store), directory_(directory), pool_(pool) {}

  // Blocks. Call it before the apply loop starts. It drops the labels after the checkpoint, which a rewind may have
  // undone.
  Status recover_labels();

  // For each record with a publish. catalog is the one before it.
  void record_publish(const Catalog& catalog, std::span<const CatalogChange> changes, Lsn record_lsn);
  // The server has skipped the records up to lsn.
  void record_skipped_log(Lsn lsn);
  // Must precede each checkpoint.
  Task<Status> write_labels();

  // Copies the labels from the log whenever some may be missing. Never returns.
  Task<> copy_missing_labels(std::unique_ptr<LogReader> log_reader);
  Task<Result<StoredLabels>> read_stored_labels(ReadStoredLabels request);

 private:
  // Stored: see common/serialization.h before changing it.
  struct RecentLabels {
    StoredLabels labels;
    bool has_older_file = false;
  };

  std::string get_recent_path() const { return store_.get_config().data_directory + "/recent-labels"; }
  std::string get_older_path() const { return store_.get_config().data_directory + "/labels"; }
  template <typename T>
  Result<T> read_file(const std::string& path);
  Status write_file(const std::string& path, const auto& value);
  // Blocks. Empty unless has_older_file.
  Result<LoadsByLabel> read_older_labels(bool has_older_file);
  Task<Status> copy_labels(LogReader& log_reader);

  ReplicaStore& store_;
  DataDirectory& directory_;
  Executor& pool_;
  RecentLabels recent_;  // its positions include all future ones
  bool is_modified_ = false;
  uint64_t skip_count_ = 0;
  Semaphore file_mutex_{1};
};

}  // namespace sidedb
