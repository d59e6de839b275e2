// Finds and replaces the slots that expressions read.
#pragma once

#include <absl/functional/function_ref.h>

#include <set>

#include "sql/expression/expression.h"

namespace sidedb {

using SlotSet = std::set<size_t>;

// Stores the value of expression in slot.
struct Projection {
  ExpressionPointer expression;
  size_t slot = 0;
};

// Null for no conjuncts.
inline ExpressionPointer make_conjunction(ExpressionList conjuncts) {
  return make_logical_expression(ExpressionKind::kAnd, std::move(conjuncts));
}

// An expression that stores value in slot and yields true.
ExpressionPointer make_assignment(size_t slot, ExpressionPointer value);

// In the functions below, expression may be null.

void collect_slots(const ExpressionPointer& expression, SlotSet& slots);
SlotSet list_slots(std::span<const ExpressionPointer> expressions);
bool reads_any_slot(const ExpressionPointer& expression, const SlotSet& slots);
bool reads_only_slots(const ExpressionPointer& expression, const SlotSet& slots);

// The node of expression with other arguments.
ExpressionPointer replace_arguments(const ExpressionPointer& expression, ExpressionList arguments);
// Replaces each outermost subexpression for which find_replacement does not return null.
ExpressionPointer replace_subexpressions(const ExpressionPointer& expression,
                                         absl::FunctionRef<ExpressionPointer(const Expression&)> find_replacement);
// Replaces the slots of projections by their expressions.
ExpressionPointer inline_projections(const ExpressionPointer& expression, std::span<const Projection> projections);

}  // namespace sidedb
