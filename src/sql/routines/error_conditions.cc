#include "sql/routines/error_conditions.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "sql/executor/restart_node.h"

namespace sidedb {
namespace {

constexpr std::pair<std::string_view, std::string_view> kConditionCodes[] = {
#include "error_conditions.inc"
};

// The message prefixes of the errors with kFeatureNotSupported that PostgreSQL raises too.
constexpr std::string_view kPostgresRefusals[] = {
    "cannot convert NaN to ",
    "cannot truncate a table referenced in a foreign key constraint",
    "cannot alter type of a column used ",
    "trigger functions can only be called as triggers",
};

bool is_postgres_refusal(const Error& error) {
  return error.code == ErrorCode::kFeatureNotSupported &&
         std::ranges::any_of(kPostgresRefusals,
                             [&](std::string_view prefix) { return error.message.starts_with(prefix); });
}

}  // namespace

Result<std::vector<ErrorCode>> resolve_error_condition(std::string_view text) {
  const auto is_code_character = [](char character) {
    return absl::ascii_isdigit(character) || absl::ascii_isupper(character);
  };
  if (text.size() == 5 && std::ranges::all_of(text, is_code_character))
    return std::vector{static_cast<ErrorCode>(pack_sqlstate(text))};
  std::vector<ErrorCode> codes;
  for (const auto& [name, sqlstate] : kConditionCodes) {
    if (name == text) codes.push_back(static_cast<ErrorCode>(pack_sqlstate(sqlstate)));
  }
  if (codes.empty())
    return make_error(ErrorCode::kUndefinedObject, "unrecognized exception condition \"{:.200}\"", text);
  return codes;
}

bool matches_error_condition(ErrorCode code, ErrorCode condition) {
  return code == condition || format_sqlstate(code).substr(0, 2) + "000" == format_sqlstate(condition);
}

bool matches_others(const Error& error) {
  // Refusals, limits, and failures of nodes.
  constexpr std::string_view kOwnClasses[] = {"08", "0A", "53", "54", "57", "58", "72", "SD", "XX"};
  if (error.code == ErrorCode::kQueryCanceled || error.code == ErrorCode::kAssertFailure) return false;
  if (has_reason(error, kRaisedByRoutine) || is_postgres_refusal(error)) return true;
  return std::ranges::count(kOwnClasses, format_sqlstate(error.code).substr(0, 2)) == 0 &&
         !has_reason(error, kOwnRestriction) && !has_reason(error, kRestartNeeded);
}

}  // namespace sidedb
