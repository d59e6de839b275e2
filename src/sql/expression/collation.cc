#include "sql/expression/collation.h"

#include <algorithm>

#include "sql/functions/function.h"

namespace sidedb {

Collation combine_collations(std::span<const ExpressionPointer> operands) {
  Collation collation = Collation::kDefault;
  for (const ExpressionPointer& operand : operands) collation = std::max(collation, operand->type.collation);
  return collation;
}

Collation derive_collation(const Expression& expression) {
  if (!is_collatable_type(expression.type.id)) return Collation::kDefault;
  // The arguments of a subquery are the outer values that it reads.
  if (expression.type.collation != Collation::kDefault ||
      (expression.function != nullptr && expression.function->compute_asynchronously != nullptr))
    return expression.type.collation;
  const Collation collation = combine_collations(expression.arguments);
  const auto is_collatable = [](const ExpressionPointer& argument) { return is_collatable_type(argument->type.id); };
  const bool is_name = expression.type.id == TypeId::kName || get_element_type(expression.type.id) == TypeId::kName;
  return is_name && std::ranges::none_of(expression.arguments, is_collatable) ? Collation::kC : collation;
}

ExpressionPointer set_collation(ExpressionPointer expression, Collation collation) {
  if (collation == Collation::kDefault || !is_collatable_type(expression->type.id)) return expression;
  auto copy = std::make_shared<Expression>(*expression);
  copy->type.collation = collation;
  return copy;
}

CharacterRules get_character_rules(Collation collation, CharacterRules default_rules) {
  if (collation == Collation::kDefault || collation == Collation::kExplicitDefault) return default_rules;
  return collation == Collation::kExplicitUnicode ? CharacterRules::kUnicode : CharacterRules::kAscii;
}

}  // namespace sidedb
