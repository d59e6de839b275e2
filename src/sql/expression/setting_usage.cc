#include "sql/expression/setting_usage.h"

#include "sql/functions/function.h"

namespace sidedb {
namespace {

using enum TypeId;

TypeId strip_array(TypeId type) { return is_array_type(type) ? get_element_type(type) : type; }

void collect_output_settings(TypeId type, ReadSettings& settings) {
  const bool is_record = type == kRecord;
  if (is_record || type == kTimestampTz) settings.names.emplace("TimeZone");
  if (is_record || is_float_type(type)) settings.names.emplace("extra_float_digits");
  if (is_record || type == kInterval) settings.names.emplace("IntervalStyle");
  if (is_record || type == kBytea) settings.names.emplace("bytea_output");
}

void collect_role_settings(ReadSettings& settings) {
  settings.names.emplace(kRoleSetting);
  settings.names.emplace(kSessionUserSetting);
}

// The search path may name the current user's schema.
void collect_name_lookup_settings(ReadSettings& settings) {
  settings.names.emplace("search_path");
  collect_role_settings(settings);
}

void collect_session_function_settings(std::string_view name, std::span<const ExpressionPointer> arguments,
                                       ReadSettings& settings) {
  if (name == "current_setting") {
    settings.may_read_any |= arguments[0]->kind != ExpressionKind::kConstant;
    if (!arguments[0]->constant.is_null()) settings.names.emplace(arguments[0]->constant.get_string());
  } else if (name == "session_user") {
    settings.names.emplace(kSessionUserSetting);
  } else if (name == "current_user") {
    collect_role_settings(settings);
  } else if (name.starts_with("current_schema") || name.starts_with("pg_") || name.starts_with("has_") ||
             name == "format_type") {
    collect_name_lookup_settings(settings);
  }
}

}  // namespace

void collect_read_settings(const Function* function, TypeId result_type, std::span<const ExpressionPointer> arguments,
                           ReadSettings& settings) {
  result_type = strip_array(result_type);
  if (function != nullptr) {
    const bool is_json_aggregate = function->aggregate && is_json_type(result_type);
    if (function->get_volatility() == Volatility::kImmutable && !is_json_aggregate) return;
    collect_session_function_settings(function->name, arguments, settings);
  }
  if (is_object_reference_type(result_type)) collect_name_lookup_settings(settings);
  for (const ExpressionPointer& argument : arguments) {
    const TypeId type = strip_array(argument->type.id);
    if (function == nullptr && type == result_type) continue;
    if (type == kTimestampTz || result_type == kTimestampTz) settings.names.emplace("TimeZone");
    if (is_string_type(result_type) || is_json_type(result_type)) collect_output_settings(type, settings);
  }
}

}  // namespace sidedb
