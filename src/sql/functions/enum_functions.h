// The functions on enums. Their last argument is a constant from encode_enum_definition(), which the binder appends.
#pragma once

#include "sql/functions/function.h"

namespace sidedb {

// resolve_enum_value() of a parameter, and of a cast from text, which is only stable because labels can be renamed.
constexpr std::string_view kResolveEnumFunction = "RESOLVE ENUM";
constexpr std::string_view kCastToEnumFunction = "CAST TO ENUM";

inline bool takes_enum_definition(std::string_view function_name) {
  return function_name == "enum_first" || function_name == "enum_last" || function_name == "enum_range";
}

void register_enum_functions(FunctionRegistry& registry);

}  // namespace sidedb
