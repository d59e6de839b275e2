// The text form of values, as PostgreSQL reads and prints it with DateStyle ISO.
#pragma once

#include "types/value.h"

namespace sidedb {

struct TextOptions {
  TimeZone time_zone;              // UTC by default
  int extra_float_digits = 1;      // positive: the shortest text that reads back exactly
  bool has_iso_intervals = false;  // IntervalStyle is iso_8601 instead of postgres
};

// Validates untrusted text. time_zone applies to a timestamptz without an offset. A type modifier is applied
// separately, by apply_modifier(). An unsupported type yields the text as a string.
Result<Value> parse_text_value(TypeId type, std::string_view text, TimeZone time_zone = {});

// parse_text_value() for a scalar type whose values are strings. It replaces the content of bytes.
Status parse_string_value(TypeId type, std::string_view text, std::string& bytes);

// value is not NULL. For an unsupported type it is a string that holds the text form.
void append_text_value(std::string& output, TypeId type, const Value& value, const TextOptions& options = {});
// Prints NULL as "null".
std::string format_value(TypeId type, const Value& value, const TextOptions& options = {});

}  // namespace sidedb
