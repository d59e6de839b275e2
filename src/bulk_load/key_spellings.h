// An update load finds each row by its encoded key, and stores the key's columns as the input spells them.
#pragma once

#include <algorithm>

#include "catalog/schema.h"

namespace sidedb {

// Whether one of columns is in the primary key, and has equal values that an expression can tell apart, as 1.0
// and 1.00.
inline bool has_key_with_several_spellings(const Table& table, std::span<const ColumnId> columns) {
  return std::ranges::any_of(table.primary_key, [&](const KeyColumn& part) {
    const SqlType type = table.get_column(part.column).type;
    const TypeId id = is_array_type(type.id) ? get_element_type(type.id) : type.id;
    const bool is_unconstrained = (id == TypeId::kNumeric || id == TypeId::kChar) && type.modifier < 0;
    return (is_float_type(id) || is_unconstrained) && std::ranges::count(columns, part.column) > 0;
  });
}

}  // namespace sidedb
