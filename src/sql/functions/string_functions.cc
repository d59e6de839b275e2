// Functions of text and bytea. Letter case follows the C locale: only ASCII letters change.
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>

#include "sql/functions/call_budget.h"
#include "sql/functions/function.h"
#include "sql/functions/text_search.h"
#include "types/utf8.h"

namespace sidedb {
namespace {

using enum TypeId;

Value make_text(std::string_view text) { return Value::make_string(std::string(text)); }

Status check_result_size(Int128 byte_count) {
  if (byte_count <= Int128{kMaximumValueBytes}) return Ok{};
  return make_error(ErrorCode::kProgramLimitExceeded, "string exceeds the limit of {} bytes", kMaximumValueBytes);
}

// Positions count the characters of text, and the bytes of bytea.
int64_t count_units(TypeId type, std::string_view string) {
  return static_cast<int64_t>(type == kBytea ? string.size() : count_characters(string));
}

std::string_view get_unit_prefix(TypeId type, std::string_view string, int64_t unit_count) {
  const auto bounded_count = static_cast<size_t>(std::max<int64_t>(unit_count, 0));
  return type == kBytea ? string.substr(0, bounded_count) : get_character_prefix(string, bounded_count);
}

Result<Value> compute_length(const FunctionCall& call) {
  return Value::make_integer(count_units(call.get_argument_type(0), call.get_string(0)));
}

Result<Value> compute_octet_length(const FunctionCall& call) {
  return Value::make_integer(count_units(kBytea, call.get_string(0)));
}

Result<Value> compute_bit_length(const FunctionCall& call) {
  return Value::make_integer(8 * count_units(kBytea, call.get_string(0)));
}

template <std::string (*kConvertText)(std::string_view, CharacterRules)>
Result<Value> convert_case(const FunctionCall& call) {
  return make_checked_string(kConvertText(call.get_string(0), call.expression.function->get_character_rules()));
}

Result<Value> concatenate_operands(const FunctionCall& call) {
  std::string result;
  for (size_t i = 0; i < call.arguments.size(); ++i) {
    SIDEDB_ASSIGN(const Value operand, cast_value(call.get_argument_type(i), call.expression.type, call.arguments[i],
                                                  CastContext::kExplicit, call.context.get_text_options()));
    result += operand.get_string();
  }
  SIDEDB_TRY(check_result_size(result.size()));
  return Value::make_string(std::move(result));
}

// Joins the text forms of the arguments from first_index on, skipping NULL.
Result<Value> join_arguments(const FunctionCall& call, size_t first_index, std::string_view separator) {
  const TextOptions& options = call.context.get_text_options();
  std::string result;
  std::string_view pending_separator;
  for (size_t i = first_index; i < call.arguments.size(); ++i) {
    if (call.arguments[i].is_null()) continue;
    result += std::exchange(pending_separator, separator);
    append_text_value(result, call.get_argument_type(i), call.arguments[i], options);
    SIDEDB_TRY(check_result_size(result.size()));
  }
  return Value::make_string(std::move(result));
}

Result<Value> concatenate_arguments(const FunctionCall& call) { return join_arguments(call, 0, ""); }

Result<Value> concatenate_with_separator(const FunctionCall& call) {
  return call.arguments[0].is_null() ? Value() : join_arguments(call, 1, call.get_string(0));
}

Result<Value> extract_substring(const FunctionCall& call) {
  const TypeId type = call.get_result_type();
  const int64_t skipped_count = call.get_integer(1) - 1;
  std::string_view string = call.get_string(0);
  if (call.arguments.size() == 3) {
    if (call.get_integer(2) < 0) return Error{ErrorCode::kSubstringError, "negative substring length not allowed"};
    string = get_unit_prefix(type, string, skipped_count + call.get_integer(2));
  }
  return make_text(string.substr(get_unit_prefix(type, string, skipped_count).size()));
}

Result<Value> extract_left(const FunctionCall& call) {
  const int64_t count = call.get_integer(1);
  const std::string_view text = call.get_string(0);
  return make_text(get_unit_prefix(kText, text, count >= 0 ? count : count_units(kText, text) + count));
}

Result<Value> extract_right(const FunctionCall& call) {
  const int64_t count = call.get_integer(1);
  const std::string_view text = call.get_string(0);
  const int64_t skipped_count = count >= 0 ? count_units(kText, text) - count : static_cast<int32_t>(-count);
  return make_text(text.substr(get_unit_prefix(kText, text, skipped_count).size()));
}

Result<Value> find_substring(const FunctionCall& call) {
  const size_t offset = find_text(call.get_string(0), call.get_string(1));
  if (offset == std::string_view::npos) return Value::make_integer(0);
  return Value::make_integer(count_units(call.get_argument_type(0), call.get_string(0).substr(0, offset)) + 1);
}

Result<Value> test_prefix(const FunctionCall& call) {
  return Value::make_boolean(call.get_string(0).starts_with(call.get_string(1)));
}

// text is not empty.
std::string_view get_last_character(std::string_view text) {
  size_t offset = text.size() - 1;
  while (offset > 0 && (text[offset] & 0xc0) == 0x80) --offset;
  return text.substr(offset);
}

template <bool kTrimsStart, bool kTrimsEnd>
Result<Value> trim_characters(const FunctionCall& call) {
  const std::string_view characters = call.arguments.size() == 2 ? call.get_string(1) : " ";
  std::string_view text = call.get_string(0);
  CallBudget budget;
  const auto is_trimmed = [&](std::string_view character) {
    return budget.count_bytes(characters.size()) && absl::StrContains(characters, character);
  };
  while (kTrimsStart && !text.empty() && is_trimmed(get_character_prefix(text, 1))) {
    text.remove_prefix(get_character_prefix(text, 1).size());
  }
  while (kTrimsEnd && !text.empty() && is_trimmed(get_last_character(text))) {
    text.remove_suffix(get_last_character(text).size());
  }
  SIDEDB_TRY(budget.get_status());
  return make_text(text);
}

Result<Value> reverse_characters(const FunctionCall& call) {
  std::string result;
  for (std::string_view text = call.get_string(0); !text.empty(); text.remove_suffix(get_last_character(text).size())) {
    result += get_last_character(text);
  }
  return Value::make_string(std::move(result));
}

Result<Value> replace_substrings(const FunctionCall& call) {
  if (call.get_string(1).empty()) return call.arguments[0];
  std::string result;
  std::string_view replacement;
  for (const std::string_view part : split_text(call.get_string(0), call.get_string(1))) {
    result.append(std::exchange(replacement, call.get_string(2))).append(part);
    SIDEDB_TRY(check_result_size(result.size()));
  }
  return Value::make_string(std::move(result));
}

Result<std::string> repeat_text(std::string_view text, int64_t repeat_count) {
  SIDEDB_TRY(check_result_size(Int128{repeat_count} * text.size()));
  std::string result;
  for (int64_t i = 0; i < repeat_count && !text.empty(); ++i) result += text;
  return result;
}

Result<Value> repeat_argument(const FunctionCall& call) {
  SIDEDB_ASSIGN(std::string result, repeat_text(call.get_string(0), call.get_integer(1)));
  return Value::make_string(std::move(result));
}

template <bool kPadsStart>
Result<Value> pad_text(const FunctionCall& call) {
  const std::string_view fill = call.arguments.size() == 3 ? call.get_string(2) : " ";
  const std::string_view text = get_unit_prefix(kText, call.get_string(0), call.get_integer(1));
  const int64_t missing_count = call.get_integer(1) - count_units(kText, text);
  if (missing_count <= 0 || fill.empty()) return make_text(text);
  const int64_t fill_length = count_units(kText, fill);
  SIDEDB_ASSIGN(std::string result, repeat_text(fill, missing_count / fill_length));
  result += get_unit_prefix(kText, fill, missing_count % fill_length);
  result.insert(kPadsStart ? result.size() : 0, text);
  SIDEDB_TRY(check_result_size(result.size()));
  return Value::make_string(std::move(result));
}

Result<Value> extract_field(const FunctionCall& call) {
  const int64_t position = call.get_integer(2);
  if (position == 0) return Error{ErrorCode::kInvalidParameterValue, "field position must not be zero"};
  std::vector<std::string_view> fields = {call.get_string(0)};
  if (!call.get_string(1).empty()) fields = split_text(call.get_string(0), call.get_string(1));
  const int64_t index = position > 0 ? position - 1 : std::ssize(fields) + position;
  return make_text(index >= 0 && index < std::ssize(fields) ? fields[index] : "");
}

Result<Value> translate_characters(const FunctionCall& call) {
  const std::string_view sources = call.get_string(1);
  // By the offset of the character in sources.
  absl::InlinedVector<std::string_view, 32> replacements;
  for (std::string_view remaining = sources, targets = call.get_string(2); !remaining.empty();)
    replacements.insert(replacements.end(), consume_first_character(remaining).size(),
                        consume_first_character(targets));
  std::string result;
  CallBudget budget;
  for (std::string_view text = call.get_string(0); !text.empty() && budget.count_bytes(sources.size());) {
    const std::string_view character = consume_first_character(text);
    const size_t offset = character.size() == 1 ? sources.find(character[0]) : sources.find(character);
    for (const char byte : offset == std::string_view::npos ? character : replacements[offset]) result.push_back(byte);
  }
  SIDEDB_TRY(budget.get_status());
  return make_checked_string(std::move(result));
}

Result<Value> overlay_string(const FunctionCall& call) {
  const TypeId type = call.get_result_type();
  const std::string_view string = call.get_string(0);
  const int64_t start = call.get_integer(2);
  if (start <= 0) return Error{ErrorCode::kSubstringError, "negative substring length not allowed"};
  const int64_t end =
      start + (call.arguments.size() == 4 ? call.get_integer(3) : count_units(type, call.get_string(1)));
  SIDEDB_TRY(check_integer_range(kInteger, end));
  return make_checked_string(absl::StrCat(get_unit_prefix(type, string, start - 1), call.get_string(1),
                                          string.substr(get_unit_prefix(type, string, end - 1).size())));
}

}  // namespace

void register_string_functions(FunctionRegistry& registry) {
  for (const TypeId type : {kText, kBytea}) {
    registry.add_function({"||", {type, type}, type, concatenate_operands});
    registry.add_function({"length", {type}, kInteger, compute_length});
    registry.add_function({"octet_length", {type}, kInteger, compute_octet_length});
    registry.add_function({"bit_length", {type}, kInteger, compute_bit_length});
    registry.add_with_optional_parameters({"overlay", {type, type, kInteger, kInteger}, type, overlay_string}, 1);
    registry.add_function({"position", {type, type}, kInteger, find_substring});
    for (const std::string_view name : {"substring", "substr"}) {
      registry.add_function({name, {type, kInteger}, type, extract_substring});
      registry.add_function({name, {type, kInteger, kInteger}, type, extract_substring});
    }
  }
  registry.add_function({"||", {kText, kAnyNonArray}, kText, concatenate_operands, Function::kStable});
  registry.add_function({"||", {kAnyNonArray, kText}, kText, concatenate_operands, Function::kStable});
  constexpr uint8_t kConcatFlags = Function::kStable | Function::kAcceptsNull | Function::kVariadic;
  registry.add_function({"concat", {kAnyType}, kText, concatenate_arguments, kConcatFlags});
  registry.add_function({"concat_ws", {kText, kAnyType}, kText, concatenate_with_separator, kConcatFlags});
  registry.add_function({"initcap", {kText}, kText, convert_case<capitalize_words>, Function::kUsesCharacterRules});
  registry.add_function({"translate", {kText, kText, kText}, kText, translate_characters});
  registry.add_function({"^@", {kText, kText}, kBoolean, test_prefix});
  registry.add_function({"octet_length", {kChar}, kInteger, compute_octet_length});
  registry.add_function({"char_length", {kText}, kInteger, compute_length});
  registry.add_function({"character_length", {kText}, kInteger, compute_length});
  registry.add_function({"lower", {kText}, kText, convert_case<convert_to_lower_case>, Function::kUsesCharacterRules});
  registry.add_function({"upper", {kText}, kText, convert_case<convert_to_upper_case>, Function::kUsesCharacterRules});
  registry.add_function({"left", {kText, kInteger}, kText, extract_left});
  registry.add_function({"right", {kText, kInteger}, kText, extract_right});
  registry.add_function({"strpos", {kText, kText}, kInteger, find_substring});
  registry.add_function({"starts_with", {kText, kText}, kBoolean, test_prefix});
  registry.add_function({"reverse", {kText}, kText, reverse_characters});
  registry.add_function({"replace", {kText, kText, kText}, kText, replace_substrings});
  registry.add_function({"repeat", {kText, kInteger}, kText, repeat_argument});
  registry.add_function({"split_part", {kText, kText, kInteger}, kText, extract_field});
  for (const auto& [name, compute] : {std::pair{"btrim", &trim_characters<true, true>},
                                      {"ltrim", &trim_characters<true, false>},
                                      {"rtrim", &trim_characters<false, true>}}) {
    registry.add_function({name, {kText}, kText, compute});
    registry.add_function({name, {kText, kText}, kText, compute});
    registry.add_function({name, {kBytea, kBytea}, kBytea});
  }
  for (const auto& [name, compute] : {std::pair{"lpad", &pad_text<true>}, {"rpad", &pad_text<false>}}) {
    registry.add_function({name, {kText, kInteger}, kText, compute});
    registry.add_function({name, {kText, kInteger, kText}, kText, compute});
  }
}

}  // namespace sidedb
