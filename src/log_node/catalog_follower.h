// Applies committed catalog changes, and moves the log's checkpoint forward as the primary allows.
#pragma once

#include <deque>

#include "log_node/acceptor.h"
#include "log_node/record_scanner.h"
#include "log_node/record_times.h"
#include "log_node/transaction_spans.h"

namespace sidedb {

class CatalogFollower {
 public:
  CatalogFollower(LogDirectory& directory, LogStore& store, RecordScanner& scanner, const Acceptor& acceptor)
      : directory_(directory), store_(store), scanner_(scanner), acceptor_(acceptor) {}

  // Runs forever.
  Task<> follow_log();

  // The request handlers are thread-safe.
  // The log's checkpoint, or a later position if the log has lost the first parts of a transaction after it.
  LogCheckpoint get_first_readable_checkpoint();
  Task<Result<CatalogUpdate>> read_catalog(ReadCatalog request);
  Task<Result<LabelPage>> read_labels(ReadLabels request);
  Task<Result<LsnBounds>> find_lsn_at_time(FindLsnAtTime request);
  Task<Result<Members>> read_members(ReadMembers request);
  Task<Result<SettingOverrides>> read_setting_overrides();
  // The catalog at end_lsn, a record boundary that need not be committed.
  Task<Result<CatalogPointer>> read_stored_catalog(Lsn end_lsn);
  Task<Result<Members>> wait_for_members(WaitForMembers request);
  Task<Result<PlacementSummary>> summarize_placement(SummarizePlacement request);

 private:
  struct RecentRecord {
    Lsn previous_catalog_lsn;
    Lsn lsn;
    std::string changes;
  };

  Task<Result<CatalogPointer>> wait_for_catalog(Lsn minimum_lsn, uint32_t timeout_ms);
  void remember_record(RecentRecord record);
  Task<Status> apply_next_records();
  void measure_catalog();
  void reserve_checkpoint_space();
  void add_change_range(Lsn begin_lsn, Lsn end_lsn);
  // Runs forever. It reads the log again, which must not delay the application of new records.
  Task<> advance_checkpoints();
  Task<Status> advance_checkpoint();
  // The catalog at lsn, which is between checkpoint and the applied position.
  Task<Result<CatalogPointer>> compute_catalog(const LogCheckpoint& checkpoint, Lsn lsn);
  // Applies to catalog the changes of the records between two record boundaries.
  Task<Result<CatalogPointer>> replay_changes(CatalogPointer catalog, Lsn begin_lsn, Lsn end_lsn);
  Task<Status> update_first_readable_checkpoint();
  void publish_catalog(CatalogPointer catalog, Lsn applied_lsn);

  LogDirectory& directory_;
  LogStore& store_;
  RecordScanner& scanner_;
  const Acceptor& acceptor_;
  // The ranges of the log that contain the applied changes after the checkpoint: the begin of each, by its end.
  std::map<Lsn, Lsn> change_ranges_;
  Notifier checkpoint_notifier_;
  uint64_t catalog_bytes_ = 0;     // serialized, at the last measurement
  uint64_t unmeasured_bytes_ = 0;  // of the changes since then
  TransactionSpans spans_;
  LsnWatermark applied_watermark_;
  LsnWatermark membership_watermark_;  // the greatest Member::version
  RecordTimes record_times_;
  std::mutex mutex_;
  LogCheckpoint first_readable_checkpoint_;  // changed only by advance_checkpoints(); its term is not set
  std::deque<RecentRecord> recent_records_;  // consecutive
  size_t recent_record_bytes_ = 0;
  CatalogPointer catalog_ = std::make_shared<Catalog>();  // changed only by follow_log()
};

}  // namespace sidedb
