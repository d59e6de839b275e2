// Builds the plan nodes of one statement from its bound queries. query_planning.cc has the methods for query blocks,
// source_planning.cc and row_estimates.cc those for FROM items, and subquery_planning.cc those for subqueries.
#pragma once

#include "sql/executor/plan.h"
#include "sql/planner/access_path.h"
#include "sql/planner/query_block.h"

namespace sidedb {

// What a consumer needs from a source.
struct RowRequest {
  ExpressionList conjuncts;    // to apply; they read the source's slots and those that are set before it runs
  std::vector<SortKey> order;  // the order that would save a sort
  bool has_limit = false;      // probably only the first rows in that order are read
};

// A cost is a number of rows read.
struct RowEstimate {
  double row_count = 1;
  double cost = 1;        // of each execution
  double setup_cost = 0;  // of the first
  bool provides_order = false;
  bool is_single_row = false;  // certain, unlike row_count

  double get_total_cost() const { return setup_cost + cost; }
};

struct PlannedRows {
  PlanNodePointer root;
  bool provides_order = false;
  bool is_single_row = false;
  FirstScan first_scan;
  size_t presorted_key_count = 0;  // only within plan_query(): the rows are sorted by this many requested keys
};

class Planner {
 public:
  // plan and estimator, which may be null, must outlive it.
  Planner(Plan& plan, MapId newest_usable_index, SearchEstimator* estimator)
      : plan_(plan), newest_usable_index_(newest_usable_index), estimator_(estimator) {}

  // ---- For the binder ----

  // A subquery in FROM computes only the columns that were marked.
  void mark_referenced(const ExpressionPointer& column) { collect_slots(column, referenced_slots_); }
  bool is_referenced(size_t slot) const { return referenced_slots_.contains(slot); }
  void add_subquery(BoundSubquery subquery) { subqueries_.push_back(std::move(subquery)); }
  const BoundSubquery& get_subquery(const SubqueryFunction& function) const;
  // Replaces the IN and EXISTS conditions of query by semi joins, so that either side can drive an index scan.
  void convert_to_semi_joins(QueryBlock& query);
  // Call it once, after planning everything else.
  Status plan_subqueries();
  // Whether a lock node that has been planned may request a restart of the statement.
  bool needs_restart_node() const { return needs_restart_node_; }
  bool is_repeatable() const { return is_repeatable_; }

  // Computes outputs from each row of query. The conjuncts and order of request refer to the query's source.
  Result<PlannedRows> plan_query(const QueryBlock& query, std::vector<Projection> outputs, RowRequest request = {});
  // If the plan is explained, describes node as the consumer of the latest input_count descriptions, and measures it.
  PlanNodePointer describe_node(PlanNodePointer node, size_t input_count, std::string_view label);
  // The query that source stands for, if it is planned in place.
  static QueryBlock* find_inlined_query(const RowSource& source);

  // ---- For the join planner ----

  void request_statistics() { plan_.depends_on_statistics = true; }
  size_t allocate_slot() { return plan_.slot_count++; }
  Result<PlannedRows> plan_source(const RowSource& source, RowRequest request);
  RowEstimate estimate_source(const RowSource& source, const RowRequest& request);

  struct HashedRows {
    Materialization rows;
    std::vector<Projection> probes;
    ExpressionPointer residual;
  };
  // Hashes the rows of input, which have layout, on the equalities among conjuncts.
  HashedRows hash_rows(PlanNodePointer input, FrameLayout layout, const ExpressionList& conjuncts);

 private:
  // A request on the columns of a subquery, as one on the subquery's source.
  struct SubqueryRequest {
    std::vector<Projection> outputs;
    RowRequest request;
    ExpressionList residual_conjuncts;
    bool has_order = false;
  };

  Result<PlannedRows> plan_input(const QueryBlock& query, RowRequest request);
  bool can_provide_order(const QueryBlock& query, const RowRequest& request);
  // With a limit, it settles for the first keys of the requested order.
  Result<PlannedRows> plan_presorted_input(const QueryBlock& query, RowRequest request);
  // The first row of each of requests.
  Result<PlannedRows> plan_extreme_rows(const QueryBlock& query, std::vector<RowRequest> requests);
  Result<PlannedRows> plan_aggregation_input(const QueryBlock& query, RowRequest request);
  Result<PlannedRows> plan_aggregation(const QueryBlock& query, ExpressionList conjuncts, const SlotSet& used_slots);
  PlanNodePointer plan_set_calls(PlanNodePointer input, const SetCallLevels& levels);
  PlanNodePointer plan_locks(PlanNodePointer input, const QueryBlock& query, Recheck recheck);

  static SubqueryRequest translate_request(const QueryBlock& query, const ExpressionList& columns,
                                           const RowRequest& request);
  AccessPath choose_path(const TableReference& reference, RowRequest request) const;
  PlannedRows plan_table(const RowSource& source, RowRequest request);
  Result<PlannedRows> plan_subquery(const QueryBlock& query, const ExpressionList& columns, const RowRequest& request);
  Result<PlannedRows> plan_set_operation(const RowSource& source, const RowRequest& request);
  Result<PlanNodePointer> plan_unfiltered_source(const RowSource& source);
  Result<PlanNodePointer> plan_with_query_scan(WithQuery& definition, std::vector<size_t> slots);

  RowEstimate estimate_table(const TableReference& reference, const RowRequest& request) const;
  RowEstimate estimate_query(const QueryBlock& query, RowRequest request);
  RowEstimate estimate_subquery(const QueryBlock& query, const ExpressionList& columns, const RowRequest& request);

  // Rows, and equalities between expressions of those rows and of the enclosing query.
  struct SemiJoin;
  std::optional<SemiJoin> match_subquery_semi_join(const Expression& conjunct);
  std::optional<SemiJoin> match_row_list_semi_join(const Expression& conjunct);
  // True if any row of join matches the current row of the enclosing query.
  ExpressionPointer make_existence_test(const SemiJoin& join);
  RowSourcePointer make_semi_join(RowSourcePointer left, SemiJoin join);

  Plan& plan_;
  MapId newest_usable_index_;
  SearchEstimator* estimator_;
  SlotSet referenced_slots_;
  std::vector<BoundSubquery> subqueries_;
  size_t estimate_count_ = 0;
  bool needs_restart_node_ = false;
  bool is_repeatable_ = true;  // no subquery or WITH query writes, is volatile or is recursive
};

// The request for the source of query, from the part of its consumer's request that it passes on.
RowRequest make_input_request(const QueryBlock& query, RowRequest request);

}  // namespace sidedb
