// The implementation of EngineSession.
#pragma once

#include "catalog/databases.h"
#include "primary/engine_state.h"
#include "primary/locks/session_locks.h"
#include "primary/notifications/session_notifications.h"
#include "primary/rows/statement_views.h"
#include "primary/rows/undo_log.h"
#include "primary/serializable/read_validator.h"
#include "primary/session_catalog.h"

namespace sidedb {

class SessionOffload;

// A snapshot includes commits that are not yet durable, because their locks are already released. The session records
// the versions that it actually sees, and its replies wait only for those.
class Session final : public EngineSession {
 public:
  // loop is the state of the calling event loop.
  Session(SharedState& shared, LoopState& loop);
  ~Session() override;

  LockOwner& get_lock_owner() const { return owner_; }

  void prefetch_state() const override;

  void begin_transaction() override;
  void set_isolation_level(IsolationLevel level) override;
  void begin_statement() override;
  void release_later_history() override;
  void set_result_dependency(ResultDependency dependency) override;
  std::shared_ptr<StatementView> retain_statement_view() override;
  Status enter_statement_view(StatementView* view) override;
  void leave_statement_view() override { views_->leave_view(); }
  bool is_in_statement_view() const override { return find_entered_views() != nullptr; }
  size_t get_savepoint_count() const override;
  Task<Status> commit() override;
  void rollback() override;
  void create_savepoint() override;
  void roll_back_to_savepoint(size_t index) override;
  void release_savepoint(size_t index) override;
  void release_statement_savepoint(bool undoes_writes) override;
  Task<Status> wait_until_durable() override;
  std::optional<Task<Status>> make_durability_wait() override;
  uint64_t get_transaction_bytes() const override;
  Task<> yield_to_transactions() override;
  void interrupt(Error error) override { owner_.interrupt(std::move(error)); }
  void clear_interrupt() override { owner_.clear_interrupt(); }

  const CatalogPointer& get_catalog() override { return database_.select_objects(catalog_.get_catalog()); }
  void set_database(ObjectId database) override { database_.set_database(database); }
  const CatalogPointer& get_cluster_catalog() override { return catalog_.get_catalog(); }
  void release_outdated_catalog() override { database_.release_selection_unless_of(catalog_.get_catalog()); }
  Task<Status> lock_table(MapId table, TableLockMode mode, LockWaitPolicy policy) override;
  bool may_have_strong_lock(MapId table) override { return shared_.table_locks.may_have_strong_request(table); }
  Task<Status> lock_schema(SchemaLockMode mode) override;
  std::optional<SchemaLockMode> get_schema_lock_mode() const override;
  Task<Status> lock_table_and_schema(MapId table, TableLockMode mode, SchemaLockMode schema_mode) override;
  void unlock_unchanged_schema() override;
  void unlock_temporary_dependencies() override;
  uint32_t allocate_object_ids(uint32_t count) override;
  Status change_catalog(CatalogChange change) override;
  Status change_access(const AccessEdit& edit, SchemaLockUse lock_use) override {
    return catalog_.add_access_edit(edit, lock_use);
  }
  Status check_may_keep_schema_lock(RoleId login_role) const override;
  bool is_index_abandoned(MapId index) override;
  bool is_map_in_snapshot(MapId map) override;
  Task<TableStatisticsPointer> get_statistics(std::shared_ptr<const Table> table) override;
  Task<Result<MapSizes>> read_map_sizes() override;
  BulkDdlService* get_bulk_ddl_service() override;
  OffloadService* get_offload_service() override;
  NotificationAccess* open_notifications(MemoryAccount& memory) override;
  void close_notifications() override { notifications_ = nullptr; }
  NotificationAccess* find_notifications() override { return notifications_.get(); }

