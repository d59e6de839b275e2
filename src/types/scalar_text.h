// The text forms of booleans, integers, floats, uuid and bytea.
#pragma once

#include "types/sql_type.h"

namespace sidedb {

constexpr size_t kUuidBytes = 16;

Result<bool> parse_boolean(std::string_view text);
Result<int64_t> parse_integer(TypeId type, std::string_view text);
Result<double> parse_float(TypeId type, std::string_view text);
// These two replace the content of bytes.
Status parse_uuid(std::string_view text, std::string& bytes);
Status parse_bytea(std::string_view text, std::string& bytes);

void append_float(std::string& output, TypeId type, double value, int extra_float_digits);
void append_uuid(std::string& output, std::string_view bytes);
void append_bytea(std::string& output, std::string_view bytes);

}  // namespace sidedb
