// Binds the expressions of a scan. It adds to the primary's binder: the columns of nested queries here, and
// subquery_binding.cc, aggregate_binding.cc, window_binding.cc and table_functions.cc for the rest.
#pragma once

#include "duckdb_adapter/translation/translation_context.h"

namespace sidedb {

class ScanBinder final : public ExpressionBinder {
 public:
  // Both must outlive it.
  ScanBinder(TranslationContext& context, const QueryScope& scope)
      : ExpressionBinder(context.binding, {}), context_(context), scope_(scope) {}

  ExpressionPointer bind_value(const ParseNode& node);
  // Returns null if node is null.
  ExpressionPointer bind_filter(const ParseNode* node, std::string_view clause_name);
  ExpressionPointer make_operation(std::string_view name, ExpressionList arguments,
                                   CallSyntax syntax = CallSyntax::kOperator);
  // The columns of * or table.*.
  std::vector<Target> expand_star(const PgQuery__ColumnRef& star);
  Relation translate_function(const PgQuery__RangeFunction& item);

 private:
  // The FILTER and OVER clauses of a call, with which it can be decomposed into several aggregates.
  struct CallClauses {
    SlotBuilder builder;
    std::string sql;
    SlotKind kind = SlotKind::kAggregate;
    bool is_distinct = false;
    bool has_empty_window = false;      // without PARTITION BY and ORDER BY
    std::vector<SortKeyText> ordering;  // of the aggregate's input
  };

  Result<ExpressionPointer> bind_node(const ParseNode& node) override;
  // Returns null for a node that the base class binds.
  ExpressionPointer bind_scan_node(const ParseNode& node);
  const RangeVariable& resolve_range(const PgQuery__ColumnRef& column) const;
  ExpressionPointer bind_column(const PgQuery__ColumnRef& column);
  ExpressionPointer bind_whole_row(const RangeVariable& range);
  ExpressionPointer bind_parameter_value(int32_t number);
  ExpressionPointer coerce_value(ExpressionPointer value, TypeId type);

  ExpressionPointer bind_subquery(const PgQuery__SubLink& link);
  ExpressionPointer bind_array_subquery(const PgQuery__SubLink& link, const Subquery& query, SlotDefinition definition);
  ExpressionPointer bind_quantified_comparison(const PgQuery__SubLink& link, const Subquery& query,
                                               SlotDefinition definition);

  ExpressionPointer bind_call(const PgQuery__FuncCall& call);
  ExpressionPointer bind_aggregate_call(const PgQuery__FuncCall& call, std::string_view name,
                                        const std::deque<Function>& overloads);
  // Returns null unless the function is set-returning.
  ExpressionPointer bind_set_call(const PgQuery__FuncCall& call);
  ExpressionPointer bind_grouping_function(const PgQuery__GroupingFunc& function);
  // Makes arguments NULL for the rows that FILTER rejects, unless they cannot fail.
  CallClauses bind_call_clauses(const PgQuery__FuncCall& call, std::string_view name, ExpressionList& arguments);
  void check_aggregate_arguments(const ExpressionList& arguments) const;
  ExpressionPointer make_aggregate(std::string_view name, ExpressionList arguments, CallClauses clauses);
  ExpressionPointer make_collecting_aggregate(const Function& function, const ExpressionList& arguments,
                                              CallClauses clauses);
  ExpressionPointer make_conditional_sum(const ExpressionPointer& argument, const CallClauses& clauses);
  ExpressionPointer make_ordered_set_aggregate(const PgQuery__FuncCall& call, std::string_view name,
                                               ExpressionList arguments, CallClauses clauses);

  std::string bind_window(const PgQuery__WindowDef& window, std::string_view function_name, CallClauses& clauses);
  // Returns nullopt for the offset 0.
  std::optional<std::string> bind_frame_offset(const ParseNode& node, int32_t frame_options, Fragment* sort_key);
  ExpressionPointer make_window_function(std::string_view name, ExpressionList arguments, CallClauses clauses);

  TranslationContext& context_;
  const QueryScope& scope_;
};

// Whether function_name is that of an aggregate whose result lists its inputs.
bool is_collecting_aggregate(std::string_view function_name);

}  // namespace sidedb
