// The spellings of values that release 0.1.0 accepted, and may have stored in views, defaults and constraints.
#pragma once

#include "common/result.h"
#include "types/sql_type.h"
#include "types/value.h"

namespace sidedb {

// type is not an array type.
constexpr bool has_legacy_syntax(TypeId type) {
  return is_datetime_type(type) || type == TypeId::kTime || type == TypeId::kInterval;
}

// The current spelling of text, for a date, time, timestamp or interval, or an array of them. It is text itself if that
// is valid. It accepts more than the release did, so it is not for new input.
Result<std::string> respell_legacy_text(TypeId type, std::string_view text);

}  // namespace sidedb
