// Binds the expressions of one clause of a query. It adds the columns of nested queries and
// set-returning functions here, and subquery_binding.cc, aggregate_binding.cc and window_binding.cc add the rest.
#pragma once

#include "sql/binder/name_scope.h"

namespace sidedb {

// What the clauses of one SELECT share.
struct SelectState {
  QueryBlock& query;  // receives the aggregates, windows and set-returning calls
  const PgQuery__SelectStmt& statement;
  // By serialize_node(), so that GROUP BY and DISTINCT recognize one of the select list.
  struct Subquery {
    ExpressionPointer expression;
    std::string column_name;
  };
  std::map<std::string, Subquery> subqueries;
};

struct Clause {
  std::string_view name;          // for error messages
  SelectState* select = nullptr;  // required by the fields below
  bool allows_aggregates = false;
  bool allows_windows = false;
  bool allows_set_calls = false;
};

constexpr std::string_view kAggregateArgumentsClause = "the arguments of an aggregate";

class ClauseBinder final : public ExpressionBinder {
 public:
  // context and scope must outlive it.
  ClauseBinder(BindContext& context, const NameScope& scope, Clause clause)
      : ExpressionBinder(context, {clause.name}), context_(context), scope_(scope), clause_(clause) {}

  // Binds a SELECT or RETURNING list, expanding *.
  Result<std::vector<Target>> bind_target_list(ParseNodeList nodes);
  // The expression of a function in FROM. Unlike its arguments, it may be a call of a set-returning function.
  Result<ExpressionPointer> bind_table_function(const ParseNode& node);
  // One expression for each column of a scalar subquery. Together they run it once.
  Result<ExpressionList> bind_subquery_columns(const PgQuery__SubLink& link);

 private:
  struct SubqueryParts;

  Result<ExpressionPointer> bind_node(const ParseNode& node) override;
  bool reads_own_column(const ExpressionPointer& expression) const override;
  // The first overload of the function that node calls, if it is a call of a known function.
  const Function* find_called_function(const ParseNode& node) const;
  Result<ExpressionPointer> bind_set_call(const ParseNode& node);

  Result<SubqueryParts> bind_subquery_parts(const PgQuery__SubLink& link, SubqueryKind kind);
  Result<ExpressionPointer> bind_shared_subquery(const ParseNode& node);
  Result<ExpressionPointer> bind_subquery(const PgQuery__SubLink& link);
  Result<ExpressionPointer> bind_subquery_comparison(const ParseNode& row, ParseNodeList operator_name,
                                                     const PgQuery__SubLink& link, SubqueryKind kind);

  Result<ExpressionPointer> bind_aggregate(const PgQuery__FuncCall& call, const Function& overload);
  Result<ExpressionPointer> bind_grouping_function(const PgQuery__GroupingFunc& function);
  // Binds the arguments, FILTER and ORDER BY of call in this clause, and adds what computes them to projections.
  Result<AggregateCall> bind_aggregate_inputs(const PgQuery__FuncCall& call, const Function& overload,
                                              std::vector<Projection>& projections);
  Status bind_aggregate_order(const PgQuery__FuncCall& call, const ExpressionList& arguments, AggregateCall& aggregate,
                              std::vector<Projection>& projections);

  Result<ExpressionPointer> bind_window_call(const PgQuery__FuncCall& call, const Function& overload);
  Result<Window> bind_window_keys(const PgQuery__WindowDef& definition);
  Status bind_frame_offset(const ParseNode& node, FrameUnit unit, std::span<const SortKey> order, FrameBound& bound);

  BindContext& context_;
  const NameScope& scope_;
  Clause clause_;
};

// A reference to a slot with the value of expression: its own, that of an equal projection, or that of a new one.
ExpressionPointer add_projection(BindContext& context, std::vector<Projection>& projections,
                                 const ExpressionPointer& expression);
// A key on a slot reference. sort_by, which may be null, gives its direction.
Result<SortKey> make_sort_key(const Expression& slot, const PgQuery__SortBy* sort_by = nullptr);

}  // namespace sidedb
