#include "sql/expression/slot_usage.h"

#include <algorithm>

namespace sidedb {
namespace {

bool has_matching_slot(const ExpressionPointer& expression, absl::FunctionRef<bool(size_t)> is_match) {
  if (!expression || !expression->reads_slots) return false;
  if (expression->kind == ExpressionKind::kSlot) return is_match(expression->index);
  if (expression->kind == ExpressionKind::kLet) {  // its own slot is not an input
    return has_matching_slot(expression->arguments[0], is_match) ||
           has_matching_slot(expression->arguments[1],
                             [&](size_t slot) { return slot != expression->index && is_match(slot); });
  }
  return std::ranges::any_of(expression->arguments,
                             [&](const ExpressionPointer& argument) { return has_matching_slot(argument, is_match); });
}

}  // namespace

ExpressionPointer make_assignment(size_t slot, ExpressionPointer value) {
  constexpr SqlType kType{TypeId::kBoolean};
  return make_expression({.kind = ExpressionKind::kLet,
                          .type = kType,
                          .arguments = {std::move(value), make_constant(kType, Value::make_boolean(true))},
                          .index = slot});
}

void collect_slots(const ExpressionPointer& expression, SlotSet& slots) {
  has_matching_slot(expression, [&](size_t slot) {
    slots.insert(slot);
    return false;
  });
}

SlotSet list_slots(std::span<const ExpressionPointer> expressions) {
  SlotSet slots;
  for (const ExpressionPointer& expression : expressions) collect_slots(expression, slots);
  return slots;
}

bool reads_any_slot(const ExpressionPointer& expression, const SlotSet& slots) {
  return has_matching_slot(expression, [&](size_t slot) { return slots.contains(slot); });
}

bool reads_only_slots(const ExpressionPointer& expression, const SlotSet& slots) {
  return !has_matching_slot(expression, [&](size_t slot) { return !slots.contains(slot); });
}

ExpressionPointer replace_arguments(const ExpressionPointer& expression, ExpressionList arguments) {
  if (arguments == expression->arguments) return expression;
  Expression copy = *expression;
  copy.arguments = std::move(arguments);
  copy.has_constant_operation = false;
  copy.node_count = 1;
  return make_expression(std::move(copy));
}

ExpressionPointer replace_subexpressions(const ExpressionPointer& expression,
                                         absl::FunctionRef<ExpressionPointer(const Expression&)> find_replacement) {
  if (!expression) return nullptr;
  if (ExpressionPointer replacement = find_replacement(*expression)) return replacement;
  ExpressionList arguments;
  for (const ExpressionPointer& argument : expression->arguments) {
    arguments.push_back(replace_subexpressions(argument, find_replacement));
  }
  return replace_arguments(expression, std::move(arguments));
}

ExpressionPointer inline_projections(const ExpressionPointer& expression, std::span<const Projection> projections) {
  if (projections.empty()) return expression;
  return replace_subexpressions(expression, [&](const Expression& node) -> ExpressionPointer {
    if (node.kind != ExpressionKind::kSlot) return nullptr;
    const auto projection = std::ranges::find(projections, node.index, &Projection::slot);
    if (projection == projections.end()) return nullptr;
    // A slot reference may have been relabeled with a wider type.
    const ExpressionPointer& value = projection->expression;
    if (value->type.id == node.type.id) return value;
    if (value->kind == ExpressionKind::kSlot) return make_slot_reference(node.type, value->index);
    return make_expression({.kind = ExpressionKind::kCast, .type = {node.type.id}, .arguments = {value}});
  });
}

}  // namespace sidedb
