// Binds a page server's data to the log that it came from. The server serves nothing and changes no file until the log
// nodes have confirmed its cluster id and its position. Otherwise it could return the rows of another cluster, or
// those of commits that the log has lost.
#pragma once

#include "log_client/cluster_identity.h"
#include "log_client/log_reader.h"
#include "page_server/history/catalog_files.h"
#include "page_server/persistence/server_checkpoint.h"
#include "protocol/recovery_messages.h"

namespace sidedb {

// Belongs to the apply loop, except where noted.
class LogBinding {
 public:
  LogBinding(ReplicaStore& store, DataDirectory& directory, CatalogFiles& catalog_files, Executor& checkpoint_pool,
             ClusterId stored_cluster_id);

  // Returns once the log nodes confirm the recovered state.
  Task<> wait_for_confirmation(LogReader& log_reader);
  // Must precede each advance of the store's applied position, and follow the catalog changes up to it.
  void update_position(Lsn applied_lsn);
  // Returns false if the log is unavailable, or if it ends before the applied position, which the status then reports.
  Task<bool> check_log_end(LogReader& log_reader, Duration timeout);

  // Thread-safe. Fails unless the server may answer a request of sender.
  Status check_sender(const LogIdentity& sender) const;
  void add_to_status(NodeStatus& status) const;
  bool is_confirmed() const { return is_confirmed_; }

  // See protocol/recovery_messages.h.
  Task<Result<StoredDataSummary>> summarize_stored_data(SummarizeStoredData request);
  Task<Result<CatalogPointer>> read_stored_catalog(ReadStoredCatalog request);
  Status stop_applying_log() const;
  Task<Result<Ok>> discard_lost_commits(DiscardLostCommits request);

 private:
  FollowerState get_state() const { return {cluster_id_, {term_, lsn_}}; }
  bool is_earlier_term_known(const LogIdentity& sender) const;
  Error make_restart_error() const;

  ReplicaStore& store_;
  DataDirectory& directory_;
  CatalogFiles& catalog_files_;
  Executor& checkpoint_pool_;
  std::atomic<ClusterId> cluster_id_;
  std::atomic<Term> term_;
  std::atomic<Lsn> lsn_;
  mutable std::mutex terms_mutex_;
  // The terms before term_ since the recovered catalog history, each with the last position that was applied in it.
  std::map<Term, Lsn> earlier_terms_;
  std::atomic<bool> is_confirmed_ = false;
  bool is_discarding_ = false;
  std::optional<RecoveryWait> wait_;
};

}  // namespace sidedb
