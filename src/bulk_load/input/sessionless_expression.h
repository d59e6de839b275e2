// Prepares the stored expressions of a table for a loader, which has no session.
#pragma once

#include <functional>

#include "catalog/load_statement.h"
#include "sql/expression/expression.h"
#include "types/text_format.h"

namespace sidedb {

// What an expression can read in place of a session.
struct SessionlessSettings {
  int64_t transaction_timestamp = 0;
  int64_t statement_timestamp = 0;
  int64_t clock_timestamp = 0;
  TextOptions text_options;
};

// A load without a statement has the default output formats, and clock_timestamp for all three times.
SessionlessSettings make_load_settings(int64_t clock_timestamp, TimeZone time_zone,
                                       const std::optional<LoadStatement>& statement);

// Returns the expression that takes the position of a function call, or null to keep the call.
using CallReplacer = std::function<ExpressionPointer(const Expression& call)>;

// Replaces the clock functions by the times of settings, and other calls as replace_call does, if it is set.
// kFeatureNotSupported if a remaining call is volatile, or needs a session or the catalog.
Result<ExpressionPointer> make_sessionless_expression(Expression expression, const SessionlessSettings& settings,
                                                      const CallReplacer& replace_call = {});

}  // namespace sidedb
