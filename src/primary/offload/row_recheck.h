// Applies a large UPDATE or DELETE to a version of one of its rows that was committed after its snapshot, as READ
// COMMITTED requires. See journal/large-writes-beside-transactions.md.
#pragma once

#include "bulk_load/input/check_evaluator.h"
#include "sql/executor/plan.h"

namespace sidedb {

// It needs no session, and outlives its plan. For one thread at a time.
class RowRecheck {
 public:
  // Null if the statement's constraints involve other rows.
  static Result<std::unique_ptr<RowRecheck>> create(const Plan& plan, const TableReference& target,
                                                    const ExecutionContext& context);

  const Table& get_table() const { return *table_; }
  // False if the statement has a join, a subquery or a function that needs a session or is volatile.
  bool can_evaluate() const { return can_evaluate_; }

  struct Versions {
    std::string_view current;
    // Used unless can_evaluate(). Its results then stand if the columns that it reads are those of the snapshot.
    std::string_view at_snapshot;
    std::string_view loaded;  // has the assigned columns
  };
  struct Outcome {
    bool is_selected = false;
    RowPointer row;  // of a selected row; null deletes it
  };
  // kSerializationFailure if the outcome is unknown.
  Result<Outcome> recheck_row(const Versions& versions);
  // Calls add_entry for the index entries that new_row has and old_row lacks.
  Status list_added_entries(std::string_view key, std::string_view old_row, std::string_view new_row,
                            absl::FunctionRef<void(MapId index, std::string_view entry)> add_entry);

 private:
  RowRecheck(const Plan& plan, const TableReference& target);

  bool prepare_expressions(const ExecutionContext& context);
  // These two replace the assigned cells. The first returns false if the predicate does not hold.
  Result<bool> evaluate_statement();
  Status copy_loaded_values(const Versions& versions);
  Status check_constraints();

  const std::shared_ptr<const Table> table_;
  const RowBuilder builder_;
  const std::vector<ColumnSlot> column_slots_;
  TargetWrite write_;
  bool can_evaluate_ = false;
  std::unique_ptr<CheckEvaluator> checks_;
  ExecutionContext context_;
  std::vector<Cell> cells_;
  std::vector<Cell> other_cells_;
  std::vector<Value> values_;  // per column
  CellArena arena_;
};

}  // namespace sidedb
