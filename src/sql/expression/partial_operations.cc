#include "sql/expression/partial_operations.h"

#include <algorithm>

#include "sql/functions/function.h"

namespace sidedb {
namespace {

constexpr std::string_view kPartialFunctions[] = {"/", "%", "mod", "sqrt", "ln", "log", "log10", "^", "pow", "power"};

}  // namespace

bool is_partial_operation(const Expression& expression) {
  const ExpressionList& arguments = expression.arguments;
  if (expression.kind == ExpressionKind::kCast) {
    const TypeId source = arguments[0]->type.id;
    const TypeId target = expression.type.id;
    const bool is_parsed = (is_string_type(source) || is_json_type(source)) && !is_string_type(target);
    const bool is_narrowed = is_number_type(source) && (expression.type.modifier >= 0 || target == TypeId::kSmallint ||
                                                        target == TypeId::kInteger);
    return expression.reads_slots && (is_parsed || is_narrowed);
  }
  if (expression.function == nullptr || std::ranges::count(kPartialFunctions, expression.function->name) == 0)
    return false;
  if (expression.function->name != "/" && expression.function->name != "%") return expression.reads_slots;
  // Only the divisor matters. A division that the binder has not folded has the divisor 0.
  return arguments.back()->reads_slots || is_operation_on_constants(expression);
}

bool contains_partial_operation(const Expression& expression) {
  return is_partial_operation(expression) || std::ranges::any_of(expression.arguments, [](const auto& argument) {
           return contains_partial_operation(*argument);
         });
}

}  // namespace sidedb
