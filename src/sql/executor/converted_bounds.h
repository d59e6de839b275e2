// Bounds for comparisons that cast the key column to the type of the other operand, as in date_column < timestamp.
#pragma once

#include "types/cast.h"

namespace sidedb {

// Whether convert_bound() supports a column of column_type that is cast to value_type.
bool can_convert_bound(TypeId column_type, SqlType value_type);

// An inclusive bound of column_type that excludes no value whose cast satisfies the comparison with value, which is not
// NULL. nullopt if there is none, such as for a value beyond the range of column_type.
std::optional<Value> convert_bound(TypeId column_type, TypeId value_type, const Value& value, bool is_lower,
                                   const TextOptions& options);

}  // namespace sidedb
