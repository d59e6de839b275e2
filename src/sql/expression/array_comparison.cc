#include "sql/expression/array_comparison.h"

#include "sql/functions/function.h"
#include "types/array.h"

namespace sidedb {
namespace {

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

Result<Value> compare_with_elements(const Expression& comparison, const Value& operand, const Value& array,
                                    ExecutionContext& context) {
  if (array.is_null()) return Value();
  const bool is_any = comparison.kind == ExpressionKind::kAny;
  const TypeId type = get_element_type(comparison.arguments[1]->type.id);
  ArrayReader reader(array.get_string());
  if (reader.is_at_end()) return Value::make_boolean(!is_any);
  if (operand.is_null()) return Value();
  if (comparison.function->name == (is_any ? "=" : "<>")) {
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

}  // namespace sidedb
