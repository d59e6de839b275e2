// Functions that read the clock, the random generator, the session or the server.
#include <absl/strings/match.h>

#include "sql/functions/function.h"
#include "sql/parser/parse_nodes.h"
#include "types/random_values.h"

namespace sidedb {
namespace {

using enum TypeId;

constexpr Duration kSleepPollInterval = 10ms;

SessionContext& get_connection(const FunctionCall& call) { return call.context.session->connection; }

Result<Value> get_transaction_timestamp(const FunctionCall& call) {
  return Value::make_integer(call.context.session->transaction.start_timestamp);
}

Result<Value> get_statement_timestamp(const FunctionCall& call) {
  return Value::make_integer(call.context.session->transaction.statement_timestamp);
}

Result<Value> get_clock_timestamp(const FunctionCall& /*call*/) { return Value::make_integer(get_current_timestamp()); }

Result<Value> draw_random_fraction(const FunctionCall& /*call*/) {
  return make_random_fraction(get_environment().draw_random());
}

Result<Value> generate_random_uuid(const FunctionCall& /*call*/) {
  const uint64_t first_bits = get_environment().draw_random();
  return make_random_uuid(first_bits, get_environment().draw_random());
}

Result<Value> get_version(const FunctionCall& call) {
  SIDEDB_ASSIGN(const auto setting, call.context.session->get_setting("server_version"));
  return Value::make_string(fmt::format("PostgreSQL {} compatible, SideDB primary", setting.value));
}

Result<Value> get_current_lsn(const FunctionCall& call) {
  return Value::make_integer(static_cast<int64_t>(call.context.get_engine().get_current_lsn().value));
}

Result<Value> get_current_user(const FunctionCall& call) {
  return Value::make_string(get_connection(call).get_settings().get_authorization().get_current_user_name());
}

Result<Value> get_session_user(const FunctionCall& call) {
  return Value::make_string(get_connection(call).get_settings().get_authorization().get_session_user_name());
}

Result<Value> get_database_name(const FunctionCall& call) {
  return Value::make_string(get_connection(call).get_startup_request().database);
}

Result<Value> get_process_id(const FunctionCall& call) {
  return Value::make_integer(get_connection(call).get_process_id());
}

// A standby accepts no session.
Result<Value> is_in_recovery(const FunctionCall& /*call*/) { return Value::make_boolean(false); }

Result<Value> get_setting_value(const FunctionCall& call) {
  const auto setting = call.context.session->get_setting(call.get_string(0));
  if (setting) return Value::make_string(setting->value);
  if (call.arguments.size() == 2 && call.arguments[1].get_boolean() && setting.has_error(ErrorCode::kUndefinedObject))
    return Value();
  return setting.get_error();
}

Result<Value> assign_setting_value(const FunctionCall& call) {
  if (call.arguments[0].is_null()) return Error{ErrorCode::kNullValueNotAllowed, "SET requires parameter name"};
  const std::string_view name = call.get_string(0);
  if (absl::StartsWithIgnoreCase(name, "transaction_"))
    return make_unsupported_error(fmt::format("set_config of {}", name));
  const bool is_local = !call.arguments[2].is_null() && call.arguments[2].get_boolean();
  const SettingScope scope = is_local ? SettingScope::kTransaction : SettingScope::kSession;
  SessionSettings& settings = get_connection(call).get_settings();
  call.context.can_restart = false;
  SIDEDB_TRY(call.arguments[1].is_null() ? settings.reset_value(name, scope)
                                         : settings.set_value(name, call.get_string(1), scope));
  return get_setting_value(call);
}

// A void value is the empty string.
Task<Result<Value>> sleep_for_seconds(FunctionCall call) {
  const TimePoint start_time = get_monotonic_time();
  const std::chrono::duration<double> duration(call.get_float(0));
  while (get_monotonic_time() - start_time < duration) {
    co_await sleep_for(duration < kSleepPollInterval ? std::chrono::ceil<Duration>(duration) : kSleepPollInterval);
    SIDEDB_CO_TRY(co_await call.context.yield_and_check_interruption());
  }
  co_return Value::make_string("");
}

}  // namespace

void register_session_functions(FunctionRegistry& registry) {
  using enum Function::Flags;
  constexpr uint16_t kRandomFlags = kVolatile | kIsNodeIndependent | kIsRandom;
  for (const std::string_view name : {"now", "transaction_timestamp"})
    registry.add_function({name, {}, kTimestampTz, get_transaction_timestamp, kStable | kReadsTransactionTime});
  registry.add_function(
      {"statement_timestamp", {}, kTimestampTz, get_statement_timestamp, kStable | kReadsStatementTime});
  registry.add_function(
      {"clock_timestamp", {}, kTimestampTz, get_clock_timestamp, kVolatile | kIsNodeIndependent | kReadsClock});
  registry.add_function({"random", {}, kDouble, draw_random_fraction, kRandomFlags});
  for (const TypeId type : {kInteger, kBigint, kNumeric}) registry.add_function({"random", {type, type}, type});
  registry.add_function({"gen_random_uuid", {}, kUuid, generate_random_uuid, kRandomFlags});
  registry.add_function({"version", {}, kText, get_version, kStable});
  registry.add_function({"sidedb_current_lsn", {}, kBigint, get_current_lsn, kVolatile});
  registry.add_function({"current_user", {}, kName, get_current_user, kStable});
  registry.add_function({"session_user", {}, kName, get_session_user, kStable});
  registry.add_function({"current_database", {}, kName, get_database_name, kStable});
  registry.add_function({"pg_backend_pid", {}, kInteger, get_process_id, kStable});
  registry.add_function({"pg_is_in_recovery", {}, kBoolean, is_in_recovery, kStable});
  registry.add_function({"current_setting", {kText}, kText, get_setting_value, kStable});
  registry.add_function({"current_setting", {kText, kBoolean}, kText, get_setting_value, kStable});
  registry.add_function(
      {"set_config", {kText, kText, kBoolean}, kText, assign_setting_value, kVolatile | kAcceptsNull});
  registry.add_function({"pg_sleep", {kDouble}, kVoid, nullptr, kVolatile | kIsNodeIndependent, sleep_for_seconds});
}

}  // namespace sidedb
