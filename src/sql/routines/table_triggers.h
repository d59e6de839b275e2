// Fires the triggers of one table.
#pragma once

#include <deque>

#include "sql/routines/nested_statement.h"

namespace sidedb {

class TableTriggers;

// An AFTER trigger that fires at the end of the statement.
struct TriggerEvent {
  std::shared_ptr<const TableTriggers> triggers;
  size_t trigger_index = 0;
  TriggerFlag operation = kOnInsert;
  RowPointer old_row;
  RowPointer new_row;
  uint64_t preceding_key_event_count = 0;  // the events of foreign keys that run before it
};

// The state of one statement's triggers, including those of its WITH queries and its foreign keys' actions.
struct TriggerQueue {
  std::deque<TriggerEvent> events;  // one without triggers has been canceled
  // For each table and operation that has begun: the indexes in events of its AFTER STATEMENT triggers.
  std::map<std::pair<MapId, TriggerFlag>, std::vector<size_t>> operations;
  size_t fired_event_count = 0;
  uint64_t key_event_count = 0;             // of foreign keys, so far
  uint64_t key_event_count_before_row = 0;  // before those of the last written row
};

bool has_enabled_triggers(const Table& table);

// It belongs to one event loop. assigned_columns are the indexes of the columns that an UPDATE names.
class TableTriggers : public std::enable_shared_from_this<TableTriggers> {
 public:
  using ColumnSet = std::set<size_t>;

  explicit TableTriggers(std::shared_ptr<const Table> table);

  // Either row is null for an insert or a delete. Returns the row to write, or to delete; null to skip it.
  Task<Result<RowPointer>> fire_before_row(SessionState& session, const ColumnSet& assigned_columns, RowPointer old_row,
                                           RowPointer new_row) const;
  // It fires them once for each operation of queue.
  Task<Status> fire_before_statement(SessionState& session, TriggerQueue& queue, const ColumnSet& assigned_columns,
                                     TriggerFlag operation) const;
  // Queues the AFTER triggers of a row, or if both rows are null those of the statement, which replace earlier ones.
  Task<Status> add_events(ExecutionContext& context, TriggerQueue& queue, const ColumnSet& assigned_columns,
                          TriggerFlag operation, RowPointer old_row, RowPointer new_row) const;
  // Empties queue.
  // Those that follow at most finished_key_event_count events of foreign keys.
  static Task<Status> fire_events(ExecutionContext& context, TriggerQueue& queue,
                                  uint64_t finished_key_event_count = UINT64_MAX);

 private:
  // flags has the operation, and whichever of kBefore and kForEachRow apply.
  Task<Result<bool>> should_fire(SessionState& session, size_t trigger_index, uint8_t flags,
                                 const ColumnSet& assigned_columns, const RowPointer& old_row,
                                 const RowPointer& new_row) const;
  Task<Result<NestedResult>> call_function(SessionState& session, const Trigger& trigger, TriggerFlag operation,
                                           const RowPointer& old_row, const RowPointer& new_row) const;
  Result<Variable> make_row_variable(const RowPointer& row) const;

  const std::shared_ptr<const Table> table_;
  const TableCodec codec_;
  const Variable null_row_;
  mutable std::map<size_t, NestedStatement> conditions_;  // by trigger index
};

inline TriggerFlag get_row_operation(const RowPointer& old_row, const RowPointer& new_row) {
  return !old_row ? kOnInsert : new_row ? kOnUpdate : kOnDelete;
}

// NEW and OLD, as a trigger's condition sees them. Its scope is the last element.
std::span<const VariableName> get_condition_names();
Variable make_null_row(const Table& table);

}  // namespace sidedb
