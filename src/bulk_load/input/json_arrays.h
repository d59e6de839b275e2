// JSON arrays as the values of array columns.
#pragma once

#include "common/result.h"
#include "types/sql_type.h"

namespace sidedb {

// Appends the array literal with the elements of text, if that is a JSON array, and otherwise text itself. With
// has_decimal_comma, JSON numbers get the decimal comma that strings have.
Status append_array_literal(std::string& output, TypeId array_type, std::string_view text, bool has_decimal_comma);

// Fails if value, which is JSON text, is a number and type is interval.
Status check_json_value_has_unit(TypeId type, std::string_view value);

// Appends text as one element of an array literal.
void append_quoted_element(std::string& output, std::string_view text);

}  // namespace sidedb
