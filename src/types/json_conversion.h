// SQL values as JSON.
#pragma once

#include "types/text_format.h"

namespace sidedb {

// As to_json(), but NULL is "null". canonicalize_jsonb() makes the result a jsonb.
void append_json_value(std::string& output, TypeId type, const Value& value, const TextOptions& options);
// The key of an object, as a JSON string. value is not NULL. kInvalidParameterValue for an array or JSON type.
Status append_json_key(std::string& output, TypeId type, const Value& value, const TextOptions& options);

}  // namespace sidedb
