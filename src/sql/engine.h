// What the SQL layer needs from the transaction engine, which src/primary implements. The engine knows maps, keys and
// encoded rows; types, constraints and index maintenance belong to the SQL layer.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <span>

#include <functional>
#include "catalog/catalog.h"
#include "catalog/sequence_change.h"
#include "common/error_reason.h"
#include "runtime/task.h"
#include "sql/lock_modes.h"
#include "sql/row_pointer.h"
#include "sql/statistics/map_sizes.h"

namespace sidedb {

class BulkDdlService;
class MemoryAccount;
class NotificationAccess;
class OffloadService;
struct TableStatistics;

enum class IsolationLevel : uint8_t {
  kReadCommitted,
  kRepeatableRead,
  kReadUncommitted,  // runs as kReadCommitted
  kSerializable,     // as kRepeatableRead, and commit() fails if a read is out of date
};

// Whether all statements of a transaction share one snapshot.
constexpr bool has_transaction_snapshot(IsolationLevel level) {
  return level == IsolationLevel::kRepeatableRead || level == IsolationLevel::kSerializable;
}

// What the result of a successful statement shows of the rows that the statement has read.
enum class ResultDependency : uint8_t {
  kAnyRow,
  kCommittedRows,  // nothing of the rows that its own transaction has written
  kRowExistence,   // only that the keys that it has locked have rows
};

// A sequence is locked as a table is. No map has this id, because maps and sequences share one counter.
constexpr MapId get_lock_id(SequenceId sequence) { return MapId(sequence.value); }

struct RowKey {
  MapId map;
  std::string key;
};
using RowKeyList = absl::InlinedVector<RowKey, 10>;

struct KeyedRow {
  std::string key;
  RowPointer row;
};

struct RowBatch {
  std::vector<KeyedRow> rows;         // in the requested direction; may be empty although remaining is set
  std::optional<KeyRange> remaining;  // the part of the range still to be read

  // The part of range that rows come from, if this is the result of reading it in direction.
  KeyRange get_covered_range(KeyRange range, Direction direction) const {
    if (remaining && direction == Direction::kForward) range.end = remaining->begin;
    if (remaining && direction == Direction::kBackward) range.begin = remaining->end;
    return range;
  }
};

// A commit that deleted a row or changed its key.
struct RowRelocation {
  std::optional<std::string> new_key;  // nullopt if the row was deleted
  Lsn commit_lsn;
};

// Computes a change from the roles and grants that it will apply to.
using AccessEdit = std::function<ChangeAccess(const AccessControl&)>;
// Whether a transaction with an AccessEdit holds the schema lock. Without it, the edit must expect that its roles and
// objects have been dropped.
enum class SchemaLockUse : uint8_t { kHeld, kNone };

// What a statement sees: its snapshot, and the writes that its transaction had made before it.
struct StatementView {
  virtual ~StatementView() = default;
};

// Who has first written a key since the creation of a view.
enum class LaterWrite : uint8_t {
  kNone,
  kOwnStatement,
  kOtherStatement,  // one of a routine, or one that has run beside a cursor
};

// For an error with one of PostgreSQL's usual codes, where PostgreSQL would succeed. WHEN OTHERS does not catch it.
constexpr ErrorReason kOwnRestriction{"check_restriction"};

// The definitions that a transaction sees and changes.
class CatalogAccess {
 public:
  // The newest catalog plus the open transaction's own changes. Callable outside a transaction too.
  virtual const CatalogPointer& get_catalog() = 0;
  // Before any other call. get_catalog() then has only the objects of database, to which new objects belong.
  virtual void set_database(ObjectId /*database*/) {}
  // As get_catalog(), with the objects of all databases.
  virtual const CatalogPointer& get_cluster_catalog() { return get_catalog(); }
  // The first of count consecutive ids for new objects. Other transactions may commit greater ones first.
  virtual uint32_t allocate_object_ids(uint32_t /*count*/) { return get_catalog()->last_object_id + 1; }
  // Call it only between statements.
  virtual void release_outdated_catalog() {}
  // Adds a change to the transaction; lock_schema() is held. The engine fills in PutTable's replicas.
  virtual Status change_catalog(CatalogChange change) = 0;
  // The same for existing roles and grants. Revocations commit without the schema lock, so until the commit, edit runs
  // again after each change by another transaction.
  virtual Status change_access(const AccessEdit& edit, SchemaLockUse /*lock_use*/) {
    return change_catalog(edit(*get_catalog()->access));
  }
  // Whether a pending index needs no more entries. The catalog has such an index until the schema can be locked.
  virtual bool is_index_abandoned(MapId /*index*/) { return false; }
  // False if DDL has filled map after the snapshot or the entered view, which therefore cannot read it.
  virtual bool is_map_in_snapshot(MapId /*map*/) { return true; }

