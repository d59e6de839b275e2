#include "sql/binder/grouping_check.h"

#include <algorithm>

namespace sidedb {
namespace {

// The set-returning calls that a group key reads run before the aggregation.
void move_grouped_set_calls(QueryBlock& query, const SlotSet& key_slots) {
  SlotSet read_slots = key_slots;
  for (const Projection& projection : query.group_projections) collect_slots(projection.expression, read_slots);
  for (size_t level = query.set_calls.size(); level-- > 0;) {
    std::vector<SetCall> moved_calls;
    std::erase_if(query.set_calls[level], [&](const SetCall& call) {
      if (!read_slots.contains(call.first_slot)) return false;
      collect_slots(moved_calls.emplace_back(call).expression, read_slots);
      return true;
    });
    query.group_set_calls.insert(query.group_set_calls.begin(), std::move(moved_calls));
  }
}

// A cast to a wider integer type keeps the slot, so the key id::bigint has the slot of id. It does not group id itself.
bool is_grouped_only_as_wider_type(const QueryBlock& query, const Expression& node) {
  if (node.kind != ExpressionKind::kSlot || !is_integer_type(node.type.id)) return false;
  return std::ranges::none_of(query.group_keys, [&](const SortKey& key) {
    return key.slot == node.index && get_type_size(key.type) <= get_type_size(node.type.id);
  });
}

// Returns the slots that are read after the aggregation and are no keys.
SlotSet substitute_keys(QueryBlock& query, const SlotSet& key_slots) {
  SlotSet slots;
  SlotSet grouped_slots = key_slots;
  const auto find_key = [&](const Expression& node) -> ExpressionPointer {
    for (const auto& [key, slot] : query.group_projections) {
      if (key_slots.contains(slot) && are_expressions_equal(*key, node)) return make_slot_reference(node.type, slot);
    }
    if (is_grouped_only_as_wider_type(query, node)) grouped_slots.erase(node.index);
    return nullptr;
  };
  const auto substitute = [&](ExpressionPointer& expression) {
    expression = replace_subexpressions(expression, find_key);
    collect_slots(expression, slots);
  };
  std::ranges::for_each(query.targets, substitute);
  substitute(query.having_predicate);
  for (GroupingCall& call : query.grouping_calls) std::ranges::for_each(call.arguments, substitute);
  std::ranges::for_each(query.window_projections, substitute, &Projection::expression);
  std::ranges::for_each(query.key_projections, substitute, &Projection::expression);
  for (std::vector<SetCall>& level : query.set_calls) std::ranges::for_each(level, substitute, &SetCall::expression);
  for (const Window& window : query.windows) window.collect_input_slots(slots);
  collect_key_slots(query.sort_keys, slots);
  for (const size_t slot : grouped_slots) slots.erase(slot);
  return slots;
}

// A table's primary key determines its other columns.
void remove_determined_slots(const RowSource& source, const SlotSet& key_slots, SlotSet& slots) {
  if (const auto* join = std::get_if<JoinSource>(&source.definition)) {
    remove_determined_slots(*join->left, key_slots, slots);
    remove_determined_slots(*join->right, key_slots, slots);
  }
  const auto* table = std::get_if<BaseTableSource>(&source.definition);
  if (table == nullptr || table->reference->table->primary_key.empty()) return;
  const TableReference& reference = *table->reference;
  const auto is_grouped = [&](const KeyCodec::Part& part) {
    return std::ranges::any_of(key_slots,
                               [&](size_t slot) { return reference.find_column_index(slot) == part.column_index; });
  };
  if (!std::ranges::all_of(reference.codec.get_primary_key_codec().get_parts(), is_grouped)) return;
  for (const ColumnSlot& column : reference.column_slots) slots.erase(column.slot);
}

std::string find_column_name(const RelationNames& names, size_t slot) {
  for (const RangeVariable& range : names.ranges) {
    for (const Target& column : range.columns) {
      const bool has_slot = column.table != nullptr ? column.table->find_column_index(slot) == column.column_index
                                                    : reads_any_slot(column.expression, {slot});
      if (has_slot) return fmt::format("{}.{}", range.name, column.name);
    }
  }
  return "?column?";
}

}  // namespace

Status check_group_key(const QueryBlock& query, const ExpressionPointer& key) {
  const SlotSet slots = list_slots({&key, 1});
  const auto is_read = [&](const auto& call) { return slots.contains(call.slot); };
  if (std::ranges::any_of(query.aggregate_calls, is_read) || std::ranges::any_of(query.grouping_calls, is_read)) {
    return Error{ErrorCode::kGroupingError, "aggregate functions are not allowed in GROUP BY"};
  }
  for (const Window& window : query.windows) {
    if (std::ranges::any_of(window.calls, is_read, &WindowCall::call)) {
      return Error{ErrorCode::kWindowingError, "window functions are not allowed in GROUP BY"};
    }
  }
  return Ok{};
}

Status check_grouping_set_keys(const QueryBlock& query) {
  for (const SortKey& key : query.group_keys) {
    const ExpressionPointer value =
        inline_projections(make_slot_reference({key.type}, key.slot), query.group_projections);
    const bool is_unrecognizable =
        reads_only_slots(value, query.outer_slots) || value->volatility == Volatility::kVolatile;
    const bool shares_slot = std::ranges::count(query.group_keys, key.slot, &SortKey::slot) > 1;
    if (shares_slot || (is_unrecognizable && !query.is_in_every_grouping_set(key.slot))) {
      return make_unsupported_error("a constant, a volatile key, or a key and a cast of it, in grouping sets");
    }
  }
  return Ok{};
}

Status apply_grouping(QueryBlock& query, const RelationNames& names) {
  SlotSet key_slots;
  collect_key_slots(query.group_keys, key_slots);
  move_grouped_set_calls(query, key_slots);
  SlotSet slots = substitute_keys(query, key_slots);
  for (const GroupingCall& call : query.grouping_calls) {
    const auto is_key = [&](const ExpressionPointer& argument) {
      return argument->kind == ExpressionKind::kSlot && key_slots.contains(argument->index);
    };
    if (!std::ranges::all_of(call.arguments, is_key))
      return Error{ErrorCode::kGroupingError, "arguments to GROUPING must be grouping expressions"};
  }
  if (!query.source) return Ok{};
  std::erase_if(key_slots, [&](size_t slot) { return !query.is_in_every_grouping_set(slot); });
  remove_determined_slots(*query.source, key_slots, slots);
  for (const size_t slot : list_output_slots(*query.source)) {
    if (!slots.contains(slot)) continue;
    return make_error(ErrorCode::kGroupingError,
                      "column \"{}\" must appear in the GROUP BY clause or be used in an aggregate function",
                      find_column_name(names, slot));
  }
  return Ok{};
}

}  // namespace sidedb
