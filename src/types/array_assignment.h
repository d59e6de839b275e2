// The assignment to an element of an array.
#pragma once

#include "types/array.h"

namespace sidedb {

// A NULL array counts as an empty one. One of one dimension grows to include the subscript, with NULLs in between.
Result<Value> assign_array_element(TypeId element_type, const Value& array, std::span<const Value> subscripts,
                                   const Value& element);

}  // namespace sidedb
