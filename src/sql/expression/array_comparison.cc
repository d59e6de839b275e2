#include "sql/expression/array_comparison.h"

#include <absl/container/flat_hash_set.h>
#include "sql/expression/evaluator.h"
#include "sql/functions/function.h"
#include "types/array.h"
#include "types/sort_key.h"

namespace sidedb {
namespace {

// Hashing an array costs about as much as this many searches of it.
constexpr size_t kLinearSearchCount = 16;
constexpr int64_t kMinimumHashedElementCount = 16;

struct CachedArray {
  Value array;
  size_t search_count = 0;
  absl::flat_hash_set<std::string> sort_keys;  // of the elements, NULL included
  bool has_null = false;
  std::string operand_key;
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
  cache.operand_key.clear();
  append_sort_key(cache.operand_key, type, operand);
  const bool is_found = cache.sort_keys.contains(cache.operand_key);
  return !is_found && cache.has_null ? Value()
                                     : Value::make_boolean(is_found == (comparison.kind == ExpressionKind::kAny));
}

}  // namespace sidedb
