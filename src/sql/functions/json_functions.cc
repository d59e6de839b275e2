// Functions and operators that read or build json and jsonb.
#include <absl/container/flat_hash_set.h>

#include "sql/functions/call_budget.h"
#include "sql/functions/function.h"
#include "types/array.h"
#include "types/input_error.h"
#include "types/json_conversion.h"
#include "types/json_text.h"
#include "types/jsonb.h"

namespace sidedb {
namespace {

using enum TypeId;
using OptionalPart = std::optional<std::string_view>;

std::string_view get_document(const FunctionCall& call) { return absl::StripAsciiWhitespace(call.get_string(0)); }

Status check_document_escapes(const FunctionCall& call) {
  return call.get_argument_type(0) == kJson ? check_unicode_escapes(call.get_string(0)) : Ok{};
}

// As text, a string loses its quotes and escapes, and null is NULL.
Result<Value> make_part_value(const FunctionCall& call, OptionalPart part) {
  const bool returns_text = call.get_result_type() == kText;
  if (!part || (returns_text && *part == "null")) return Value();
  if (returns_text && part->starts_with('"')) return make_checked_string(decode_json_string(*part));
  return Value::make_string(std::string(*part));
}

Result<Value> select_field(const FunctionCall& call) {
  SIDEDB_TRY(check_document_escapes(call));
  return make_part_value(call, find_json_field(get_document(call), call.get_string(1)));
}

Result<Value> select_element(const FunctionCall& call) {
  SIDEDB_TRY(check_document_escapes(call));
  const std::string_view document = get_document(call);
  const int64_t index = call.get_integer(1);
  // PostgreSQL treats a jsonb scalar as an array of one element.
  if (call.get_argument_type(0) == kJsonb && !is_json_container(document) && (index == 0 || index == -1))
    return make_part_value(call, document);
  return make_part_value(call, find_json_element(document, index));
}

Result<Value> follow_path(const FunctionCall& call, std::span<const Value> path) {
  if (std::ranges::any_of(path, &Value::is_null)) return Value();
  SIDEDB_TRY(check_document_escapes(call));
  OptionalPart part = get_document(call);
  CallBudget budget;
  for (const Value& step : path) {
    if (!part) return Value();
    if (!budget.count_bytes(part->size())) return budget.get_status().get_error();
    const std::optional<int32_t> index = part->starts_with('[') ? parse_json_index(step.get_string()) : std::nullopt;
    part = index ? find_json_element(*part, *index) : find_json_field(*part, step.get_string());
  }
  return make_part_value(call, part);
}

Result<Value> follow_array_path(const FunctionCall& call) {
  return follow_path(call, list_array_elements(kText, call.arguments[1]));
}

Result<Value> follow_variadic_path(const FunctionCall& call) { return follow_path(call, call.arguments.subspan(1)); }

Result<Value> get_kind_name(const FunctionCall& call) {
  constexpr const char* kNames[] = {"null", "string", "number", "boolean", "boolean", "array", "object"};
  return Value::make_string(kNames[static_cast<size_t>(get_json_kind(get_document(call)))]);
}

Result<Value> count_elements(const FunctionCall& call) {
  if (!get_document(call).starts_with('['))
    return Error{ErrorCode::kInvalidParameterValue, "cannot get array length of a non-array"};
  return Value::make_integer(std::ssize(split_json_container(get_document(call))));
}

// A text that equal scalars share.
std::string_view normalize_scalar(std::string_view scalar) {
  if (!is_decimal_digit(scalar.back()) || !absl::StrContains(scalar, '.')) return scalar;
  const size_t last_offset = scalar.find_last_not_of('0');
  return scalar.substr(0, scalar[last_offset] == '.' ? last_offset : last_offset + 1);
}

// The result is meaningless once budget is exceeded.
bool contains_document(std::string_view document, std::string_view part, CallBudget& budget);

// The keys of both are in the same order.
bool contains_members(JsonPartReader object, JsonPartReader members, CallBudget& budget) {
  for (std::string_view key = members.read_part(); !key.empty(); key = members.read_part()) {
    while (object.read_part() != key) {
      if (object.read_part().empty()) return false;
    }
    if (!contains_document(object.read_part(), members.read_part(), budget)) return false;
  }
  return true;
}

bool contains_elements(std::string_view array, std::string_view elements, CallBudget& budget) {
  // Beyond this size of elements, the scalars of array are hashed.
  constexpr size_t kMaximumLinearSearchBytes = 64;
  const bool is_hashed = elements.size() > kMaximumLinearSearchBytes;
  absl::flat_hash_set<std::string_view> scalars;
  if (is_hashed)
    std::ranges::transform(split_json_container(array), std::inserter(scalars, scalars.end()), normalize_scalar);
  JsonPartReader reader(elements);
  for (std::string_view element = reader.read_part(); !element.empty(); element = reader.read_part()) {
    if (is_hashed && scalars.contains(normalize_scalar(element))) continue;
    if (!budget.count_bytes(array.size())) return false;
    JsonPartReader candidates(array);
    std::string_view candidate = candidates.read_part();
    while (!candidate.empty() && !contains_document(candidate, element, budget)) candidate = candidates.read_part();
    if (candidate.empty()) return false;
  }
  return true;
}

bool contains_document(std::string_view document, std::string_view part, CallBudget& budget) {
  const JsonKind kind = get_json_kind(document);
  if (kind != get_json_kind(part) || !budget.count_bytes(document.size() + part.size())) return false;
  if (document == part) return true;
  if (kind == JsonKind::kObject) return contains_members(JsonPartReader(document), JsonPartReader(part), budget);
  if (kind == JsonKind::kArray) return contains_elements(document, part, budget);
  return normalize_scalar(document) == normalize_scalar(part);
}

template <size_t kDocumentIndex>
Result<Value> test_containment(const FunctionCall& call) {
  const std::string_view document = call.get_string(kDocumentIndex);
  const std::string_view part = call.get_string(1 - kDocumentIndex);
  CallBudget budget;
  // Only at the top level does an array contain a scalar.
  const bool is_contained = document.starts_with('[') && !is_json_container(part)
                                ? contains_elements(document, fmt::format("[{}]", part), budget)
                                : contains_document(document, part, budget);
  SIDEDB_TRY(budget.get_status());
  return Value::make_boolean(is_contained);
}

bool has_key_or_string(std::string_view document, std::string_view text) {
  if (!is_json_container(document)) return is_json_string_equal(document, text);
  JsonPartReader reader(document);
  for (std::string_view part = reader.read_part(); !part.empty(); part = reader.read_part()) {
    if (is_json_string_equal(part, text)) return true;
    if (document.starts_with('{')) reader.read_part();
  }
  return false;
}

Result<Value> test_key(const FunctionCall& call) {
  return Value::make_boolean(has_key_or_string(call.get_string(0), call.get_string(1)));
}

template <bool kRequiresEveryKey>
Result<Value> test_keys(const FunctionCall& call) {
  CallBudget budget;
  for (ArrayReader reader(call.get_string(1)); !reader.is_at_end();) {
    if (!budget.count_bytes(call.get_string(0).size())) return budget.get_status().get_error();
    const Cell key = reader.read_cell();
    if (!is_null_cell(key) && has_key_or_string(call.get_string(0), key.bytes) != kRequiresEveryKey)
      return Value::make_boolean(!kRequiresEveryKey);
  }
  return Value::make_boolean(kRequiresEveryKey);
}

// The depth of json is not checked, because only validation and jsonb's functions are recursive.
Result<Value> make_document(const FunctionCall& call, std::string text) {
  return call.get_result_type() == kJsonb ? parse_text_value(kJsonb, text) : make_checked_string(std::move(text));
}

Result<Value> convert_to_json(const FunctionCall& call) {
  std::string text;
  append_json_value(text, call.get_argument_type(0), call.arguments[0], call.context.get_text_options());
  return make_document(call, std::move(text));
}

template <bool kIsObject>
Result<Value> build_container(const FunctionCall& call) {
  if (kIsObject && call.arguments.size() % 2 != 0)
    return Error{ErrorCode::kInvalidParameterValue, "argument list must have even number of elements"};
  const TextOptions& options = call.context.get_text_options();
  std::string text = kIsObject ? "{" : "[";
  for (size_t i = 0; i < call.arguments.size(); ++i) {
    if (i > 0) text += ", ";
    if (kIsObject) {
      if (call.arguments[i].is_null()) {
        const bool is_jsonb = call.get_result_type() == kJsonb;
        return make_error(is_jsonb ? ErrorCode::kInvalidParameterValue : ErrorCode::kNullValueNotAllowed,
                          "argument {}: key must not be null", i + 1);
      }
      SIDEDB_TRY(append_json_key(text, call.get_argument_type(i), call.arguments[i], options));
      text += " : ";
      ++i;
    }
    append_json_value(text, call.get_argument_type(i), call.arguments[i], options);
    SIDEDB_TRY(check_value_size(text.size()));
  }
  text += kIsObject ? '}' : ']';
  return make_document(call, std::move(text));
}

// Without whitespace.
Status append_without_null_fields(std::string& output, std::string_view document) {
  if (document.starts_with('"')) {
    SIDEDB_ASSIGN(const std::string text, decode_json_string(document));
    append_json_string(output, text);
    return Ok{};
  }
  output += is_json_container(document) ? document.substr(0, 1) : document;
  if (!is_json_container(document)) return Ok{};
  const std::vector<std::string_view> parts = split_json_container(document);
  const bool is_object = document.starts_with('{');
  std::string_view separator;
  for (size_t i = 0; i < parts.size(); i += is_object ? 2 : 1) {
    if (is_object && parts[i + 1] == "null") continue;
    SIDEDB_TRY(append_without_null_fields(output.append(std::exchange(separator, ",")), parts[i]));
    if (is_object) SIDEDB_TRY(append_without_null_fields(output.append(":"), parts[i + 1]));
  }
  output += document.back();
  return Ok{};
}

Result<Value> strip_null_fields(const FunctionCall& call) {
  if (call.get_result_type() == kJson) SIDEDB_TRY(validate_json(get_document(call)));
  SIDEDB_TRY(check_document_escapes(call));
  std::string text;
  SIDEDB_TRY(append_without_null_fields(text, get_document(call)));
  return make_document(call, std::move(text));
}

void append_indented(std::string& output, std::string_view document, size_t indentation) {
  constexpr size_t kIndentationStep = 4;
  output += is_json_container(document) ? document.substr(0, 1) : document;
  if (!is_json_container(document)) return;
  const std::vector<std::string_view> parts = split_json_container(document);
  for (size_t i = 0; i < parts.size() && output.size() <= kMaximumValueBytes; ++i) {
    output.append(i == 0 ? "\n" : ",\n").append(indentation + kIndentationStep, ' ');
    if (document.starts_with('{')) output.append(parts[i++]).append(": ");
    append_indented(output, parts[i], indentation + kIndentationStep);
  }
  output.append("\n").append(indentation, ' ').push_back(document.back());
}

Result<Value> format_with_indentation(const FunctionCall& call) {
  std::string text;
  append_indented(text, call.get_string(0), 0);
  return make_checked_string(std::move(text));
}

void register_common_functions(FunctionRegistry& registry, TypeId type) {
  const auto choose_name = [type](std::string_view json_name, std::string_view jsonb_name) {
    return type == kJson ? json_name : jsonb_name;
  };
  for (const TypeId result_type : {type, kText}) {
    const bool returns_text = result_type == kText;
    registry.add_function({returns_text ? "->>" : "->", {type, kText}, result_type, select_field});
    registry.add_function({returns_text ? "->>" : "->", {type, kInteger}, result_type, select_element});
    registry.add_function({returns_text ? "#>>" : "#>", {type, kTextArray}, result_type, follow_array_path});
    const std::string_view name = returns_text ? choose_name("json_extract_path_text", "jsonb_extract_path_text")
                                               : choose_name("json_extract_path", "jsonb_extract_path");
    registry.add_function({name, {type, kText}, result_type, follow_variadic_path, Function::kVariadic});
  }
  registry.add_function({choose_name("json_typeof", "jsonb_typeof"), {type}, kText, get_kind_name});
  registry.add_function({choose_name("json_array_length", "jsonb_array_length"), {type}, kInteger, count_elements});
  registry.add_function({choose_name("json_strip_nulls", "jsonb_strip_nulls"), {type}, type, strip_null_fields});
  registry.add_function({choose_name("to_json", "to_jsonb"), {kAnyElement}, type, convert_to_json, Function::kStable});
  constexpr uint8_t kBuilderFlags = Function::kStable | Function::kAcceptsNull;
  for (const auto& [name, build] :
       {std::pair{choose_name("json_build_object", "jsonb_build_object"), &build_container<true>},
        {choose_name("json_build_array", "jsonb_build_array"), &build_container<false>}}) {
    registry.add_function({name, {}, type, build});
    registry.add_function({name, {kAnyType}, type, build, kBuilderFlags | Function::kVariadic});
  }
}

}  // namespace

void register_json_functions(FunctionRegistry& registry) {
  for (const TypeId type : {kJson, kJsonb}) register_common_functions(registry, type);
  registry.add_function({"array_to_json", {kAnyArray}, kJson, convert_to_json, Function::kStable});
  registry.add_function({"array_to_json", {kAnyArray, kBoolean}, kJson});
  registry.add_function({"row_to_json", {kRecord}, kJson, convert_to_json, Function::kStable});
  registry.add_function({"row_to_json", {kRecord, kBoolean}, kJson});
  registry.add_function({"jsonb_pretty", {kJsonb}, kText, format_with_indentation});
  registry.add_function({"@>", {kJsonb, kJsonb}, kBoolean, test_containment<0>});
  registry.add_function({"<@", {kJsonb, kJsonb}, kBoolean, test_containment<1>});
  // JDBC takes a question mark for a parameter, so its users call the functions behind these operators.
  for (const bool is_operator : {true, false}) {
    registry.add_function({is_operator ? "?" : "jsonb_exists", {kJsonb, kText}, kBoolean, test_key});
    registry.add_function({is_operator ? "?|" : "jsonb_exists_any", {kJsonb, kTextArray}, kBoolean, test_keys<false>});
    registry.add_function({is_operator ? "?&" : "jsonb_exists_all", {kJsonb, kTextArray}, kBoolean, test_keys<true>});
  }
}

}  // namespace sidedb
