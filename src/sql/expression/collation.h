// PostgreSQL's derivation of collations. They all sort by bytes, and differ only in their CharacterRules.
#pragma once

#include <span>

#include "sql/expression/expression.h"
#include "types/characters.h"

namespace sidedb {

inline bool is_collatable_type(TypeId type) {
  return is_string_type(type) || type == TypeId::kUnknown || is_string_type(get_element_type(type));
}

// The collation that prevails among operands.
Collation combine_collations(std::span<const ExpressionPointer> operands);
// That of a node whose arguments have theirs.
Collation derive_collation(const Expression& expression);
ExpressionPointer set_collation(ExpressionPointer expression, Collation collation);

CharacterRules get_character_rules(Collation collation, CharacterRules default_rules);

}  // namespace sidedb