 protected:
  ~CatalogAccess() = default;
};

// Reads see the snapshot and the transaction's own writes. In a view, they see only the writes before its creation.
class ReadAccess {
 public:
  virtual Task<Result<RowPointer>> read_row(MapId map, std::string_view key) = 0;
  virtual Task<Result<RowBatch>> read_range(MapId map, KeyRange range, Direction direction, size_t row_limit) = 0;
  // As read_range(), but a row may lack the cells that are not of columns.
  virtual Task<Result<RowBatch>> read_range_columns(MapId map, KeyRange range, Direction direction, size_t row_limit,
                                                    std::span<const ColumnId> /*columns*/) {
    return read_range(map, std::move(range), direction, row_limit);
  }
  // The result of read_range() for each of ranges. An engine may read them concurrently.
  virtual Task<Result<std::vector<RowBatch>>> read_ranges(MapId map, std::span<const KeyRange> ranges,
                                                          Direction direction, size_t row_limit) {
    std::vector<RowBatch> batches;
    for (const KeyRange& range : ranges) {
      SIDEDB_CO_ASSIGN(batches.emplace_back(), co_await read_range(map, range, direction, row_limit));
    }
    co_return batches;
  }
  // For constraint checks: as read_row() and read_range(), but at the newest commit and outside any view.
  // kSerializable does not validate them, so the caller's locks must keep their results true.
  virtual Task<Result<RowPointer>> read_latest_row(MapId map, std::string_view key) = 0;
  // Reads forward at lsn, after setting it to the newest commit if it is zero, so that a scan's batches agree.
  virtual Task<Result<RowBatch>> read_latest_range(MapId map, KeyRange range, size_t row_limit, Lsn& lsn) = 0;
  // The first batch of each of ranges, none of which is empty. An engine may read them concurrently.
  virtual Task<Result<std::vector<RowBatch>>> read_latest_ranges(MapId map, std::span<const KeyRange> ranges,
                                                                 size_t row_limit) = 0;
  // Starts fetching rows that later calls will probably need. Callable outside a transaction too.
  virtual void prefetch_rows(std::span<const RowKey> keys) = 0;

 protected:
  ~ReadAccess() = default;
};

// The writes of a transaction.
class WriteAccess {
 public:
  // Writes row, or a tombstone if it is null. For a table's map key is locked, in a mode that allows the write; an
  // index entry is covered by the lock on its row. kProgramLimitExceeded if the transaction outgrows one log record.
  virtual Status write_row(MapId map, std::string_view key, RowPointer row) = 0;
  // Declares that the transaction's writes move the row at old_key to new_key, or delete it.
  virtual void record_relocation(MapId map, std::string_view old_key, std::optional<std::string_view> new_key) = 0;
  // The first commit that relocated the row that key had at lsn, or at the snapshot if lsn is zero. nullopt is final
  // only while key is locked. With a transaction snapshot there is none, because lock_row() refuses such a row.
  virtual Result<std::optional<RowRelocation>> find_relocation(MapId map, std::string_view key, Lsn lsn) = 0;
  // Lets find_relocation() report the deletions of key by the loads between the snapshot and end_lsn. lock_row() does
  // this for the row that it returns.
  virtual Task<Status> record_deletions_by_loads(MapId /*map*/, std::string_view /*key*/, Lsn /*end_lsn*/) {
    co_return Ok{};
  }
  // Whether the open transaction has a write to map, or to one of its keys.
  virtual bool has_written(MapId map) const = 0;
  virtual bool has_written_key(MapId map, std::string_view /*key*/) const { return has_written(map); }
  // kNone unless a view is entered. A write that has been rolled back does not count.
  virtual LaterWrite find_later_write(MapId /*map*/, std::string_view /*key*/) const { return LaterWrite::kNone; }
  // For a key that is locked for writing: the earlier rows that a failover may restore, back to the newest durable one.
  // nullopt if they are not known, or if the key may then have no row.
  virtual std::optional<std::vector<RowPointer>> list_restorable_rows(MapId /*map*/, std::string_view /*key*/) {
    return std::nullopt;
  }
  // For list_restorable_rows() of later transactions: row is the committed row that the write of key has replaced.
  virtual void retain_replaced_row(MapId /*map*/, std::string_view /*key*/, const RowPointer& /*row*/) {}

