// Errors for the views and constraints that an earlier version stored, and that this one cannot run.
#pragma once

#include "sql/expression/expression.h"
#include "sql/functions/function.h"

namespace sidedb {

// kFeatureNotSupported if cause rejects the text of the definition, which was valid when it was stored. Otherwise
// cause. noun is such as "view".
inline Error make_stored_definition_error(const Error& cause, std::string_view noun, std::string_view name,
                                          std::string hint) {
  const std::string sqlstate = format_sqlstate(cause.code);
  if (!sqlstate.starts_with("22") && !sqlstate.starts_with("42")) return cause;
  return Error{ErrorCode::kFeatureNotSupported,
               fmt::format("the definition of {} \"{}\" is no longer supported", noun, name), cause.message,
               std::move(hint)};
}

}  // namespace sidedb
