#include "duckdb_adapter/errors.h"

#include <absl/strings/match.h>

namespace sidedb {
namespace {

using duckdb::ExceptionType;

struct ErrorRule {
  ExceptionType type;
  std::string_view message_part;
  ErrorCode code;
};

// The first match applies.
constexpr ErrorRule kErrorRules[] = {
    {ExceptionType::PARSER, "", ErrorCode::kFeatureNotSupported},  // PostgreSQL's parser has accepted the text
    {ExceptionType::NOT_IMPLEMENTED, "", ErrorCode::kFeatureNotSupported},
    {ExceptionType::CATALOG, "Function with name", ErrorCode::kUndefinedFunction},
    {ExceptionType::CATALOG, "Table with name", ErrorCode::kUndefinedTable},
    {ExceptionType::CATALOG, "", ErrorCode::kUndefinedObject},
    {ExceptionType::BINDER, "Referenced column", ErrorCode::kUndefinedColumn},
    {ExceptionType::BINDER, "does not have a column named", ErrorCode::kUndefinedColumn},
    {ExceptionType::BINDER, "Referenced table", ErrorCode::kUndefinedTable},
    {ExceptionType::BINDER, "Ambiguous reference", ErrorCode::kAmbiguousColumn},
    {ExceptionType::BINDER, "No function matches", ErrorCode::kUndefinedFunction},
    {ExceptionType::BINDER, "Cannot compare values", ErrorCode::kUndefinedFunction},
    {ExceptionType::BINDER, "Could not choose a best candidate", ErrorCode::kAmbiguousFunction},
    {ExceptionType::BINDER, "Cannot mix values", ErrorCode::kDatatypeMismatch},
    {ExceptionType::BINDER, "GROUP BY", ErrorCode::kGroupingError},
    {ExceptionType::BINDER, "aggregate", ErrorCode::kGroupingError},
    {ExceptionType::BINDER, "", ErrorCode::kSyntaxError},
    {ExceptionType::CONVERSION, "Unimplemented type for cast", ErrorCode::kCannotCoerce},
    {ExceptionType::CONVERSION, "out of range", ErrorCode::kNumericValueOutOfRange},
    {ExceptionType::CONVERSION, "Could not cast value", ErrorCode::kNumericValueOutOfRange},
    {ExceptionType::CONVERSION, "", ErrorCode::kInvalidTextRepresentation},
    {ExceptionType::OUT_OF_RANGE, "", ErrorCode::kNumericValueOutOfRange},
    {ExceptionType::INVALID_INPUT, "More than one row", ErrorCode::kCardinalityViolation},
    {ExceptionType::INVALID_INPUT, "", ErrorCode::kInvalidParameterValue},
    {ExceptionType::SYNTAX, "", ErrorCode::kInvalidEscapeSequence},
    {ExceptionType::OUT_OF_MEMORY, "", ErrorCode::kOutOfMemory},
    {ExceptionType::PERMISSION, "", ErrorCode::kInsufficientPrivilege},
    {ExceptionType::AUTOLOAD, "", ErrorCode::kFeatureNotSupported},
    {ExceptionType::INTERRUPT, "", ErrorCode::kQueryCanceled},
    {ExceptionType::IO, "", ErrorCode::kIoError},
};

constexpr const char* kSqlstateKey = "sidedb_sqlstate";
constexpr const char* kDetailKey = "sidedb_detail";
constexpr const char* kHintKey = "sidedb_hint";

}  // namespace

void throw_error(const Error& error) {
  throw duckdb::Exception(
      ExceptionType::INVALID_INPUT, error.message,
      {{kSqlstateKey, format_sqlstate(error.code)}, {kDetailKey, error.detail}, {kHintKey, error.hint}});
}

Error convert_error(const duckdb::ErrorData& error) {
  const std::string& message = error.RawMessage();
  if (const auto& fields = error.ExtraInfo(); fields.contains(kSqlstateKey)) {
    return {ErrorCode{pack_sqlstate(fields.at(kSqlstateKey))}, message, fields.at(kDetailKey), fields.at(kHintKey)};
  }
  const auto* rule = std::ranges::find_if(kErrorRules, [&](const ErrorRule& candidate) {
    return candidate.type == error.Type() && absl::StrContains(message, candidate.message_part);
  });
  const ErrorCode code = rule == std::end(kErrorRules) ? ErrorCode::kInternalError : rule->code;
  const size_t line_end = message.find('\n');
  if (code == ErrorCode::kOutOfMemory) {
    // The rest of DuckDB's message recommends settings that cannot be changed here.
    return {code, message.substr(0, line_end), {}, "Raise memory_bytes of the scan workers."};
  }
  return {code, message.substr(0, line_end), line_end == std::string::npos ? "" : message.substr(line_end + 1)};
}

}  // namespace sidedb
