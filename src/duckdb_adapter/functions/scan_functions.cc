#include "duckdb_adapter/functions/scan_functions.h"

#include <duckdb/common/crypto/md5.hpp>

#include "duckdb_adapter/jsonb_path.h"
#include "sql/parser/parse_nodes.h"
#include "types/utf8.h"

namespace sidedb {
namespace {

using enum TypeId;

// For the functions that the translator replaces with constants or with DuckDB's. They are not immutable, so the binder
// never folds them.
Result<Value> refuse_call(const FunctionCall& call) {
  return make_unsupported_error(fmt::format("this call of {}", call.expression.function->name));
}

void register_session_signatures(FunctionRegistry& registry) {
  for (const std::string_view name :
       {"now", "transaction_timestamp", "statement_timestamp", "version", "current_database", "current_schema",
        "pg_backend_pid", "pg_is_in_recovery", "random", "gen_random_uuid"}) {
    for (Function function : *FunctionRegistry::get_instance().find_overloads(name)) {
      if (function.compute != nullptr) function.compute = refuse_call;
      registry.add_function(std::move(function));
    }
  }
  registry.add_function({"sidedb_snapshot_lsn", {}, kBigint, refuse_call, Function::kStable});
}

void register_regular_expression_signatures(FunctionRegistry& registry) {
  constexpr uint8_t kStable = Function::kStable;
  for (const std::string_view symbol : {"~", "~*", "!~", "!~*"}) {
    for (const TypeId type : {kText, kChar})
      registry.add_function({symbol, {type, kText}, kBoolean, refuse_call, kStable});
  }
  registry.add_function({"substring", {kText, kText}, kText, refuse_call, kStable});
  registry.add_function({"regexp_replace", {kText, kText, kText}, kText, refuse_call, kStable});
  registry.add_function({"regexp_replace", {kText, kText, kText, kText}, kText, refuse_call, kStable});
  registry.add_function({"regexp_replace", {kText, kText, kText, kInteger}, kText});
  registry.add_function({"regexp_replace", {kText, kText, kText, kInteger, kInteger}, kText});
  registry.add_function({"regexp_replace", {kText, kText, kText, kInteger, kInteger, kText}, kText});
}

Result<Value> select_jsonb_part(const FunctionCall& call) {
  const std::optional<std::string_view> part = call.get_argument_type(1) == kText
                                                   ? find_jsonb_field(call.get_string(0), call.get_string(1))
                                                   : find_jsonb_element(call.get_string(0), call.get_integer(1));
  if (!part) return Value();
  std::optional<std::string> result =
      call.get_result_type() == kText ? convert_jsonb_to_text(*part) : std::string(*part);
  return result ? Value::make_string(*std::move(result)) : Value();
}

Result<Value> get_first_code_point(const FunctionCall& call) {
  const std::string_view character = get_character_prefix(call.get_string(0), 1);
  if (character.size() <= 1) return Value::make_integer(character.empty() ? 0 : character[0]);
  int64_t code_point = character[0] & (0x7f >> character.size());
  for (const char byte : character.substr(1)) code_point = code_point << 6 | (byte & 0x3f);
  return Value::make_integer(code_point);
}

Result<Value> compute_md5(const FunctionCall& call) {
  duckdb::MD5Context context;
  context.Add(call.arguments[0].get_string());
  return Value::make_string(context.FinishHex());
}

Result<Value> translate_characters(const FunctionCall& call) {
  const std::string_view sources = call.get_string(1);
  std::string result;
  for (std::string_view text = call.get_string(0); !text.empty();) {
    std::string_view character = get_character_prefix(text, 1);
    text.remove_prefix(character.size());
    if (const size_t offset = sources.find(character); offset != std::string_view::npos) {
      std::string_view targets = call.get_string(2);
      targets.remove_prefix(get_character_prefix(targets, count_characters(sources.substr(0, offset))).size());
      character = get_character_prefix(targets, 1);
    }
    result += character;
  }
  return Value::make_string(std::move(result));
}

Result<Value> test_finiteness(const FunctionCall& call) {
  const TypeId type = call.get_argument_type(0);
  return Value::make_boolean(type == kInterval ||
                             (type == kDate ? is_finite_date : is_finite_timestamp)(call.get_integer(0)));
}

// Subtracts the local times field by field. A missing month has the length of the earlier value's.
Result<Value> compute_age(const FunctionCall& call) {
  const TimeZone time_zone = call.get_argument_type(0) == kTimestampTz ? call.context.get_time_zone() : TimeZone();
  const auto [earlier_time, later_time] = std::minmax({call.get_integer(0), call.get_integer(1)});
  if (!is_finite_timestamp(earlier_time) || !is_finite_timestamp(later_time)) return make_infinite_interval_error();
  SIDEDB_ASSIGN(const int64_t earlier, convert_utc_to_local(earlier_time, time_zone));
  SIDEDB_ASSIGN(const int64_t later, convert_utc_to_local(later_time, time_zone));
  const absl::CivilDay earlier_day = convert_date_to_civil_day(convert_timestamp_to_date(earlier));
  const absl::CivilDay later_day = convert_date_to_civil_day(convert_timestamp_to_date(later));
  const absl::CivilMonth earlier_month(earlier_day);
  int64_t microseconds = get_time_of_day(later) - get_time_of_day(earlier);
  int64_t days = later_day.day() - earlier_day.day();
  int64_t months = absl::CivilMonth(later_day) - earlier_month;
  if (microseconds < 0) {
    microseconds += kMicrosecondsPerDay;
    --days;
  }
  if (days < 0) {
    days += absl::CivilDay(earlier_month + 1) - absl::CivilDay(earlier_month);
    --months;
  }
  const int64_t sign = call.get_integer(0) < call.get_integer(1) ? -1 : 1;
  return wrap_result(make_checked_interval(sign * months, sign * days, sign * microseconds));
}

FunctionRegistry build_registry() {
  FunctionRegistry registry;
  for (const auto register_functions :
       {register_aggregate_functions, register_scalar_functions, register_mathematical_functions,
        register_analytic_functions, register_session_signatures, register_regular_expression_signatures}) {
    register_functions(registry);
  }
  for (const TypeId key_type : {kText, kInteger}) {
    registry.add_function({"->", {kJsonb, key_type}, kJsonb, select_jsonb_part});
    registry.add_function({"->>", {kJsonb, key_type}, kText, select_jsonb_part});
  }
  for (const TypeId type : {kInteger, kBigint, kNumeric, kTimestamp, kTimestampTz}) {
    const bool has_number_step = is_number_type(type);
    registry.add_function(
        {kSeriesFunction, {type, type, has_number_step ? type : kInterval}, type, refuse_call, Function::kStable});
    if (has_number_step) registry.add_function({kSeriesFunction, {type, type}, type, refuse_call, Function::kStable});
  }
  registry.add_function({"ascii", {kText}, kInteger, get_first_code_point});
  registry.add_function({"translate", {kText, kText, kText}, kText, translate_characters});
  for (const TypeId type : {kText, kBytea}) registry.add_function({"md5", {type}, kText, compute_md5});
  for (const TypeId type : {kDate, kTimestamp, kTimestampTz, kInterval})
    registry.add_function({"isfinite", {type}, kBoolean, test_finiteness});
  for (const TypeId type : {kTimestamp, kTimestampTz}) {
    registry.add_function({"age", {type, type}, kInterval, compute_age, Function::kStable});
    registry.add_function({"age", {type}, kInterval});
  }
  return registry;
}

}  // namespace

const FunctionRegistry& get_scan_functions() {
  static const FunctionRegistry registry = build_registry();
  return registry;
}

}  // namespace sidedb
