// The allow-list of correlated subqueries and lateral items. DuckDB turns them into joins, and does so correctly for a
// single query block whose FROM clause does not depend on the outer row, also if it has an EXISTS that reads only that
// clause. Other shapes are refused with TranslationContext::refuse_shape().
#pragma once

#include "duckdb_adapter/translation/outer_join_condition.h"
#include "duckdb_adapter/translation/translation_context.h"

namespace sidedb {

enum class ItemPosition : uint8_t { kSole, kAmongOthers };

// Create it before a part of a query is translated, and call the method for that part afterwards.
class CorrelationCheck {
 public:
  // context must outlive it.
  explicit CorrelationCheck(TranslationContext& context) : context_(context) {}

  // Whether the part reads a column that is defined outside it.
  bool is_correlated() const { return context_.has_reference(first_reference_, 0, first_slot_); }

  void check_query(const QueryBlock& query) const;
  // targets are the translated ones, with those of the sort keys.
  void check_block(const QueryBlock& query, std::span<const Target> targets) const;
  // The columns of the item's FROM clause start at first_clause_slot. Returns true if the item reads one of them.
  bool check_from_item(const RowSource& item, size_t first_clause_slot, ItemPosition position) const;
  // condition may be null.
  void check_join(JoinKind kind, const ExpressionPointer& condition, const Relation& right,
                  const JoinSlots& slots) const;

 private:
  TranslationContext& context_;
  const size_t first_reference_ = context_.referenced_columns.size();
  const size_t first_slot_ = context_.writer.get_slot_count();
  const size_t first_existence_test_ = context_.existence_test_slots.size();
  const ConstructCounts earlier_counts_ = context_.counts;
};

}  // namespace sidedb
