// The names by which PL/pgSQL raises and catches errors.
#pragma once

#include "common/error_reason.h"

namespace sidedb {

// text is a name such as unique_violation, which may have several codes, or a SQLSTATE. kUndefinedObject otherwise.
Result<std::vector<ErrorCode>> resolve_error_condition(std::string_view text);
// A condition whose SQLSTATE ends in 000 matches its whole class.
bool matches_error_condition(ErrorCode code, ErrorCode condition);

// Of the errors of RAISE and ASSERT.
constexpr ErrorReason kRaisedByRoutine{"exec_stmt_raise"};
// Whether WHEN OTHERS catches error. It does not catch one that PostgreSQL might not have raised, because the handler
// would turn a refusal into a wrong result.
bool matches_others(const Error& error);

}  // namespace sidedb
