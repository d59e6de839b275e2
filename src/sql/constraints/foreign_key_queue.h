// The checks and actions of foreign keys that a transaction's writes have made necessary. As in PostgreSQL, they run in
// order at the end of the statement, or for a deferred constraint before the commit.
#pragma once

#include <deque>

#include "sql/constraints/foreign_key_access.h"

namespace sidedb {

inline bool has_foreign_key_events(const Table& table) {
  return !table.foreign_keys.empty() || !table.referencing_tables.empty();
}

class ForeignKeyQueue {
 public:
  // For the replacement of old_row by new_row, either of which may be null. Only inside run_statement().
  Status add_events(ExecutionContext& context, const TableReference& reference, const KeyedRow& old_row,
                    const KeyedRow& new_row);
  // Runs root, and then its events unless an enclosing call will.
  Task<Status> run_statement(const PlanNode& root, ExecutionContext& context, RowConsumer consume_row);

  // SET CONSTRAINTS. No constraints means ALL.
  Task<Status> set_deferred(SessionState& session, std::span<const ObjectId> constraints, bool is_deferred);
  Task<Status> check_deferred_events(SessionState& session, bool is_commit);
  // Whether a write to table has a deferred check that has not run.
  bool has_unchecked_events(MapId table) const;

 private:
  enum class EventKind : uint8_t { kChildWritten, kParentUpdated, kParentDeleted };

  // A deferred event only verifies the current rows, so it stays harmless after a rollback to a savepoint. For the same
  // reason it runs at the commit even if SET CONSTRAINTS has run it.
  struct Event {
    EventKind kind = EventKind::kChildWritten;
    ObjectId child_table;
    ObjectId constraint;
    MapId written_map;
    KeyValues values;      // of the new child row or the old parent row
    KeyValues new_values;  // kParentUpdated
    std::string child_key;
    bool was_checked = false;

    size_t estimate_memory_bytes() const;
  };
  using AccessCache = std::map<ObjectId, std::optional<ForeignKeyAccess>>;

  Status add_event(ExecutionContext& context, Event event);
  bool is_deferred(const ForeignKey& foreign_key) const;
  Task<Status> run_events(ExecutionContext& context);
  Task<Status> run_or_defer_event(ExecutionContext& context, const ForeignKeyAccess& access, Event& event);
  // Null if the constraint was dropped.
  static Task<Result<const ForeignKeyAccess*>> find_access(SessionState& session, AccessCache& cache,
                                                           const Event& event);
  static Task<Status> check_event(ExecutionContext& context, const ForeignKeyAccess& access, const Event& event);

  std::deque<Event> events_;
  bool is_in_statement_ = false;
  std::deque<Event> deferred_events_;
  uint64_t deferred_bytes_ = 0;
  std::optional<bool> are_all_deferred_;
  std::map<ObjectId, bool> deferral_overrides_;
};

ForeignKeyQueue& get_foreign_key_queue(SessionState& session);

// Runs input, a statement that writes, and then the events of its foreign keys. Such nodes may be nested.
PlanNodePointer make_foreign_key_scope_node(PlanNodePointer input);

// As EngineSession::commit(), after the deferred checks.
Task<Status> check_foreign_keys_and_commit(SessionState& session);

}  // namespace sidedb
