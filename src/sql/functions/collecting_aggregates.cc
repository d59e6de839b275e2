// The aggregates whose result contains every input: array_agg, string_agg and those for JSON.
#include "sql/functions/function.h"
#include "types/array.h"
#include "types/json_conversion.h"
#include "types/jsonb.h"

namespace sidedb {
namespace {

using enum TypeId;

Result<Value> collect_elements(const FunctionCall& call) {
  return make_array(call.get_argument_type(0), call.arguments);
}

Result<Value> collect_arrays(const FunctionCall& call) { return accumulate_arrays(call.arguments); }

Result<Value> collect_strings(const FunctionCall& call) {
  std::optional<std::string> text;
  for (size_t i = 0; i < call.arguments.size(); i += 2) {
    if (call.arguments[i].is_null()) continue;
    if (text && !call.arguments[i + 1].is_null()) *text += call.get_string(i + 1);
    (text ? *text : text.emplace()) += call.get_string(i);
  }
  return text ? make_checked_string(*std::move(text)) : Value();
}

Result<Value> make_json_result(const FunctionCall& call, std::string text) {
  if (call.get_result_type() == kJsonb && text.size() <= kMaximumValueBytes) return parse_text_value(kJsonb, text);
  return make_checked_string(std::move(text));
}

Result<Value> collect_json_elements(const FunctionCall& call) {
  const TypeId type = call.get_argument_type(0);
  std::string text = "[";
  for (size_t i = 0; i < call.arguments.size() && text.size() <= kMaximumValueBytes; ++i) {
    if (i > 0) text += (is_array_type(type) || type == kRecord) && !call.arguments[i].is_null() ? ", \n " : ", ";
    append_json_value(text, type, call.arguments[i], call.context.get_text_options());
  }
  return make_json_result(call, std::move(text) + "]");
}

Result<Value> collect_json_members(const FunctionCall& call) {
  std::string text = "{ ";
  for (size_t i = 0; i < call.arguments.size() && text.size() <= kMaximumValueBytes; i += 2) {
    if (call.arguments[i].is_null()) {
      return Error{
          call.get_result_type() == kJson ? ErrorCode::kNullValueNotAllowed : ErrorCode::kInvalidParameterValue,
          "the key of a JSON object must not be null"};
    }
    if (i > 0) text += ", ";
    SIDEDB_TRY(append_json_key(text, call.get_argument_type(0), call.arguments[i], call.context.get_text_options()));
    append_json_value(text.append(" : "), call.get_argument_type(1), call.arguments[i + 1],
                      call.context.get_text_options());
  }
  return make_json_result(call, std::move(text) + " }");
}

}  // namespace

Result<Value> accumulate_arrays(std::span<const Value> arrays) {
  for (const Value& array : arrays) {
    if (array.is_null()) return Error{ErrorCode::kNullValueNotAllowed, "cannot accumulate null arrays"};
    if (ArrayReader(array.get_string()).is_at_end())
      return Error{ErrorCode::kArraySubscriptError, "cannot accumulate empty arrays"};
  }
  return stack_arrays(arrays);
}

void register_collecting_aggregates(FunctionRegistry& registry) {
  registry.add_aggregate("array_agg", {kAnyNonArray}, kAnyArray, {.collect = collect_elements});
  registry.add_aggregate("array_agg", {kAnyArray}, kAnyArray, {.collect = collect_arrays});
  for (const TypeId type : {kText, kBytea})
    registry.add_aggregate("string_agg", {type, type}, type, {.collect = collect_strings});
  registry.add_aggregate("json_agg", {kAnyElement}, kJson, {.collect = collect_json_elements});
  registry.add_aggregate("jsonb_agg", {kAnyElement}, kJsonb, {.collect = collect_json_elements});
  registry.add_aggregate("json_object_agg", {kAnyType, kAnyType}, kJson, {.collect = collect_json_members});
  registry.add_aggregate("jsonb_object_agg", {kAnyType, kAnyType}, kJsonb, {.collect = collect_json_members});
}

}  // namespace sidedb
