// Functions of dates and timestamps in the session's time zone. DuckDB's ICU extension is not loaded: it is slow even
// in UTC, and has other time zone names than the primary.
#include <absl/strings/ascii.h>

#include <chrono>
#include <duckdb/common/vector_operations/binary_executor.hpp>
#include <duckdb/common/vector_operations/unary_executor.hpp>
#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/function/function_binder.hpp>
#include <duckdb/main/extension_entries.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>

#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/function_registry.h"
#include "sql/functions/function.h"
#include "sql/parser/parse_nodes.h"

namespace sidedb {
namespace {

using duckdb::LogicalType;
using duckdb::LogicalTypeId;
using ExpressionPointer = duckdb::unique_ptr<duckdb::Expression>;

// DuckDB's date_trunc, whose result type depends on the unit.
constexpr const char* kTruncateLocalFunction = "sidedb_truncate_local";
constexpr const char* kTruncateToMonthFunction = "sidedb_truncate_to_month";
constexpr std::string_view kTruncationUnits[] = {"microseconds", "milliseconds", "second", "minute",  "hour",
                                                 "day",          "week",         "month",  "quarter", "year"};
// std::chrono::year covers 32,767 years in each direction.
constexpr int32_t kMaximumChronoDays = 11'000'000;

int32_t truncate_to_month(int32_t date) {
  if (date < -kMaximumChronoDays || date > kMaximumChronoDays) [[unlikely]] {
    const duckdb::date_t distant_date(date);
    return duckdb::Date::IsFinite(distant_date) ? date + 1 - duckdb::Date::ExtractDay(distant_date) : date;
  }
  const std::chrono::year_month_day civil_day{std::chrono::sys_days(std::chrono::days(date))};
  return date + 1 - static_cast<int32_t>(static_cast<unsigned>(civil_day.day()));
}

// Refuses the units that DuckDB truncates differently.
std::string evaluate_unit(duckdb::ClientContext& context, const duckdb::Expression& argument) {
  if (argument.HasParameter()) return {};  // the statement is only being described
  if (!argument.IsFoldable()) throw_error(make_unsupported_error("date_trunc with a unit that is not a constant"));
  const std::string unit =
      absl::AsciiStrToLower(duckdb::ExpressionExecutor::EvaluateScalar(context, argument).ToString());
  if (std::ranges::count(kTruncationUnits, unit) == 0) {
    throw_error(make_unsupported_error(fmt::format("date_trunc with unit \"{}\"", unit)));
  }
  return unit;
}

// Truncates the local time, and casts the result to ResultType.
template <LogicalTypeId ResultType>
ExpressionPointer bind_date_trunc(duckdb::FunctionBindExpressionInput& input) {
  auto& arguments = input.children;
  const bool is_month = evaluate_unit(input.context, *arguments[0]) == "month";
  if (is_month) {
    arguments.erase(arguments.begin());
    arguments[0] =
        duckdb::BoundCastExpression::AddCastToType(input.context, std::move(arguments[0]), LogicalType::DATE);
  }
  duckdb::ErrorData error;
  ExpressionPointer truncated =
      duckdb::FunctionBinder(input.context)
          .BindScalarFunction(DEFAULT_SCHEMA, is_month ? kTruncateToMonthFunction : kTruncateLocalFunction,
                              std::move(arguments), error);
  if (!truncated) error.Throw();
  return duckdb::BoundCastExpression::AddCastToType(input.context, std::move(truncated), ResultType);
}

template <LogicalTypeId ResultType>
void replace_date_trunc(duckdb::ExtensionLoader& loader, LogicalTypeId input_type) {
  duckdb::ScalarFunction overload("date_trunc", {LogicalType::VARCHAR, input_type}, ResultType, nullptr);
  overload.bind_expression = bind_date_trunc<ResultType>;
  replace_overload(loader, std::move(overload));
}

// DuckDB has placeholders for ICU's overloads, which would try to load it.
void remove_placeholders(duckdb::ExtensionLoader& loader) {
  for (const auto& entry : duckdb::EXTENSION_FUNCTION_OVERLOADS) {
    if (std::string_view(entry.extension) != "icu") continue;
    std::erase_if(loader.GetFunction(entry.name).functions.functions,
                  [](const duckdb::ScalarFunction& overload) { return !overload.function && overload.function_info; });
  }
}

void register_truncation(duckdb::ExtensionLoader& loader) {
  duckdb::ScalarFunctionSet original = loader.GetFunction("date_trunc").functions;
  original.name = kTruncateLocalFunction;
  for (duckdb::ScalarFunction& overload : original.functions) overload.name = kTruncateLocalFunction;
  loader.RegisterFunction(std::move(original));
  loader.RegisterFunction(duckdb::ScalarFunction(
      kTruncateToMonthFunction, {LogicalType::DATE}, LogicalType::DATE,
      [](duckdb::DataChunk& input, duckdb::ExpressionState&, duckdb::Vector& result) {
        duckdb::UnaryExecutor::Execute<int32_t, int32_t>(input.data[0], result, input.size(),
                                                         [](int32_t date) { return truncate_to_month(date); });
      }));
  replace_date_trunc<LogicalTypeId::TIMESTAMP>(loader, LogicalTypeId::TIMESTAMP);
  replace_date_trunc<LogicalTypeId::TIMESTAMP_TZ>(loader, LogicalTypeId::TIMESTAMP_TZ);
  replace_date_trunc<LogicalTypeId::TIMESTAMP_TZ>(loader, LogicalTypeId::DATE);
}

int32_t add_days(int32_t date, int64_t day_count) {
  const int64_t sum = date + day_count;
  if (date == kDateInfinity || date == -kDateInfinity) [[unlikely]]
    return date;
  if (!is_date_in_range(sum - kUnixEpochOffsetDays)) [[unlikely]] {
    throw_error({ErrorCode::kDatetimeFieldOverflow, "date out of range"});
  }
  return static_cast<int32_t>(sum);
}

// date + integer or date - integer, inlined: DuckDB's makes three calls per row.
template <int Sign>
void replace_day_arithmetic(duckdb::ExtensionLoader& loader, const char* name) {
  duckdb::ScalarFunction function(
      name, {LogicalType::DATE, LogicalType::INTEGER}, LogicalType::DATE,
      [](duckdb::DataChunk& input, duckdb::ExpressionState&, duckdb::Vector& result) {
        duckdb::BinaryExecutor::Execute<int32_t, int32_t, int32_t>(
            input.data[0], input.data[1], result, input.size(),
            [](int32_t date, int32_t day_count) { return add_days(date, int64_t{Sign} * day_count); });
      });
  duckdb::BaseScalarFunction::SetReturnsError(function);
  replace_overload(loader, std::move(function));
}

void register_arithmetic(duckdb::ExtensionLoader& loader) {
  replace_day_arithmetic<1>(loader, "+");
  replace_day_arithmetic<-1>(loader, "-");
  replace_overload(loader, make_row_function("-", {LogicalType::DATE, LogicalType::DATE}, LogicalType::INTEGER,
                                             [](std::span<const Value> arguments, TimeZone) {
                                               return wrap_result(subtract_dates(arguments[0].get_integer(),
                                                                                 arguments[1].get_integer()));
                                             }));
  const LogicalType timestamptz = LogicalType::TIMESTAMP_TZ;
  const LogicalType interval = LogicalType::INTERVAL;
  for (const size_t timestamp_index : {0, 1}) {
    duckdb::vector<LogicalType> argument_types(2, interval);
    argument_types[timestamp_index] = timestamptz;
    replace_overload(loader, make_row_function("+", argument_types, timestamptz,
                                               [timestamp_index](std::span<const Value> arguments, TimeZone time_zone) {
                                                 return wrap_result(add_interval_to_timestamp(
                                                     arguments[timestamp_index].get_integer(),
                                                     arguments[1 - timestamp_index].get_interval(), time_zone));
                                               }));
  }
  replace_overload(
      loader,
      make_row_function("-", {timestamptz, interval}, timestamptz,
                        [](std::span<const Value> arguments, TimeZone time_zone) -> Result<Value> {
                          SIDEDB_ASSIGN(const Interval negated, negate_interval(arguments[1].get_interval()));
                          return wrap_result(add_interval_to_timestamp(arguments[0].get_integer(), negated, time_zone));
                        }));
  replace_overload(
      loader,
      make_row_function("-", {timestamptz, timestamptz}, interval, [](std::span<const Value> arguments, TimeZone) {
        return wrap_result(subtract_timestamps(arguments[0].get_integer(), arguments[1].get_integer()));
      }));
}

// AT TIME ZONE.
void replace_time_zone_conversion(duckdb::ExtensionLoader& loader, LogicalTypeId source, LogicalTypeId target,
                                  Result<int64_t> (*convert)(int64_t, TimeZone)) {
  replace_overload(loader, make_row_function("timezone", {LogicalType::VARCHAR, source}, target,
                                             [convert](std::span<const Value> arguments, TimeZone) -> Result<Value> {
                                               SIDEDB_ASSIGN(const TimeZone time_zone,
                                                             load_time_zone(arguments[0].get_string()));
                                               return wrap_result(convert(arguments[1].get_integer(), time_zone));
                                             }));
}

}  // namespace

void register_datetime_functions(duckdb::ExtensionLoader& loader) {
  remove_placeholders(loader);
  register_truncation(loader);
  register_arithmetic(loader);
  replace_time_zone_conversion(loader, LogicalTypeId::TIMESTAMP_TZ, LogicalTypeId::TIMESTAMP, convert_utc_to_local);
  replace_time_zone_conversion(loader, LogicalTypeId::TIMESTAMP, LogicalTypeId::TIMESTAMP_TZ, convert_local_to_utc);
}

}  // namespace sidedb