 protected:
  ~WriteAccess() = default;
};

// The locks of tables, the schema and rows, and advisory locks.
class LockAccess {
 public:
  // After it returns, get_catalog() may show another definition of the table, or none: check again. Deadlocks are
  // kDeadlockDetected; a conflict under kFail is kLockNotAvailable.
  virtual Task<Status> lock_table(MapId table, TableLockMode mode, LockWaitPolicy policy = LockWaitPolicy::kWait) = 0;
  // False if no transaction holds or awaits a lock under which it could change the table.
  virtual bool may_have_strong_lock(MapId /*table*/) { return false; }
  // Excludes conflicting DDL until the transaction ends. Under kExclusive, all ids above Catalog::last_object_id are
  // unused.
  virtual Task<Status> lock_schema(SchemaLockMode mode = SchemaLockMode::kExclusive) = 0;
  // The strongest one that the transaction holds.
  virtual std::optional<SchemaLockMode> get_schema_lock_mode() const { return SchemaLockMode::kExclusive; }
  // Takes both locks. A long wait for one of them does not hold the other.
  virtual Task<Status> lock_table_and_schema(MapId table, TableLockMode mode, SchemaLockMode schema_mode) {
    SIDEDB_CO_TRY(co_await lock_table(table, mode));
    co_return co_await lock_schema(schema_mode);
  }
  // Undoes the current statement's lock_schema(), unless one of the transaction's changes needs it.
  virtual void unlock_unchanged_schema() {}
  // Lowers kTemporaryDependencies, which the current statement has acquired, to kTemporaryObjects.
  virtual void unlock_temporary_dependencies() {}
  // Thread-safe. kAdminShutdown if login_role can no longer log in, and this session keeps others from lock_schema().
  virtual Status check_may_keep_schema_lock(RoleId /*login_role*/) const { return Ok{}; }

  virtual size_t get_row_lock_count() const { return 0; }
  // Undoes the calls of lock_row() since get_row_lock_count() returned kept_count. Nothing has been written since.
  virtual void release_row_locks_after(size_t /*kept_count*/) {}
  // Whether another open transaction has deleted the row at key or given it another key.
  virtual bool is_row_being_removed(MapId /*map*/, std::string_view /*key*/) { return false; }
  // Locks key, whether or not it has a row, until the transaction ends, and returns its newest committed row or the
  // transaction's own. A second call may raise the mode. A conflict under kFail is kLockNotAvailable. The SQL layer
  // rechecks its predicate on the result. A key of an index's map is only locked, and the result is null.
  //
  // With a transaction snapshot, a version after it is kSerializationFailure, unless ignore_snapshot is set (for
  // constraint checks). kKeyShare then fails only if the row was deleted or relocated, and returns the snapshot's row.
  virtual Task<Result<RowPointer>> lock_row(MapId map, std::string_view key, LockWaitPolicy policy,
                                            bool ignore_snapshot, RowLockMode mode = RowLockMode::kUpdate) = 0;

  // Returns false if policy is kFail and the lock is not available. Locks of session scope are counted.
  virtual Task<Result<bool>> acquire_advisory_lock(AdvisoryLock lock, LockScope scope, LockWaitPolicy policy) = 0;
  // These two release only locks of session scope. Returns false if the session does not hold lock.
  virtual bool release_advisory_lock(AdvisoryLock lock) = 0;
  virtual void release_advisory_locks() = 0;
  virtual bool has_session_locks() const { return false; }

 protected:
  ~LockAccess() = default;
};

// One SQL connection's access to the engine: at most one transaction at a time, and one pending call. It belongs to the
// connection's event loop, except for interrupt(). Destroying it rolls back.
class EngineSession : public ReadAccess, public WriteAccess, public LockAccess, public CatalogAccess {
 public:
  virtual ~EngineSession() = default;

  // As SessionHandler::prefetch_state().
  virtual void prefetch_state() const {}

  // ---- Transactions ----

