// Expands a GROUP BY clause, with its ROLLUP, CUBE and GROUPING SETS, into sets of keys.
#pragma once

#include "sql/expression/slot_usage.h"
#include "sql/parser/parse_nodes.h"

namespace sidedb {

// Binds one expression of the clause, and returns the slot of its key.
using GroupKeyBinder = absl::FunctionRef<Result<size_t>(const ParseNode&)>;

// A clause without those constructs, and a missing one, have one set. kStatementTooComplex beyond 4,096 sets.
Result<std::vector<SlotSet>> expand_group_clause(const PgQuery__SelectStmt& statement, GroupKeyBinder bind_key);

}  // namespace sidedb
