// The engine's reads see a transaction's latest writes, but a statement must not see its own. One that reads a table
// while it writes it therefore keeps the rows that it replaces, and its scans use those.
#pragma once

#include <map>

#include "sql/executor/candidate_rows.h"
#include "sql/executor/plan_node.h"

namespace sidedb {

// It lives for one execution of a statement.
class OriginalRows {
 public:
  ~OriginalRows() {
    const DetachableSection section;
    rows_.clear();
  }

  // Call it before each write of key. It keeps the row of the snapshot, which may be older than the one replaced.
  Task<Status> record_write(const TableReference& reference, std::string_view key, ExecutionContext& context);
  // The same for a known row, which is null for an insert. key has no original row yet.
  Status add_row(const TableReference& reference, std::string_view key, const RowPointer& row,
                 ExecutionContext& context);
  // Null unless the statement has written key.
  const RowPointer* find_row(MapId map, std::string_view key) const;
  // Undoes the statement's writes in batch, which is the result of reading range in direction.
  void restore_batch(MapId map, KeyRange range, Direction direction, RowBatch& batch) const;

 private:
  // New index entries are not recorded: they are stale for the original rows.
  std::map<MapId, std::map<std::string, RowPointer, std::less<>>> rows_;
};

// Reads a row as it was when the statement started.
[[gnu::always_inline]] inline Task<Result<RowPointer>> read_original_row(ExecutionContext& context,
                                                                         const TableReference& reference, MapId map,
                                                                         std::string_view key) {
  const auto return_row = [](RowPointer row) -> Task<Result<RowPointer>> { co_return row; };
  if (const CandidateRows* candidates = context.node_states.empty() ? nullptr : find_candidate_rows(context, reference))
    return return_row(find_sorted_row(candidates->at(map), key));
  const RowPointer* row = context.original_rows == nullptr ? nullptr : context.original_rows->find_row(map, key);
  return row == nullptr ? context.get_engine().read_row(map, key) : return_row(*row);
}

// Sets ExecutionContext::original_rows while input runs.
PlanNodePointer make_original_rows_node(PlanNodePointer input);
// Skips a row of reference that it has already produced, or that the statement has already written.
PlanNodePointer make_unmodified_row_node(PlanNodePointer input, const TableReference& reference);

}  // namespace sidedb
