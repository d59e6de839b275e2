// The bound form of a query, from which the planner builds plan nodes and the scan endpoint writes a query for DuckDB.
// Every value has its own slot in the statement's frame, so an expression has the same meaning wherever it is moved.
#pragma once

#include <variant>

#include "sql/executor/join_nodes.h"
#include "sql/executor/lock_node.h"
#include "sql/executor/set_operation_nodes.h"
#include "sql/executor/source_nodes.h"
#include "sql/executor/subquery_function.h"
#include "sql/executor/window_node.h"
#include "sql/parser/parse_tree.h"

namespace sidedb {

struct SystemRelation;
struct QueryBlock;
struct RowSource;
using QueryBlockPointer = std::shared_ptr<QueryBlock>;
using RowSourcePointer = std::shared_ptr<RowSource>;

// An item of a WITH clause.
struct WithQuery {
  std::string name;
  ParseNodeList column_aliases;  // valid while it is being bound
  std::vector<ResultColumn> columns;
  bool is_being_bound = false;
  QueryBlockPointer query;                            // null for an INSERT, UPDATE or DELETE, and before it is bound
  std::shared_ptr<const WorkingTable> working_table;  // set while its recursive term is bound
  bool requires_materialization = false;
  bool is_recursive = false;
  size_t reference_count = 0;
  std::shared_ptr<const Materialization> rows;  // of a query: planned on first use
};

struct BaseTableSource {
  TableReference* reference = nullptr;
};

// The right side of a semi join has no duplicates, so it can also run as an inner join.
struct JoinSource {
  JoinKind kind = JoinKind::kInner;
  RowSourcePointer left;
  RowSourcePointer right;
  ExpressionPointer condition;  // may be null
  // Of a semi join: what a changed row of the left side must satisfy. If it is null, the statement restarts instead.
  ExpressionPointer recheck_condition;
};

struct SubquerySource {
  QueryBlockPointer query;
  const View* view = nullptr;  // the user's view that it stands for
};

struct WithQuerySource {
  std::shared_ptr<WithQuery> definition;
};

struct WorkingTableSource {
  std::shared_ptr<const WorkingTable> table;
};

struct SetOperationSource {
  QueryBlockPointer left;
  QueryBlockPointer right;
  SetOperationOptions options;
};

struct ValuesSource {
  std::vector<ExpressionList> rows;
};

struct FunctionSource {
  std::vector<SetCall> calls;
  std::optional<size_t> ordinality_slot;
};

struct SystemSource {
  const SystemRelation* relation = nullptr;
};

// An item of a FROM clause.
struct RowSource {
  using Definition = std::variant<BaseTableSource, JoinSource, SubquerySource, WithQuerySource, WorkingTableSource,
                                  SetOperationSource, ValuesSource, FunctionSource, SystemSource>;

  Definition definition;
  ExpressionList columns;  // slot references; empty for a table or a join
  SlotSet outer_slots;     // those that it reads and does not produce
  bool is_volatile = false;
  size_t relation_count = 1;  // of a join: its leaves
};

// Calls of set-returning functions in a select list. Those of one level run together, and read the earlier levels.
using SetCallLevels = std::vector<std::vector<SetCall>>;

// A call of GROUPING(). Once its query is bound, the arguments are references to the slots of group keys.
struct GroupingCall {
  ExpressionList arguments;
  size_t slot = 0;  // receives the result
};

// The fields are in the order of evaluation. Each expression may be null.
struct QueryBlock {
  std::vector<std::shared_ptr<WithQuery>> with_queries;
  RowSourcePointer source;  // null: one row without columns
  ExpressionPointer predicate;

  SetCallLevels group_set_calls;  // those in GROUP BY
  bool is_aggregated = false;
  std::vector<Projection> group_projections;  // the keys, and the inputs of the aggregates
  std::vector<SortKey> group_keys;
  std::vector<SlotSet> grouping_sets;  // of the slots of group_keys; empty unless there are several sets
  std::vector<AggregateCall> aggregate_calls;
  std::vector<GroupingCall> grouping_calls;
  ExpressionPointer having_predicate;

  std::vector<Projection> window_projections;
  std::vector<Window> windows;
  SetCallLevels set_calls;

  std::vector<Projection> key_projections;
  std::vector<SortKey> sort_keys;
  std::optional<std::vector<SortKey>> distinct_keys;
  bool is_distinct_on = false;       // otherwise sort_keys are among distinct_keys
  bool postpones_set_calls = false;  // until after DISTINCT ON, as PostgreSQL does if no key of ORDER BY reads them
  std::vector<RowLockRequest> locks;
  bool reads_rows_before_locks = false;  // all of them, for the one lock of an UPDATE or DELETE
  ExpressionList targets;
  std::vector<std::string> target_names;
  ExpressionPointer offset;
  ExpressionPointer limit;

  SlotSet outer_slots;       // those of enclosing queries that it reads
  bool is_volatile = false;  // it calls a volatile function or locks rows
  // Changes with each execution. It is an outer slot of the WITH queries that must then run again.
  std::optional<size_t> execution_count_slot;

  // True if each result row is computed from one row of source alone.
  bool is_row_by_row() const { return !is_aggregated && windows.empty() && set_calls.empty(); }
  // True if it aggregates all rows of source into one.
  bool has_single_group() const { return is_aggregated && group_keys.empty() && grouping_sets.empty(); }
  // False for a group key that is NULL in the rows of some grouping sets.
  bool is_in_every_grouping_set(size_t key_slot) const;
  // Without those of source, and in the order in which PostgreSQL simplifies them.
  ExpressionList list_expressions() const;
};

// A subquery in an expression. Its query produces its targets in the slots of columns.
struct BoundSubquery {
  SubqueryFunction* function = nullptr;
  QueryBlockPointer query;  // null once it has become a join
  ExpressionList columns;
};

// Derives the remaining fields.
RowSourcePointer make_row_source(RowSource::Definition definition, ExpressionList columns = {});
// Tables get their slots on first use, so these two are final only once the enclosing query is bound.
SlotSet list_output_slots(const RowSource& source);
// The output slots, and the stored rows of the tables that are locked.
FrameLayout make_output_layout(const RowSource& source);

}  // namespace sidedb
