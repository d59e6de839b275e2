// The state that expressions and plan nodes read and write. It belongs to the connection's event loop.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "common/error_reason.h"
#include "common/settings.h"
#include "pgwire/scoped_timer.h"
#include "pgwire/session_handler.h"
#include "sql/engine.h"

namespace sidedb {

class ForeignKeyQueue;
class RunningStatement;
class StatementCache;
class TableConstraints;
struct CalledRoutine;

// The properties of the open transaction.
struct TransactionProperties {
  IsolationLevel isolation_level = IsolationLevel::kReadCommitted;
  bool is_read_only = false;
  int64_t start_timestamp = 0;
  // Catalog::last_object_id when the first snapshot was taken; nullopt before that.
  std::optional<uint32_t> snapshot_object_id;
  std::shared_ptr<ForeignKeyQueue> foreign_key_queue;  // null until it is needed
  bool is_deferrable = false;                          // only shown: a read-only transaction never fails to serialize
  int64_t statement_timestamp = start_timestamp;
  // What the system relations show under a transaction snapshot. Null without one, and after the transaction's own DDL.
  CatalogPointer snapshot_catalog;
};

// The part of a session that outlives statements.
struct SessionState {
  EngineSession& engine;
  SessionContext& connection;
  const Settings& settings;
  TransactionProperties& transaction;
  absl::flat_hash_map<SequenceId, int64_t> current_sequence_values;
  SequenceId last_used_sequence;
  std::optional<Error> interruption;
  std::string row_buffer;  // in which new rows are encoded
  absl::flat_hash_map<MapId, std::shared_ptr<const TableConstraints>> table_constraints;  // a cache
  ComputationControl& control = connection.get_computation_control();
  // Suspends a long statement. A scan worker also pauses it here, for the bulk budget.
  std::function<Task<>()> yield_statement = yield_to_foreground;

  RunningStatement* running_statement = nullptr;                                  // the innermost one
  size_t call_depth = 0;                                                          // of routines
  absl::flat_hash_map<ObjectId, std::shared_ptr<CalledRoutine>> called_routines;  // until the next reply
  StatementCache* statement_cache = nullptr;                                      // of the event loop, if it has one
  // The temporary tables that each commit drops (true) or truncates.
  std::map<ObjectId, bool> commit_actions;
  bool is_running_ddl = false;

  // Call it after a rollback, because the ids of its sequences will be those of others.
  void forget_rolled_back_sequences();
  // Takes the statement's snapshot. Call it after locking the statement's tables.
  void begin_statement();
  // kReadOnlySqlTransaction, naming command, in a read-only transaction.
  Status check_writable(std::string_view command) const;
  // The value of a run-time parameter, those of the open transaction included.
  Result<SessionSettings::Setting> get_setting(std::string_view name) const;
};

// While it exists, the engine's lock waits are bounded by the session's lock_timeout.
class LockTimeoutScope {
 public:
  explicit LockTimeoutScope(SessionState& session);
  LockTimeoutScope(const LockTimeoutScope&) = delete;
  LockTimeoutScope& operator=(const LockTimeoutScope&) = delete;
  ~LockTimeoutScope();

 private:
  SessionState& session_;
  ScopedTimer timer_;
  bool has_expired_ = false;
};

// With kProgramLimitExceeded.
constexpr ErrorReason kRowBudgetExceeded{"check_row_budget"};
constexpr std::string_view kRowBudgetHint =
    "Divide the statement, or raise the budget with SET sidedb.statement_row_budget. The scan endpoint has no budget "
    "for queries that only read.";

// The current row of a plan, with the values of all its relations and subqueries.
struct RowFrame {
  absl::InlinedVector<Value, 8> slots;
  absl::InlinedVector<KeyedRow, 2> rows;  // the stored row of each table reference
};

// The state of one execution of a statement.
struct ExecutionContext {
  SessionState* session = nullptr;  // null only for expressions that need at most the text options
  std::span<const Value> parameters;
  RowFrame frame;
  uint64_t examined_row_count = 0;
  MemoryCharge buffered_memory;
  TextOptions sessionless_text_options;  // used if session is null
  uint64_t memory_row_count = 0;
  // Such a routine sees the rows that are written before its call, so no node may compute rows ahead.
  bool calls_volatile_routines = false;
  // The statement might have failed without a commit that is not durable, so Plan::result_dependency does not apply.
  bool depends_on_undurable_row = false;
  // Set by a restart node. Whatever has an effect that the engine's savepoints do not undo, and that must not occur
  // twice, clears it.
  bool can_restart = false;
  absl::flat_hash_map<const void*, std::shared_ptr<void>> node_states;
  // For offloading, which an empty text excludes. The plan's literals were read in literal_time_zone.
  std::string_view statement_text;
  TimeZone literal_time_zone;
  bool is_copied_to_client = false;  // a worker can then stream a result of any size

  // The state that a part of the plan keeps between its executions. It is created on first use.
  template <typename State>
  State& get_node_state(const void* owner) {
    std::shared_ptr<void>& state = node_states[owner];
    if (!state) state = std::make_shared<State>();
    return *static_cast<State*>(state.get());
  }
  // Counts a row that is generated or read from a buffer. If it returns true, await yield_and_check_interruption().
  bool count_memory_row() { return ++memory_row_count % 1024 == 0 || is_time_slice_expired(); }

  EngineSession& get_engine() const { return session->engine; }
  const TextOptions& get_text_options() const;
  TimeZone get_time_zone() const { return get_text_options().time_zone; }
  uint64_t get_row_budget() const;
  // Counts rows against get_row_budget().
  Status count_examined_rows(uint64_t row_count);
  Status check_row_budget(uint64_t row_count) const;
  // Counts memory that is held until the statement ends against Settings::memory_bytes, which all sessions share.
  Status count_buffered_bytes(uint64_t byte_count);
  // The same for the result of expression, which replaces its previous one.
  Status count_result_bytes(const void* expression, uint64_t byte_count);
  // Lets the loop serve other connections, then fails if the statement was interrupted or memory_row_count exceeds its
  // limit. For long loops.
  Task<Status> yield_and_check_interruption() const;
};

int64_t get_current_timestamp();

}  // namespace sidedb
