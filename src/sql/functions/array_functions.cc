// Functions that build arrays or read their shape and their parts.
#include "common/interruption.h"
#include "sql/functions/set_returning_functions.h"
#include "sql/functions/text_search.h"
#include "types/array_assignment.h"
#include "types/array_format.h"
#include "types/input_error.h"
#include "types/utf8.h"

namespace sidedb {
namespace {

using enum TypeId;

Result<Value> construct_array(const FunctionCall& call) {
  return make_array(get_element_type(call.get_result_type()), call.arguments);
}

Result<Value> stack_arguments(const FunctionCall& call) { return stack_arrays(call.arguments); }

Result<Value> get_array_element(const FunctionCall& call) {
  ArrayReader reader(call.get_string(0));
  if (reader.get_dimensions().size() != call.arguments.size() - 1) return Value();
  int64_t offset = 0;
  for (size_t i = 1; i < call.arguments.size(); ++i) {
    const ArrayDimension& dimension = reader.get_dimensions()[i - 1];
    const int64_t index = call.get_integer(i) - dimension.lower_bound;
    if (index < 0 || index >= dimension.length) return Value();
    offset = offset * dimension.length + index;
  }
  for (; offset > 0; --offset) reader.read_cell();
  return reader.read_value(call.get_result_type());
}

// selection is within the dimensions of the array.
Result<Value> copy_slice(ArrayReader& reader, ArrayDimensions selection) {
  ArrayBuilder builder;
  for (int64_t offset = 0; !reader.is_at_end(); ++offset) {
    const Cell cell = reader.read_cell();
    bool is_selected = true;
    int64_t quotient = offset;
    for (size_t i = selection.size(); i-- > 0;) {
      const ArrayDimension& dimension = reader.get_dimensions()[i];
      const int64_t subscript = dimension.lower_bound + quotient % dimension.length;
      quotient /= dimension.length;
      is_selected &= subscript >= selection[i].lower_bound && subscript <= selection[i].get_upper_bound();
    }
    if (is_selected) builder.append_cell(cell);
  }
  for (ArrayDimension& dimension : selection) dimension.lower_bound = 1;
  return builder.build_array(selection);
}

Result<Value> get_array_slice(const FunctionCall& call) {
  ArrayReader reader(call.get_string(0));
  ArrayDimensions selection = reader.get_dimensions();
  if (call.arguments.size() / 2 > selection.size()) return ArrayBuilder().build_array();
  for (size_t i = 0; i < call.arguments.size() / 2; ++i) {
    const int64_t lower_bound = std::max(call.get_integer(2 * i + 1), selection[i].lower_bound);
    const int64_t upper_bound = std::min(call.get_integer(2 * i + 2), selection[i].get_upper_bound());
    selection[i] = {upper_bound - lower_bound + 1, lower_bound};
  }
  return copy_slice(reader, std::move(selection));
}

Result<Value> trim_array(const FunctionCall& call) {
  ArrayReader reader(call.get_string(0));
  ArrayDimensions selection = reader.get_dimensions();
  const int64_t length = selection.empty() ? 0 : selection[0].length;
  if (call.get_integer(1) < 0 || call.get_integer(1) > length)
    return make_error(ErrorCode::kArraySubscriptError, "number of elements to trim must be between 0 and {}", length);
  if (!selection.empty()) selection[0].length -= call.get_integer(1);
  return copy_slice(reader, std::move(selection));
}

template <auto kProperty>
Result<Value> get_dimension_property(const FunctionCall& call) {
  const ArrayReader reader(call.get_string(0));
  const int64_t number = call.get_integer(1);
  if (number < 1 || number > std::ssize(reader.get_dimensions())) return Value();
  return Value::make_integer(std::invoke(kProperty, reader.get_dimensions()[number - 1]));
}

Result<Value> count_elements(const FunctionCall& call) {
  return Value::make_integer(ArrayReader(call.get_string(0)).get_element_count());
}

Result<Value> describe_dimensions(const FunctionCall& call) {
  const ArrayReader reader(call.get_string(0));
  if (reader.is_at_end()) return Value();
  return call.get_result_type() == kText ? Value::make_string(format_array_bounds(reader.get_dimensions()))
                                         : Value::make_integer(std::ssize(reader.get_dimensions()));
}

template <size_t kArrayIndex>
Result<Value> add_element(const FunctionCall& call) {
  const Value& array = call.arguments[kArrayIndex];
  const ArrayDimensions dimensions =
      array.is_null() ? ArrayDimensions() : ArrayReader(array.get_string()).get_dimensions();
  if (dimensions.size() > 1) return Error{ErrorCode::kDataException, "argument must be empty or one-dimensional array"};
  ArrayBuilder builder;
  if (kArrayIndex == 1) builder.append_value(call.get_argument_type(0), call.arguments[0]);
  if (!array.is_null()) builder.append_elements(array.get_string());
  if (kArrayIndex == 0) builder.append_value(call.get_argument_type(1), call.arguments[1]);
  return builder.build_array(dimensions.empty() ? 1 : dimensions[0].lower_bound);
}

// An array with one dimension less than the other is one element of it.
Result<Value> concatenate_arrays(const FunctionCall& call) {
  if (call.arguments[0].is_null()) return call.arguments[1];
  if (call.arguments[1].is_null()) return call.arguments[0];
  ArrayDimensions outer = ArrayReader(call.get_string(0)).get_dimensions();
  ArrayDimensions inner = ArrayReader(call.get_string(1)).get_dimensions();
  if (outer.empty() || inner.empty()) return call.arguments[outer.empty() ? 1 : 0];
  if (outer.size() < inner.size()) std::swap(outer, inner);
  if (inner.size() < outer.size()) inner.insert(inner.begin(), ArrayDimension{1});
  if (!std::ranges::equal(std::span(outer).subspan(1), std::span(inner).subspan(1)))
    return Error{ErrorCode::kArraySubscriptError, "cannot concatenate incompatible arrays"};
  outer[0].length += inner[0].length;
  ArrayBuilder builder;
  for (const Value& array : call.arguments) builder.append_elements(array.get_string());
  return builder.build_array(outer);
}

Result<Value> fill_array(const FunctionCall& call) {
  ArrayDimensions dimensions;
  for (size_t i = 1; i < call.arguments.size(); ++i) {
    if (call.arguments[i].is_null() || call.arguments.back().is_null())
      return Error{ErrorCode::kNullValueNotAllowed, "dimension array or low bound array cannot be null"};
    const bool is_list = ArrayReader(call.get_string(i)).get_dimensions().size() <= 1;
    const std::vector<Value> values = list_array_elements(kInteger, call.arguments[i]);
    if (is_list && std::ranges::any_of(values, &Value::is_null))
      return Error{ErrorCode::kNullValueNotAllowed, "dimension values cannot be null"};
    if (!is_list || (i == 2 && values.size() != dimensions.size()))
      return Error{ErrorCode::kArraySubscriptError, "wrong number of array subscripts"};
    dimensions.resize(values.size());
    for (size_t j = 0; j < values.size(); ++j)
      (i == 1 ? dimensions[j].length : dimensions[j].lower_bound) = values[j].get_integer();
    SIDEDB_TRY(check_dimension_count(dimensions.size()));
  }
  size_t element_count = dimensions.empty() ? 0 : 1;
  for (const ArrayDimension& dimension : dimensions) {
    if (dimension.length < 0) return Error{ErrorCode::kProgramLimitExceeded, "array length must not be negative"};
    element_count *= dimension.length;
    SIDEDB_TRY(check_value_size(element_count));
  }
  ArrayBuilder builder;
  for (; element_count > 0 && !builder.is_full(); --element_count)
    builder.append_value(call.get_argument_type(0), call.arguments[0]);
  return builder.build_array(dimensions);
}

Result<Value> join_elements(const FunctionCall& call) {
  if (call.arguments[0].is_null() || call.arguments[1].is_null()) return Value();
  const TypeId element_type = get_element_type(call.get_argument_type(0));
  const bool has_null_text = call.arguments.size() == 3 && !call.arguments[2].is_null();
  std::string result;
  std::string_view separator;
  for (ArrayReader reader(call.get_string(0)); !reader.is_at_end();) {
    const Value element = reader.read_value(element_type);
    if (element.is_null() && !has_null_text) continue;
    SIDEDB_TRY(check_interruption());
    result += std::exchange(separator, call.get_string(1));
    if (element.is_null()) {
      result += call.get_string(2);
    } else {
      append_text_value(result, element_type, element, call.context.get_text_options());
    }
    SIDEDB_TRY(check_value_size(result.size()));
  }
  return Value::make_string(std::move(result));
}

// A NULL delimiter separates all characters, and an empty one none.
Result<Value> split_string(const FunctionCall& call) {
  if (call.arguments[0].is_null()) return Value();
  const bool has_null_text = call.arguments.size() == 3 && !call.arguments[2].is_null();
  ArrayBuilder builder;
  const auto append_field = [&](std::string_view field) {
    builder.append_cell(has_null_text && field == call.get_string(2) ? Cell::make_null() : Cell::make_bytes(field));
  };
  std::string_view text = call.get_string(0);
  if (text.empty() || call.arguments[1].is_null()) {
    while (!text.empty()) append_field(consume_first_character(text));
  } else if (call.get_string(1).empty()) {
    append_field(text);
  } else {
    for (const std::string_view field : split_text(text, call.get_string(1))) append_field(field);
  }
  return builder.build_array();
}

Result<RowGenerator> start_fields(const FunctionCall& call) {
  SIDEDB_ASSIGN(const Value fields, split_string(call));
  return fields.is_null() ? make_list_generator({}) : make_element_generator(kText, fields.get_string());
}

}  // namespace

void register_array_functions(FunctionRegistry& registry) {
  constexpr auto assign_element = [](const FunctionCall& call) {
    return assign_array_element(get_element_type(call.get_result_type()), call.arguments[0], call.arguments.subspan(2),
                                call.arguments[1]);
  };
  registry.add_function({kAssignElementFunction, {kAnyType}, kAnyType, assign_element, Function::kAcceptsNull});
  constexpr uint8_t kAcceptsNull = Function::kAcceptsNull;
  constexpr TypeId kArray = kAnyCompatibleArray;
  registry.add_function({kArrayFunction, {kAnyElement}, kAnyArray, construct_array, kAcceptsNull});
  registry.add_function({kStackArraysFunction, {kAnyArray}, kAnyArray, stack_arguments, kAcceptsNull});
  registry.add_function({kArrayElementFunction, {kAnyArray, kInteger}, kAnyElement, get_array_element});
  registry.add_function({kArraySliceFunction, {kAnyArray, kInteger}, kAnyArray, get_array_slice});
  registry.add_function({"trim_array", {kAnyArray, kInteger}, kAnyArray, trim_array});
  for (const auto& [name, compute] : {std::pair{"array_length", &get_dimension_property<&ArrayDimension::length>},
                                      {"array_lower", &get_dimension_property<&ArrayDimension::lower_bound>},
                                      {"array_upper", &get_dimension_property<&ArrayDimension::get_upper_bound>}}) {
    registry.add_function({name, {kAnyArray, kInteger}, kInteger, compute});
  }
  registry.add_function({"cardinality", {kAnyArray}, kInteger, count_elements});
  registry.add_function({"array_ndims", {kAnyArray}, kInteger, describe_dimensions});
  registry.add_function({"array_dims", {kAnyArray}, kText, describe_dimensions});
  for (Function function : {Function{"array_append", {kArray, kAnyCompatible}, kArray, add_element<0>, kAcceptsNull},
                            {"array_prepend", {kAnyCompatible, kArray}, kArray, add_element<1>, kAcceptsNull},
                            {"array_cat", {kArray, kArray}, kArray, concatenate_arrays, kAcceptsNull}}) {
    registry.add_function(function);
    function.name = "||";
    registry.add_function(function);
  }
  registry.add_with_optional_parameters(
      {"array_fill", {kAnyElement, kIntegerArray, kIntegerArray}, kAnyArray, fill_array, kAcceptsNull}, 1);
  registry.add_with_optional_parameters(
      {"array_to_string", {kAnyArray, kText, kText}, kText, join_elements, kAcceptsNull | Function::kStable}, 1);
  registry.add_with_optional_parameters(
      {"string_to_array", {kText, kText, kText}, kTextArray, split_string, kAcceptsNull}, 1);
  for (const size_t parameter_count : {2, 3}) {
    add_set_returning_function(registry,
                               {"string_to_table", std::vector(parameter_count, kText), kText, nullptr, kAcceptsNull},
                               {start_fields});
  }
}

}  // namespace sidedb