  Task<Result<RowPointer>> read_row(MapId map, std::string_view key) override;
  Task<Result<RowBatch>> read_range(MapId map, KeyRange range, Direction direction, size_t row_limit) override;
  Task<Result<RowBatch>> read_range_columns(MapId map, KeyRange range, Direction direction, size_t row_limit,
                                            std::span<const ColumnId> columns) override;
  Task<Result<std::vector<RowBatch>>> read_ranges(MapId map, std::span<const KeyRange> ranges, Direction direction,
                                                  size_t row_limit) override;
  Task<Result<RowPointer>> read_latest_row(MapId map, std::string_view key) override;
  Task<Result<RowBatch>> read_latest_range(MapId map, KeyRange range, size_t row_limit, Lsn& lsn) override;
  Task<Result<std::vector<RowBatch>>> read_latest_ranges(MapId map, std::span<const KeyRange> ranges,
                                                         size_t row_limit) override;
  bool has_written(MapId map) const override;
  bool has_written_key(MapId map, std::string_view key) const override {
    return transaction_.find_write(map, key) != nullptr;
  }
  LaterWrite find_later_write(MapId map, std::string_view key) const override {
    return is_in_statement_view() ? views_->find_later_write(map, key) : LaterWrite::kNone;
  }
  std::optional<std::vector<RowPointer>> list_restorable_rows(MapId map, std::string_view key) override;
  void retain_replaced_row(MapId map, std::string_view key, const RowPointer& row) override {
    transaction_.writes->retain_replaced_row(map, key, row);
  }
  void prefetch_rows(std::span<const RowKey> keys) override;
  size_t get_row_lock_count() const override { return transaction_.row_locks.size(); }
  void release_row_locks_after(size_t kept_count) override;
  bool is_row_being_removed(MapId map, std::string_view key) override {
    return loop_.rows.is_row_being_removed(transaction_, map, key);
  }
  Task<Result<RowPointer>> lock_row(MapId map, std::string_view key, LockWaitPolicy policy, bool ignore_snapshot,
                                    RowLockMode mode) override;
  Status write_row(MapId map, std::string_view key, RowPointer row) override;
  void record_relocation(MapId map, std::string_view old_key, std::optional<std::string_view> new_key) override;
  Result<std::optional<RowRelocation>> find_relocation(MapId map, std::string_view key, Lsn lsn) override;
  Task<Status> record_deletions_by_loads(MapId map, std::string_view key, Lsn end_lsn) override;

  Task<Result<bool>> acquire_advisory_lock(AdvisoryLock lock, LockScope scope, LockWaitPolicy policy) override;
  bool release_advisory_lock(AdvisoryLock lock) override;
  void release_advisory_locks() override { locks_.release_session_locks(); }
  bool has_session_locks() const override { return locks_.has_session_locks(); }

  Task<Result<int64_t>> get_next_sequence_value(SequenceId sequence) override;
  Task<Status> set_sequence_value(SequenceId sequence, int64_t value, bool is_called) override;
  Result<Sequence> get_sequence_state(SequenceId sequence) override;
  std::string generate_hidden_key() override;
  Lsn get_current_lsn() override;
  void observe_latest_commit() override;
  void require_confirmation() override;

 private:
  friend class SessionOffload;

  struct Savepoint {
    size_t undo_entry_count = 0;
    size_t relocation_count = 0;
    size_t row_lock_count = 0;
    SessionLocks::Mark locks;
    SessionCatalog::Mark catalog;
    bool has_prepared_load = false;
    size_t notification_action_count = 0;
  };
  struct CatalogCommit {
    std::vector<CatalogChange> changes;
    std::vector<MapStatePointer> new_maps;
  };
  struct Savepoints {
    std::vector<Savepoint> stack;
    UndoLog undo_log;
  };

