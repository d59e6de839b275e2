#include "sql/functions/set_returning_functions.h"

#include <absl/strings/ascii.h>

#include "types/array.h"
#include "types/json_text.h"
#include "types/time_zone_names.h"

namespace sidedb {
namespace {

using enum TypeId;

RowGenerator make_integer_generator(Int128 first, Int128 last, int64_t step) {
  return [next = first, last, step](std::span<Value> columns) mutable -> Result<bool> {
    if (step > 0 ? next > last : next < last) return false;
    columns[0] = Value::make_integer(static_cast<int64_t>(std::exchange(next, next + step)));
    return true;
  };
}

Error make_zero_step_error() { return {ErrorCode::kInvalidParameterValue, "step size cannot equal zero"}; }

Result<RowGenerator> start_integer_series(const FunctionCall& call) {
  const int64_t step = call.arguments.size() > 2 ? call.get_integer(2) : 1;
  if (step == 0) return make_zero_step_error();
  return make_integer_generator(call.get_integer(0), call.get_integer(1), step);
}

// direction is the order of the step and zero.
Result<RowGenerator> make_series_generator(const FunctionCall& call, std::weak_ordering direction, auto add_step) {
  if (direction == 0) return make_zero_step_error();
  return [next = call.arguments[0], last = call.arguments[1], type = call.get_result_type(), direction,
          add_step](std::span<Value> columns) mutable -> Result<bool> {
    if (compare_values(type, next, last) == direction) return false;
    columns[0] = std::move(next);
    SIDEDB_ASSIGN(next, wrap_result(add_step(columns[0])));
    return true;
  };
}

Result<RowGenerator> start_numeric_series(const FunctionCall& call) {
  if (std::ranges::any_of(call.arguments, [](const Value& value) { return value.get_numeric().is_nan(); })) {
    return Error{ErrorCode::kInvalidParameterValue, "the arguments of generate_series cannot be NaN"};
  }
  const Numeric step = call.arguments.size() > 2 ? call.get_numeric(2) : Numeric(1);
  return make_series_generator(call, step <=> Numeric(),
                               [step](const Value& value) { return add_numerics(value.get_numeric(), step); });
}

Result<RowGenerator> start_timestamp_series(const FunctionCall& call) {
  const Interval step = call.get_interval(2);
  TimeZone time_zone = call.get_result_type() == kTimestampTz ? call.context.get_time_zone() : TimeZone();
  if (call.arguments.size() == 4) {
    SIDEDB_ASSIGN(const NamedTimeZone zone, resolve_time_zone(call.get_string(3)));
    time_zone = zone.time_zone;
  }
  return make_series_generator(call, compare_intervals(step, {}), [step, time_zone](const Value& value) {
    return add_interval_to_timestamp(value.get_integer(), step, time_zone);
  });
}

Result<RowGenerator> start_subscripts(const FunctionCall& call) {
  const ArrayDimensions dimensions = ArrayReader(call.get_string(0)).get_dimensions();
  if (call.get_integer(1) < 1 || call.get_integer(1) > std::ssize(dimensions)) return make_list_generator({});
  const ArrayDimension& dimension = dimensions[call.get_integer(1) - 1];
  const bool is_reversed = call.arguments.size() > 2 && call.arguments[2].get_boolean();
  return is_reversed ? make_integer_generator(dimension.get_upper_bound(), dimension.lower_bound, -1)
                     : make_integer_generator(dimension.lower_bound, dimension.get_upper_bound(), 1);
}

Result<RowGenerator> start_unnest(const FunctionCall& call) {
  return make_element_generator(call.get_result_type(), call.get_string(0));
}

Result<RowGenerator> start_numbered_unnest(const FunctionCall& call) {
  return [generate_element = *start_unnest(call), number = 0](std::span<Value> columns) mutable {
    columns[1] = Value::make_integer(++number);
    return generate_element(columns);
  };
}

Result<Value> convert_json_part(std::string_view part, bool is_text) {
  const JsonKind kind = get_json_kind(part);
  if (is_text && kind == JsonKind::kNull) return Value();
  return make_checked_string(is_text && kind == JsonKind::kString ? decode_json_string(part) : std::string(part));
}

// The rows of an object have its keys, and its values if they have a second column.
template <JsonKind kContainerKind>
Result<RowGenerator> start_json_parts(const FunctionCall& call) {
  auto document = std::make_unique<const std::string>(absl::StripAsciiWhitespace(call.get_string(0)));
  constexpr bool kIsObject = kContainerKind == JsonKind::kObject;
  if (get_json_kind(*document) != kContainerKind) {
    return make_error(ErrorCode::kInvalidParameterValue, "cannot call {} on a non-{}", call.expression.function->name,
                      kIsObject ? "object" : "array");
  }
  if (call.get_argument_type(0) == kJson && (kIsObject || call.get_result_type() == kText))
    SIDEDB_TRY(check_unicode_escapes(*document));
  const JsonPartReader start(*document);
  return [document = std::move(document), reader = start,
          is_text = call.get_result_type() == kText](std::span<Value> columns) mutable -> Result<bool> {
    for (size_t i = 0; i < (kIsObject ? 2 : 1); ++i) {
      const std::string_view part = reader.read_part();
      if (part.empty()) return false;
      if (i == columns.size()) break;
      SIDEDB_ASSIGN(columns[i], convert_json_part(part, is_text || (kIsObject && i == 0)));
    }
    return true;
  };
}

void register_json_expansions(FunctionRegistry& registry) {
  struct Names {
    TypeId document_type, value_type;
    std::string_view elements, members;
  };
  for (const auto& [document_type, value_type, elements, members] :
       {Names{kJson, kJson, "json_array_elements", "json_each"},
        {kJson, kText, "json_array_elements_text", "json_each_text"},
        {kJsonb, kJsonb, "jsonb_array_elements", "jsonb_each"},
        {kJsonb, kText, "jsonb_array_elements_text", "jsonb_each_text"}}) {
    const ResultColumn value{"value", {value_type}};
    add_set_returning_function(registry, {elements, {document_type}, value_type},
                               {start_json_parts<JsonKind::kArray>, {value}});
    add_set_returning_function(registry, {members, {document_type}, value_type},
                               {start_json_parts<JsonKind::kObject>, {{"key", {kText}}, value}});
  }
  add_set_returning_function(registry, {"json_object_keys", {kJson}, kText}, {start_json_parts<JsonKind::kObject>});
  add_set_returning_function(registry, {"jsonb_object_keys", {kJsonb}, kText}, {start_json_parts<JsonKind::kObject>});
}

}  // namespace

RowGenerator make_list_generator(std::vector<Value> values) {
  return [values = std::move(values), index = size_t{0}](std::span<Value> columns) mutable -> Result<bool> {
    if (index == values.size()) return false;
    for (Value& column : columns) column = std::move(values[index++]);
    return true;
  };
}

RowGenerator make_element_generator(TypeId element_type, std::string_view array) {
  auto copy = std::make_unique<const std::string>(array);
  const ArrayReader start(*copy);
  return [copy = std::move(copy), reader = start, element_type](std::span<Value> columns) mutable -> Result<bool> {
    if (reader.is_at_end()) return false;
    columns[0] = reader.read_value(element_type);
    return true;
  };
}

void add_set_returning_function(FunctionRegistry& registry, Function function, SetReturningFunction definition) {
  function.flags |= Function::kStable;  // so that a call with constant arguments is not folded
  function.set_returning = std::make_shared<const SetReturningFunction>(std::move(definition));
  registry.add_function(std::move(function));
}

void register_set_returning_functions(FunctionRegistry& registry) {
  for (const TypeId type : {kInteger, kBigint, kNumeric}) {
    for (const size_t parameter_count : {2, 3}) {
      add_set_returning_function(registry, {"generate_series", std::vector(parameter_count, type), type},
                                 {type == kNumeric ? start_numeric_series : start_integer_series});
    }
  }
  for (const TypeId type : {kTimestamp, kTimestampTz}) {
    add_set_returning_function(registry, {"generate_series", {type, type, kInterval}, type}, {start_timestamp_series});
  }
  add_set_returning_function(registry,
                             {"generate_series", {kTimestampTz, kTimestampTz, kInterval, kText}, kTimestampTz},
                             {start_timestamp_series});
  add_set_returning_function(registry, {"generate_subscripts", {kAnyArray, kInteger}, kInteger}, {start_subscripts});
  add_set_returning_function(registry, {"generate_subscripts", {kAnyArray, kInteger, kBoolean}, kInteger},
                             {start_subscripts});
  add_set_returning_function(registry, {"unnest", {kAnyArray}, kAnyElement}, {start_unnest});
  add_set_returning_function(registry, {"_pg_expandarray", {kAnyArray}, kAnyElement},
                             {start_numbered_unnest, {{"x", {kAnyElement}}, {"n", {kInteger}}}});
  register_json_expansions(registry);
}

}  // namespace sidedb
