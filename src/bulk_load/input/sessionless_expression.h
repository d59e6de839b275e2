// Prepares the stored expressions of a table for a loader, which has no session.
#pragma once

#include <functional>

#include "sql/expression/expression.h"

namespace sidedb {

// Returns the expression that takes the position of a function call, or null to keep the call.
using CallReplacer = std::function<ExpressionPointer(const Expression& call)>;

// Replaces the clock functions by timestamp, and other calls as replace_call does, if it is set. kFeatureNotSupported
// if a remaining call is volatile, or needs a session or the catalog.
Result<ExpressionPointer> make_sessionless_expression(Expression expression, int64_t timestamp,
                                                      const CallReplacer& replace_call = {});

}  // namespace sidedb
