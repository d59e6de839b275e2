// Errors about text input.
#pragma once

#include "types/sql_type.h"

namespace sidedb {

// An error whose message is message_format with "{}" replaced by text, shortened if it is long. If text is not valid
// UTF-8, returns that error instead.
[[gnu::cold]] Error make_input_error(ErrorCode code, std::string_view message_format, std::string_view text);

// "invalid input syntax for type ...", with the SQLSTATE that PostgreSQL uses for type.
[[gnu::cold]] Error make_input_syntax_error(TypeId type, std::string_view text);

// kProgramLimitExceeded if size exceeds kMaximumValueBytes.
inline Status check_value_size(size_t size) {
  if (size <= kMaximumValueBytes) [[likely]]
    return Ok{};
  return make_error(ErrorCode::kProgramLimitExceeded, "value of {} bytes exceeds the maximum of {} bytes", size,
                    kMaximumValueBytes);
}

}  // namespace sidedb
