#include "duckdb_adapter/errors.h"

#include <absl/strings/match.h>

#include "duckdb_adapter/query_engine.h"
#include "sql/parser/parse_nodes.h"

namespace sidedb {
namespace {

using duckdb::ExceptionType;

struct ErrorRule {
  ExceptionType type;
  std::string_view message_part;
  ErrorCode code;
};

// The first match applies. The translator has checked the statement, so any other error is an internal one.
constexpr ErrorRule kErrorRules[] = {
    {ExceptionType::PARSER, "expression depth", ErrorCode::kStatementTooComplex},
    {ExceptionType::BINDER, "expression depth", ErrorCode::kStatementTooComplex},
    {ExceptionType::BINDER, "recursion depth", ErrorCode::kStatementTooComplex},
    {ExceptionType::CONVERSION, "out of range", ErrorCode::kNumericValueOutOfRange},
    {ExceptionType::OUT_OF_RANGE, "", ErrorCode::kNumericValueOutOfRange},
    {ExceptionType::INVALID_INPUT, "More than one row", ErrorCode::kCardinalityViolation},
    {ExceptionType::NOT_IMPLEMENTED, "an intermediate row of", ErrorCode::kFeatureNotSupported},
    {ExceptionType::OUT_OF_MEMORY, "", ErrorCode::kOutOfMemory},
    {ExceptionType::INTERRUPT, "", ErrorCode::kQueryCanceled},
    {ExceptionType::IO, "", ErrorCode::kIoError},
};

constexpr const char* kSqlstateKey = "sidedb_sqlstate";
constexpr const char* kDetailKey = "sidedb_detail";
constexpr const char* kHintKey = "sidedb_hint";
constexpr const char* kReasonKey = "sidedb_reason";

}  // namespace

void throw_error(const Error& error) {
  duckdb::unordered_map<std::string, std::string> fields{
      {kSqlstateKey, format_sqlstate(error.code)}, {kDetailKey, error.detail}, {kHintKey, error.hint}};
  for (const auto& [field_code, value] : error.fields) {
    if (field_code == ErrorReason::kFieldCode) fields.emplace(kReasonKey, value);
  }
  throw duckdb::Exception(ExceptionType::INVALID_INPUT, error.message, fields);
}

void throw_unsupported_error(std::string_view feature) { throw_error(make_unsupported_error(feature)); }

Error convert_error(const duckdb::ErrorData& error) {
  const std::string& message = error.RawMessage();
  if (const auto& fields = error.ExtraInfo(); fields.contains(kSqlstateKey)) {
    const Error result{ErrorCode{pack_sqlstate(fields.at(kSqlstateKey))}, message, fields.at(kDetailKey),
                       fields.at(kHintKey)};
    return fields.contains(kReasonKey) ? add_reason(result, {fields.at(kReasonKey)}) : result;
  }
  const auto* rule = std::ranges::find_if(kErrorRules, [&](const ErrorRule& candidate) {
    return candidate.type == error.Type() && absl::StrContains(message, candidate.message_part);
  });
  const ErrorCode code = rule == std::end(kErrorRules) ? ErrorCode::kInternalError : rule->code;
  const size_t line_end = message.find('\n');
  if (code == ErrorCode::kOutOfMemory) {
    // The rest of DuckDB's message recommends settings that cannot be changed here.
    return add_reason(
        {code,
         message.substr(0, line_end),
         {},
         "Raise memory_bytes or lower thread_count of the scan workers: a grouping that spills needs at least 32 MiB "
         "per thread."},
        kBuffersExhausted);
  }
  // Later lines quote the translated statement.
  return {code, message.substr(0, line_end)};
}

}  // namespace sidedb
