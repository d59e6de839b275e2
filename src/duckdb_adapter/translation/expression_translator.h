// Converts the binder's expressions into those that ExpressionWriter prints. Each of the binder's slots becomes a
// column of a relation, the expression that was projected into it, or the text of a subquery, aggregate or window
// function. subquery_translation.cc, aggregate_translation.cc, window_translation.cc and table_functions.cc have those
// parts.
#pragma once

#include "duckdb_adapter/translation/translation_context.h"

namespace sidedb {

// What the aggregates and window functions of a query block need.
struct BlockInputs {
  const QueryBlock& query;
  const Relation& rows;
  RowNumbering& aggregate_rows;  // the rows that aggregates see
  RowNumbering& window_rows;     // those that window functions see
};

class ExpressionTranslator {
 public:
  // block is null for an expression that can have no aggregate or window function. Both must outlive this object.
  explicit ExpressionTranslator(TranslationContext& context, const BlockInputs* block = nullptr)
      : context_(context), block_(block) {}

  // Returns null if bound is null.
  ExpressionPointer translate_expression(const ExpressionPointer& bound);
  ExpressionPointer translate_key(const SortKey& key);
  Relation translate_function(const FunctionSource& source, const ExpressionList& columns);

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

  ExpressionList translate_expressions(std::span<const ExpressionPointer> bound);
  ExpressionPointer translate_operation(const ExpressionPointer& bound);
  // The value of one of the binder's slots, with the type that it has there.
  ExpressionPointer translate_slot(size_t slot);
  // For the slot of an aggregate, a window function or GROUPING().
  ExpressionPointer translate_call_result(size_t slot);
  // These two build the expressions into which an aggregate is decomposed.
  ExpressionPointer make_operation(std::string_view name, ExpressionList arguments);
  ExpressionPointer coerce_value(ExpressionPointer value, TypeId type);

  ExpressionPointer translate_subquery(const Expression& call, const SubqueryFunction& function);
  ExpressionPointer translate_array_subquery(const QueryBlock& block, const Subquery& query, SlotDefinition definition);
  ExpressionPointer translate_quantified_comparison(const Expression& call, const BoundSubquery& bound,
                                                    const Subquery& query, SlotDefinition definition);

  ExpressionPointer translate_aggregate(const AggregateCall& call);
  ExpressionPointer translate_grouping_function(const GroupingCall& call);
  // Makes arguments NULL for the rows that FILTER rejects, unless they cannot fail.
  CallClauses translate_call_clauses(const AggregateCall& call, ExpressionList& arguments);
  ExpressionPointer make_aggregate(std::string_view name, ExpressionList arguments, CallClauses clauses);
  ExpressionPointer make_collecting_aggregate(const Function& function, const ExpressionList& arguments,
                                              CallClauses clauses);
  ExpressionPointer make_mixed_scale_sum(const ExpressionPointer& argument, const CallClauses& clauses);
  // A numeric as an equal DECIMAL, and the integer that is its scale in each row. Both are NULL together.
  struct ScaledValue {
    ExpressionPointer value;
    ExpressionPointer scale;
    int32_t largest_scale = 0;
  };
  // nullopt unless number consists of DECIMALs, CASE, COALESCE, +, - and *.
  std::optional<ScaledValue> separate_scale(const ExpressionPointer& number);
  std::optional<ScaledValue> separate_branch_scales(const Expression& number);
  std::optional<ScaledValue> separate_operand_scales(const Expression& number);
  ExpressionPointer make_ordered_set_aggregate(const AggregateCall& call, const ExpressionList& arguments,
                                               CallClauses clauses);
  // Adds a window column to the block's rows, in partitions of their group and of further_key, unless that is empty.
  std::string add_group_window(std::string_view call_sql, std::string_view further_key, std::string_view order_sql);

  ExpressionPointer translate_window_call(const Window& window, const WindowCall& call);
  std::string write_window(const Window& window, WindowCall call, CallClauses& clauses);
  // sort_key is used only with FrameUnit::kRange. Returns nullopt for the offset 0.
  std::optional<std::string> write_frame_offset(const ExpressionPointer& bound, FrameUnit unit, Fragment* sort_key);
  ExpressionPointer make_window_function(const Function& function, const ExpressionList& arguments,
                                         CallClauses clauses);

  TranslationContext& context_;
  const BlockInputs* block_;
};

// Whether the result of aggregate lists its inputs in the order in which they arrive.
inline bool is_collecting_aggregate(const Aggregate& aggregate) {
  return aggregate.collect != nullptr && !aggregate.is_ordered_set;
}

// value as a value of type. The two types differ at most by a cast that the binder omits for a slot.
ExpressionPointer relabel_value(ExpressionPointer value, SqlType type);

}  // namespace sidedb
