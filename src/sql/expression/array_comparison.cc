#include "sql/expression/array_comparison.h"

#include <absl/container/flat_hash_set.h>
#include "common/interruption.h"
#include "sql/expression/evaluator.h"
#include "sql/functions/function.h"
#include "types/array.h"
#include "types/sort_key.h"

namespace sidedb {
namespace {

// Hashing an array costs about as much as this many searches of it.
constexpr size_t kLinearSearchCount = 16;

struct CachedArray {
  Value array;
  size_t search_count = 0;
  absl::flat_hash_set<std::string> sort_keys;  // of the elements, NULL included
  bool has_null = false;
  std::string operand_key;

  Value search_value(TypeId type, const Value& operand, bool result_if_found) {
    operand_key.clear();
    append_sort_key(operand_key, type, operand);
    const bool is_found = sort_keys.contains(operand_key);
    return !is_found && has_null ? Value() : Value::make_boolean(is_found == result_if_found);
  }
};

// For a type whose equal values have equal cells. The result is result_if_found, its negation, or NULL.
Value search_cell(ArrayReader& reader, const Cell& key, bool result_if_found) {
  bool has_null = false;
  while (!reader.is_at_end()) {
    const Cell cell = reader.read_cell();
    if (cell == key) return Value::make_boolean(result_if_found);
    has_null |= is_null_cell(cell);
  }
  return has_null ? Value() : Value::make_boolean(!result_if_found);
}

// Empty if an item can vary, or fails: a search that ends before it must not.
absl::flat_hash_set<std::string> hash_list_items(const Expression& list, ExecutionContext& context) {
  absl::flat_hash_set<std::string> sort_keys;
  size_t byte_count = 0;
  for (const ExpressionPointer& item : std::span(list.arguments).subspan(1)) {
    if (item->reads_slots || item->volatility == Volatility::kVolatile || byte_count > kMaximumValueBytes) return {};
    const Result<Value> value = evaluate_synchronously(*item, context);
    if (!value) return {};
    byte_count += sort_keys.insert(build_sort_key(list.arguments[0]->type.id, *value)).first->size();
  }
  return sort_keys;
}

}  // namespace

bool is_membership_test(const Expression& comparison) {
  return comparison.function->name == (comparison.kind == ExpressionKind::kAny ? "=" : "<>") &&
         comparison.function->parameter_types[0] == comparison.function->parameter_types[1];
}

Result<Value> compare_with_elements(const Expression& comparison, const Value& operand, const Value& array,
                                    ExecutionContext& context) {
  if (array.is_null()) return Value();
  const bool is_any = comparison.kind == ExpressionKind::kAny;
  const TypeId type = get_element_type(comparison.arguments[1]->type.id);
  ArrayReader reader(array.get_string());
  if (reader.is_at_end()) return Value::make_boolean(!is_any);
  if (operand.is_null()) return Value();
  if (is_membership_test(comparison)) {
    if (has_integer_values(type)) return search_cell(reader, Cell::make_integer(operand.get_integer()), is_any);
    if (type == TypeId::kText || type == TypeId::kUuid)
      return search_cell(reader, Cell::make_bytes(operand.get_string()), is_any);
  }
  Value result = Value::make_boolean(!is_any);
  std::array<Value, 2> operands = {operand};
  while (!reader.is_at_end()) {
    SIDEDB_TRY(check_interruption());  // each comparison may read all of a long operand
    operands[1] = reader.read_value(type);
    if (operands[1].is_null()) {
      result = Value();
      continue;
    }
    SIDEDB_ASSIGN(Value is_match, comparison.function->compute({operands, comparison, context}));
    if (is_match.get_boolean() == is_any) return is_match;
  }
  return result;
}

Result<Value> evaluate_array_comparison(const Expression& comparison, ExecutionContext& context) {
  SIDEDB_ASSIGN(const Value operand, evaluate_synchronously(*comparison.arguments[0], context));
  const Expression& array = *comparison.arguments[1];
  // Constant folding evaluates temporary nodes, whose addresses are no keys. Their operands read no slots.
  if (!comparison.arguments[0]->reads_slots || array.reads_slots || array.volatility == Volatility::kVolatile) {
    SIDEDB_ASSIGN(const Value elements, evaluate_synchronously(array, context));
    return compare_with_elements(comparison, operand, elements, context);
  }
  auto& cache = context.get_node_state<CachedArray>(&comparison);
  if (cache.search_count == 0) {
    SIDEDB_ASSIGN(cache.array, evaluate_synchronously(array, context));
  }
  const TypeId type = get_element_type(array.type.id);
  if (++cache.search_count == kLinearSearchCount && !cache.array.is_null() && is_membership_test(comparison)) {
    ArrayReader reader(cache.array.get_string());
    while (reader.get_element_count() >= kMinimumHashedElementCount && !reader.is_at_end())
      cache.sort_keys.insert(build_sort_key(type, reader.read_value(type)));
    cache.has_null = cache.sort_keys.contains(build_sort_key(type, Value()));
  }
  if (cache.sort_keys.empty() || operand.is_null())
    return compare_with_elements(comparison, operand, cache.array, context);
  return cache.search_value(type, operand, comparison.kind == ExpressionKind::kAny);
}

Result<std::optional<Value>> search_hashed_list(const Expression& list, ExecutionContext& context) {
  const Expression& operand = *list.arguments[0];
  if (!operand.reads_slots) return std::optional<Value>();
  auto& cache = context.get_node_state<CachedArray>(&list);
  if (++cache.search_count == kLinearSearchCount) {
    cache.sort_keys = hash_list_items(list, context);
    cache.has_null = cache.sort_keys.contains(build_sort_key(operand.type.id, Value()));
  }
  if (cache.sort_keys.empty()) return std::optional<Value>();
  SIDEDB_ASSIGN(const Value value, evaluate_synchronously(operand, context));
  return std::optional(value.is_null() ? Value() : cache.search_value(operand.type.id, value, true));
}

}  // namespace sidedb
