// The spellings of values that release 0.1.0 accepted, and may have stored in views, defaults and constraints.
#pragma once

#include "common/result.h"
#include "types/sql_type.h"
#include "types/value.h"

namespace sidedb {

// The value that text had in that release, for a date, time, timestamp in UTC or interval, or an array of them. It
// accepts more than the release did, so it is not for new input.
Result<Value> parse_legacy_value(TypeId type, std::string_view text);

}  // namespace sidedb
