// The names by which PL/pgSQL raises and catches errors.
#pragma once

#include "common/result.h"

namespace sidedb {

// text is a name such as unique_violation, which may have several codes, or a SQLSTATE. kUndefinedObject otherwise.
Result<std::vector<ErrorCode>> resolve_error_condition(std::string_view text);
// A condition whose SQLSTATE ends in 000 matches its whole class.
bool matches_error_condition(ErrorCode code, ErrorCode condition);

}  // namespace sidedb
