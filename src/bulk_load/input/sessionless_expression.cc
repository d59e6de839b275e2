#include "bulk_load/input/sessionless_expression.h"

#include "sql/functions/function.h"
#include "sql/parser/parse_nodes.h"

namespace sidedb {
namespace {

bool needs_session(const Expression& call) {
  const Function& function = *call.function;
  if (function.compute == nullptr || function.has_flag(Function::kVolatile)) return true;
  return get_own_volatility(call) == Volatility::kStable && !function.has_flag(Function::kNeedsNoSession);
}

std::optional<int64_t> find_read_timestamp(const Function& function, const SessionlessSettings& settings) {
  if (function.has_flag(Function::kReadsTransactionTime)) return settings.transaction_timestamp;
  if (function.has_flag(Function::kReadsStatementTime)) return settings.statement_timestamp;
  if (function.has_flag(Function::kReadsClock)) return settings.clock_timestamp;
  return std::nullopt;
}

}  // namespace

SessionlessSettings make_load_settings(int64_t clock_timestamp, TimeZone time_zone,
                                       const std::optional<LoadStatement>& statement) {
  if (!statement) return {clock_timestamp, clock_timestamp, clock_timestamp, {time_zone}};
  return {statement->transaction_timestamp,
          statement->statement_timestamp,
          clock_timestamp,
          {time_zone, statement->extra_float_digits, statement->has_iso_intervals}};
}

Result<ExpressionPointer> make_sessionless_expression(Expression expression, const SessionlessSettings& settings,
                                                      const CallReplacer& replace_call) {
  if (expression.kind == ExpressionKind::kCall) {
    const Function& function = *expression.function;
    if (const std::optional<int64_t> timestamp = find_read_timestamp(function, settings))
      return make_constant(expression.type, Value::make_integer(*timestamp));
    if (ExpressionPointer replacement = replace_call ? replace_call(expression) : nullptr) return replacement;
    if (needs_session(expression)) return make_unsupported_error(fmt::format("{}() in a load", function.name));
  }
  for (ExpressionPointer& argument : expression.arguments) {
    SIDEDB_ASSIGN(argument, make_sessionless_expression(*argument, settings, replace_call));
  }
  return make_expression(std::move(expression));
}

}  // namespace sidedb
