// JSON arrays as the values of array columns.
#pragma once

#include "common/result.h"
#include "types/sql_type.h"

namespace sidedb {

// Appends the array literal with the elements of text, if that is a JSON array, and otherwise text itself.
void append_array_literal(std::string& output, TypeId array_type, std::string_view text);

// Appends text as one element of an array literal.
void append_quoted_element(std::string& output, std::string_view text);

}  // namespace sidedb