  // Null unless a view is entered.
  const StatementViews* find_entered_views() const { return views_ && views_->is_in_view() ? views_.get() : nullptr; }
  void undo_writes(const Savepoint& savepoint);
  // Fails if the session is interrupted or the map cannot be read at lsn.
  Result<MapState*> find_map_for_read(MapId id, Lsn lsn);
  // These record what they read in reads, and use the entered view of views, unless those are null.
  Task<Result<RowPointer>> read_row_at(MapId map, std::string_view key, Lsn lsn, ReadSet* reads,
                                       const StatementViews* views);
  Task<Result<RowBatch>> read_range_at(MapId map, KeyRange range, Direction direction, size_t row_limit, Lsn lsn,
                                       ReadSet* reads, const StatementViews* views, ColumnsInUse columns = {});
  // The result of lock_row() for a key whose newest version, newest_row, is after the transaction's snapshot.
  Task<Result<RowPointer>> resolve_concurrent_update(MapId map, std::string_view key, RowPointer newest_row,
                                                     RowLockMode mode);
  // kOutOfMemory if the writes and row locks of the transaction do not fit beside those of the others.
  Status reserve_transaction_memory();
  Task<Status> lock_sequence(SequenceId sequence);
  // Keeps the roles and grants unchanged from the last run of the transaction's AccessEdits until its end.
  // It also orders notifications.
  Task<Status> lock_catalog_commit();
  // kProgramLimitExceeded if the transaction's changes make the catalog too large.
  Status check_catalog_size();
  uint64_t estimate_commit_bytes() const;
  // An interrupt ends the wait with its error.
  Task<Status> wait_for_write_throttle();
  bool is_log_backlogged() const;
  // kDiskFull if the log nodes have no space for the commit even after the page servers' next flush.
  Task<Status> wait_for_log_backlog();
  // Whether the transaction's writes are too large for one log record.
  bool needs_parts() const;
  Status append_commit_record();
  // The same for a transaction that is large or kSerializable.
  Task<Status> append_commit_record_in_steps();
  // Starts record with the transaction's catalog changes.
  CatalogCommit begin_commit_record(std::string& record);
  // lsn is the result of the append.
  Status finish_commit(const Result<Lsn>& lsn, const CatalogCommit& catalog_commit);
  void release_transaction_resources();
  void end_transaction();
  void record_delays(const TransactionDelays& delays, TimePoint now);

  SharedState& shared_;
  LoopState& loop_;
  TransactionState transaction_;
  LockOwner& owner_;
  SessionCatalog catalog_;
  DatabaseSelector database_;
  SessionLocks locks_;
  std::unique_ptr<Savepoints> savepoints_;               // null if there is none
  std::unique_ptr<ReadSet> reads_;                       // null unless the transaction is kSerializable
  std::unique_ptr<TransactionRelocations> relocations_;  // null before the transaction's first
  std::unique_ptr<BulkDdlService> bulk_ddl_;             // null before the transaction needs it
  std::unique_ptr<SessionOffload> offload_;              // too
  std::unique_ptr<StatementViews> views_;                // null before the transaction's first
  std::unique_ptr<SessionNotifications> notifications_;  // null before the session needs it
  IsolationLevel isolation_level_ = IsolationLevel::kReadCommitted;
  Lsn snapshot_;
  WriteDebt write_debt_{shared_.write_throttle};
  MemoryQuota::Reservation memory_;
  uint64_t reserved_bytes_ = 0;
  bool is_in_transaction_ = false;
  bool is_interactive_ = false;  // the last reply was sent inside a transaction
  Lsn unconfirmed_round_;        // the first round after the last statement began; zero once it is confirmed
  // The transaction's writes derive from commits up to hidden_lsn_, which its results have not shown. Waiting for those
  // would hold a hot row's lock for a log sync. See journal/hot-rows.md.
  Lsn hidden_lsn_;
  Lsn lsn_before_statement_;      // observed_lsn when the last statement began
  bool may_show_writes_ = false;  // the last statement's result may depend on hidden_lsn_
  std::vector<TimePoint> unconfirmed_commit_times_;
  // For yield_to_transactions(): the start of the current period, and the loop's transaction count then.
  TimePoint pacing_start_time_;
  uint64_t pacing_transaction_count_ = 0;
};

}  // namespace sidedb
