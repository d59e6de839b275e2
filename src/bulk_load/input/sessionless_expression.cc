#include "bulk_load/input/sessionless_expression.h"

#include <absl/algorithm/container.h>

#include "sql/binder/bind_context.h"
#include "sql/functions/enum_functions.h"
#include "sql/functions/record_functions.h"

namespace sidedb {
namespace {

constexpr std::string_view kClockFunctions[] = {"now", "transaction_timestamp", "statement_timestamp",
                                                "clock_timestamp"};

// Like those of dates and times, these depend on nothing but the time zone and the output formats.
constexpr std::string_view kFormattingFunctions[] = {"||",
                                                     "concat",
                                                     "concat_ws",
                                                     "format",
                                                     "to_jsonb",
                                                     "jsonb_build_object",
                                                     "jsonb_build_array",
                                                     "to_json",
                                                     "json_build_object",
                                                     "json_build_array",
                                                     "array_to_json",
                                                     "row_to_json",
                                                     kRowFunction,
                                                     kCastToEnumFunction,
                                                     "array_to_string",
                                                     "quote_literal",
                                                     "quote_nullable",
                                                     "convert_from",
                                                     "convert_to",
                                                     "to_char",
                                                     "to_date",
                                                     "to_timestamp",
                                                     "make_timestamptz"};

bool needs_session(const Expression& call) {
  if (call.function->compute == nullptr || call.function->get_volatility() == Volatility::kVolatile) return true;
  return call.function->get_volatility() == Volatility::kStable &&
         !absl::c_linear_search(kFormattingFunctions, call.function->name) &&
         absl::c_none_of(call.arguments, [](const auto& argument) { return is_datetime_type(argument->type.id); });
}

}  // namespace

Result<ExpressionPointer> make_sessionless_expression(Expression expression, int64_t timestamp,
                                                      const CallReplacer& replace_call) {
  if (expression.kind == ExpressionKind::kCall) {
    const std::string_view name = expression.function->name;
    if (absl::c_linear_search(kClockFunctions, name)) {
      return make_constant(expression.type, Value::make_integer(timestamp));
    }
    if (ExpressionPointer replacement = replace_call ? replace_call(expression) : nullptr) return replacement;
    if (needs_session(expression)) return make_unsupported_error(fmt::format("{}() in a load", name));
  }
  for (ExpressionPointer& argument : expression.arguments) {
    SIDEDB_ASSIGN(argument, make_sessionless_expression(*argument, timestamp, replace_call));
  }
  return make_expression(std::move(expression));
}

}  // namespace sidedb
