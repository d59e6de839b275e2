// to_char of numbers, in the C locale.
#pragma once

#include "types/value.h"

namespace sidedb {

// number is not NULL. kFeatureNotSupported for the patterns RN, TH, V and EEEE.
Result<std::string> format_number(TypeId type, const Value& number, std::string_view format);

}  // namespace sidedb
