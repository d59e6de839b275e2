// What READ COMMITTED evaluates after a lock has replaced one of the table rows of a query by a newer version.
#pragma once

#include "sql/planner/query_block.h"

namespace sidedb {

// Whether PostgreSQL would merge query, as a subquery in FROM, into the enclosing query.
bool is_mergeable_query(const QueryBlock& query);
// The subquery of source, if PostgreSQL would merge it into the enclosing query. It keeps the old row of any other.
const QueryBlock* find_simple_subquery(const RowSource& source);
// The same for a VALUES list.
const ExpressionList* find_simple_values(const RowSource& source);
// Whether one of the joined relations of source is a UNION ALL whose rows PostgreSQL's recheck reads again.
bool contains_merged_union(const RowSource& source);
// True if the row of source follows from the outer values alone.
bool is_computed_row(const RowSource& source);
// Makes source, a simple subquery or VALUES list, also produce value in slot. Returns the new column.
ExpressionPointer append_column(RowSource& source, const ExpressionPointer& value, size_t slot);
// May be null.
const ExpressionPointer& get_rechecked_condition(const JoinSource& join);
// The recheck of an anti join sees no row, so it always passes.
ExpressionList remove_anti_joins(ExpressionList conjuncts);
// Whether PostgreSQL would turn conjunct, which calls subquery directly or as NOT EXISTS, into a join. Its recheck then
// sees only the row that was joined with the old version, and no row at all for an anti join. A join needs one of
// own_slots, the columns of the query that has conjunct.
bool is_planned_as_join(const BoundSubquery& subquery, const ExpressionPointer& conjunct, const SlotSet& own_slots);

// The condition that a row of query.source must still satisfy, conjuncts included. Like PostgreSQL, it keeps the joined
// table rows, sets them to NULL where an outer join no longer matches, and computes the columns of simple LATERAL
// subqueries again. Those subqueries get further columns for that, which are added to referenced_slots and may take new
// slots from slot_count, so call it before they are planned.
ExpressionPointer make_recheck_predicate(const QueryBlock& query, const ExpressionList& conjuncts,
                                         SlotSet& referenced_slots, size_t& slot_count);

}  // namespace sidedb
