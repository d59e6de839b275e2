// The binary form of values in the PostgreSQL protocol.
#pragma once

#include "types/value.h"

namespace sidedb {

// kFeatureNotSupported unless type is supported or void.
Status check_binary_format_support(TypeId type);

// False also if the format omits the name of an object or the field names of a record.
bool has_complete_binary_format(TypeId type);
// Validates type and the untrusted bytes.
Result<Value> parse_binary_value(TypeId type, std::string_view bytes);

// value is not NULL, and type is supported.
void append_binary_value(std::string& output, TypeId type, const Value& value);

}  // namespace sidedb