  virtual void begin_transaction() = 0;
  // The level of the open transaction; kReadCommitted by default. Only before its first begin_statement().
  virtual void set_isolation_level(IsolationLevel level) = 0;
  // Takes the snapshot: only for the first statement if has_transaction_snapshot().
  virtual void begin_statement() = 0;
  // Call it only between statements. The transaction then keeps only its snapshots readable, and no later position.
  virtual void release_later_history() {}
  // Optional, after a statement has succeeded. The reply then does not wait for commits that the result does not show.
  virtual void set_result_dependency(ResultDependency /*dependency*/) {}
  // For a statement that must not see the writes that follow. Its view stays readable while the result exists, until
  // the transaction ends. Null if the engine cannot do that.
  virtual std::shared_ptr<StatementView> retain_statement_view() { return nullptr; }
  // Reads use view until the matching leave_statement_view(), which returns to the earlier view and snapshot. With
  // null they see all writes, and begin_statement() takes snapshots as it does outside a view.
  virtual Status enter_statement_view(StatementView* /*view*/) { return Ok{}; }
  virtual void leave_statement_view() {}
  virtual bool is_in_statement_view() const { return false; }
  // Buffers the commit record and releases the locks. The transaction has ended, whatever the result.
  virtual Task<Status> commit() = 0;
  virtual void rollback() = 0;
  // Savepoints form a stack, in which the oldest has index 0.
  virtual void create_savepoint() = 0;
  virtual size_t get_savepoint_count() const { return 0; }
  // Undoes the writes and catalog changes since the savepoint and releases the transaction's locks since then. The
  // savepoint stays; later ones are destroyed.
  virtual void roll_back_to_savepoint(size_t index) = 0;
  // Destroys the savepoint and later ones, keeping their effects.
  virtual void release_savepoint(size_t index) = 0;
  // Destroys the newest savepoint, which the running statement has created. The locks since then stay.
  virtual void release_statement_savepoint(bool /*undoes_writes*/) {}
  // Waits until everything that this session's results show, and its commits, are durable, and confirms the primary's
  // lease. No byte may be sent to the client before it succeeds; after an error the connection must be closed without a
  // reply.
  virtual Task<Status> wait_until_durable() = 0;
  // The same for the results so far, while the session goes on. The task may outlive the session.
  virtual std::optional<Task<Status>> make_durability_wait() { return std::nullopt; }

  // The memory that the open transaction's writes, locks and savepoints hold.
  virtual uint64_t get_transaction_bytes() const { return 0; }
  // Paces a long statement: call it after every 100 microseconds of work. While other transactions run on this event
  // loop, the caller gets at most half of its time.
  virtual Task<> yield_to_transactions() { co_await yield_to_loop(); }

  // Thread-safe. Makes the pending or next lock wait or read fail with error, until clear_interrupt().
  virtual void interrupt(Error error) = 0;
  virtual void clear_interrupt() = 0;

  // Of the committed rows. It asks every page server.
  virtual Task<Result<MapSizes>> read_map_sizes() { co_return MapSizes(); }
  // Null if there are none, as for a definition that is not committed. It may wait briefly.
  virtual Task<std::shared_ptr<const TableStatistics>> get_statistics(std::shared_ptr<const Table> /*table*/) {
    co_return nullptr;
  }

  // Valid until the transaction ends. Null if the engine is not part of a cluster.
  virtual BulkDdlService* get_bulk_ddl_service() { return nullptr; }
  virtual OffloadService* get_offload_service() { return nullptr; }

  // Null if the engine has no notifications.
  virtual NotificationAccess* open_notifications(MemoryAccount& /*memory*/) { return nullptr; }
  // Also null before the first open_notifications().
  virtual NotificationAccess* find_notifications() { return nullptr; }
  // Precedes the destruction of the MemoryAccount and of the connection that NotificationAccess::listen() wakes.
  virtual void close_notifications() {}

  // ---- Not transactional ----

  virtual Task<Result<int64_t>> get_next_sequence_value(SequenceId sequence) = 0;
  // As setval().
  virtual Task<Status> set_sequence_value(SequenceId sequence, int64_t value, bool is_called) = 0;
  // sequence, which is in the catalog, at the position after the latest nextval() or setval() of any session. The
  // catalog only knows the end of the reserved values.
  virtual Result<Sequence> get_sequence_state(SequenceId sequence) { return get_catalog()->sequences.at(sequence); }
  // A key for a table without a primary key: unique in the cluster's lifetime, and ascending.
  virtual std::string generate_hidden_key() = 0;
  // That of the snapshot, which has every commit acknowledged before it. Like a row, it is shown only once durable.
  virtual Lsn get_current_lsn() = 0;
  // Makes wait_until_durable() cover every commit so far. A commit releases its locks before it is durable, so call it
  // after acquiring a lock that the client asked for: a scan under that lock must see the previous holder's commit.
  virtual void observe_latest_commit() {}
  // Makes wait_until_durable() confirm that no other primary had been elected by now, as begin_statement() does. Call
  // it for a reply that may depend on the catalog or the locks without a snapshot.
  virtual void require_confirmation() {}
};

}  // namespace sidedb
