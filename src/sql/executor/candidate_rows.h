// Restricts the scans of one table reference to the rows that can match.
#pragma once

#include "sql/executor/table_reference.h"

namespace sidedb {

// For the table's map and for that of each index, in key order. It is the node state of the table reference.
using CandidateRows = std::map<MapId, std::vector<KeyedRow>>;

// Null if the scans read all rows.
const CandidateRows* find_candidate_rows(const ExecutionContext& context, const TableReference& reference);
// Reads the rows of keys, and makes them the candidates.
Task<Status> set_candidate_rows(ExecutionContext& context, const TableReference& reference,
                                std::vector<std::string> keys);

// Makes row the only candidate. It need not be the version of the statement's snapshot.
Status set_only_candidate(ExecutionContext& context, const TableReference& reference, KeyedRow row);

// Null if rows, which are in key order, lack key.
RowPointer find_sorted_row(const std::vector<KeyedRow>& rows, std::string_view key);
// As EngineSession::read_range(), for rows that are in key order.
RowBatch search_sorted_rows(const std::vector<KeyedRow>& rows, const KeyRange& range, Direction direction,
                            size_t row_limit);

// Reads a row of reference, or an entry of one of its indexes, from its candidates if it has any.
[[gnu::always_inline]] inline Task<Result<RowPointer>> read_candidate_row(ExecutionContext& context,
                                                                          const TableReference& reference, MapId map,
                                                                          std::string_view key) {
  const auto return_row = [](RowPointer row) -> Task<Result<RowPointer>> { co_return row; };
  if (const CandidateRows* candidates = context.node_states.empty() ? nullptr : find_candidate_rows(context, reference))
    return return_row(find_sorted_row(candidates->at(map), key));
  return context.get_engine().read_row(map, key);
}

}  // namespace sidedb
