// to_char, to_date, to_timestamp with a template, and pg_typeof.
#include "sql/formatting/datetime_template.h"
#include "sql/formatting/number_template.h"
#include "sql/functions/function.h"
#include "types/object_reference.h"

namespace sidedb {
namespace {

using enum TypeId;

Result<Value> format_number_argument(const FunctionCall& call) {
  return make_checked_string(format_number(call.get_argument_type(0), call.arguments[0], call.get_string(1)));
}

Result<Value> format_datetime_argument(const FunctionCall& call) {
  const TypeId type = call.get_argument_type(0);
  if (call.get_string(1).empty() || (type != kInterval && !is_finite_timestamp(call.get_integer(0)))) return Value();
  SIDEDB_ASSIGN(const DatetimeTemplate* format, parse_datetime_template(call.get_string(1)));
  return make_checked_string(format_datetime(type, call.arguments[0], *format, call.context.get_time_zone()));
}

Result<Value> parse_datetime_argument(const FunctionCall& call) {
  SIDEDB_ASSIGN(const DatetimeTemplate* format, parse_datetime_template(call.get_string(1)));
  return wrap_result(
      parse_formatted_datetime(call.get_result_type(), call.get_string(0), *format, call.context.get_time_zone()));
}

Result<Value> get_argument_type(const FunctionCall& call) {
  const TypeId type = call.get_argument_type(0);
  return make_object_reference({static_cast<uint32_t>(type), format_type_name(type)});
}

}  // namespace

void register_formatting_functions(FunctionRegistry& registry) {
  constexpr uint8_t kStable = Function::kStable;
  for (const TypeId type : {kInteger, kBigint, kNumeric, kReal, kDouble})
    registry.add_function({"to_char", {type, kText}, kText, format_number_argument, kStable});
  for (const TypeId type : {kTimestamp, kTimestampTz, kInterval})
    registry.add_function({"to_char", {type, kText}, kText, format_datetime_argument, kStable});
  registry.add_function({"to_date", {kText, kText}, kDate, parse_datetime_argument, kStable});
  registry.add_function({"to_timestamp", {kText, kText}, kTimestampTz, parse_datetime_argument, kStable});
  registry.add_function({"pg_typeof", {kAnyType}, kRegtype, get_argument_type, kStable | Function::kAcceptsNull});
}

}  // namespace sidedb
