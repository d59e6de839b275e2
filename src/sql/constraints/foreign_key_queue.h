// The checks and actions of foreign keys that a transaction's writes have made necessary. As in PostgreSQL, they run in
// order at the end of the statement, or for a deferred constraint before the commit.
#pragma once

#include <deque>

#include "sql/constraints/foreign_key_access.h"
#include "sql/routines/table_triggers.h"

namespace sidedb {

// The queue also fires AFTER triggers, each after the events of foreign keys that were queued before it.
inline bool has_foreign_key_events(const Table& table) {
  return !table.foreign_keys.empty() || !table.referencing_tables.empty() || !table.triggers.empty();
}

class ForeignKeyQueue {
 public:
  // The combined effect of the transaction's SET CONSTRAINTS statements.
  struct Timing {
    uint64_t statement_count = 0;
    std::optional<bool> are_all_deferred;
    std::map<ObjectId, bool> deferral_overrides;
  };
  // The state at a savepoint.
  struct Mark {
    size_t deferred_event_count = 0;
    uint64_t deferred_bytes = 0;
    std::shared_ptr<const Timing> timing;
  };

  // For the replacement of old_row by new_row, either of which may be null. Only inside run_statement().
  Status add_events(ExecutionContext& context, const TableReference& reference, const KeyedRow& old_row,
                    const KeyedRow& new_row);
  TriggerQueue& get_trigger_queue() { return triggers_; }
  // Runs root, and then its events unless an enclosing call for the same statement will.
  Task<Status> run_statement(const PlanNode& root, ExecutionContext& context, RowConsumer consume_row);

  // SET CONSTRAINTS. No constraints means ALL.
  Task<Status> set_deferred(SessionState& session, std::span<const ObjectId> constraints, bool is_deferred);
  Task<Status> check_deferred_events(SessionState& session, bool is_commit);
  bool is_checking_commit() const { return is_checking_commit_; }
  // Whether a write to table has a deferred check that has not run.
  bool has_unchecked_events(MapId table) const;

  Mark get_mark() const { return {deferred_events_.size(), deferred_bytes_, timing_}; }
  // Discards the later events. Earlier ones that SET CONSTRAINTS has checked since are pending again.
  void roll_back_to_mark(const Mark& mark);
  // Whether the transaction is serializable and has a savepoint, so that it may undo a write and still commit.
  bool has_serializable_savepoint() const { return has_serializable_savepoint_; }
  void set_has_serializable_savepoint(bool has_savepoint) { has_serializable_savepoint_ = has_savepoint; }

 private:
  enum class EventKind : uint8_t { kChildWritten, kParentUpdated, kParentDeleted };

  struct Event {
    EventKind kind = EventKind::kChildWritten;
    ObjectId child_table;
    ObjectId constraint;
    MapId written_map;
    KeyValues values;      // of the new child row or the old parent row
    KeyValues new_values;  // kParentUpdated
    std::string child_key;
    uint64_t checking_statement = 0;  // Timing::statement_count when it was checked; 0 while it is pending

    size_t estimate_memory_bytes() const;
  };
  using AccessCache = std::map<ObjectId, std::optional<ForeignKeyAccess>>;

  Status add_event(ExecutionContext& context, std::deque<Event>& events, const ForeignKey& foreign_key, Event event);
  bool is_deferred(const ForeignKey& foreign_key) const;
  // For a statement of a routine, whose events are separate from those of the calling statement.
  Task<Status> run_nested_statement(const PlanNode& root, ExecutionContext& context, RowConsumer consume_row);
  Task<Status> run_events(ExecutionContext& context);
  // For the first event_count of events_, whose constraints are in cache.
  Task<Status> prefetch_children(ExecutionContext& context, const AccessCache& cache, size_t event_count) const;
  static ReferentialAction get_action(const ForeignKey& foreign_key, const Event& event);
  Task<Status> run_or_defer_event(ExecutionContext& context, const ForeignKeyAccess& access, Event& event);
  // Null if the constraint was dropped.
  static Task<Result<const ForeignKeyAccess*>> find_access(SessionState& session, AccessCache& cache,
                                                           const Event& event);
  static Task<Status> check_event(ExecutionContext& context, const ForeignKeyAccess& access, const Event& event);

  std::deque<Event> events_;
  // A child that the transaction has written is checked again at a new key, because its check may still be pending.
  // These events run last, because an action of the same statement may still update the child.
  std::deque<Event> moved_child_events_;
  TriggerQueue triggers_;
  const RunningStatement* statement_ = nullptr;  // to which those three belong
  bool is_in_statement_ = false;
  bool is_checking_commit_ = false;
  bool has_serializable_savepoint_ = false;
  std::deque<Event> deferred_events_;
  uint64_t deferred_bytes_ = 0;
  std::shared_ptr<const Timing> timing_;  // null before the first SET CONSTRAINTS
};

ForeignKeyQueue& get_foreign_key_queue(SessionState& session);

// Runs input, a statement that writes, and then the events of its foreign keys. Such nodes may be nested.
PlanNodePointer make_foreign_key_scope_node(PlanNodePointer input);

// As EngineSession::commit(), after the deferred checks. It rolls back if the session is interrupted by then.
Task<Status> check_foreign_keys_and_commit(SessionState& session);

}  // namespace sidedb
