// LIKE and ILIKE.

#include "sql/functions/call_budget.h"
#include "sql/functions/function.h"
#include "types/utf8.h"

namespace sidedb {
namespace {

using enum TypeId;

void skip_character(std::string_view& text) { text.remove_prefix(get_character_prefix(text, 1).size()); }

// After a mismatch it resumes behind the latest %, one character later; earlier wildcards never need another try.
Result<bool> match_pattern(std::string_view text, std::string_view pattern) {
  std::optional<std::string_view> retry_pattern;
  std::string_view retry_text;
  CallBudget budget;
  while (!text.empty()) {
    if (pattern.starts_with('%')) {
      pattern.remove_prefix(1);
      retry_pattern = pattern;
      retry_text = text;
      continue;
    }
    if (pattern.starts_with('_')) {
      pattern.remove_prefix(1);
      skip_character(text);
      continue;
    }
    if (pattern == "\\")
      return Error{ErrorCode::kInvalidEscapeSequence, "LIKE pattern must not end with escape character"};
    if (pattern.starts_with('\\')) pattern.remove_prefix(1);
    if (pattern.starts_with(text.front())) {
      pattern.remove_prefix(1);
      text.remove_prefix(1);
      continue;
    }
    if (!retry_pattern) return false;
    if (!budget.count_bytes(retry_text.size() - text.size())) return budget.get_status().get_error();
    skip_character(retry_text);
    text = retry_text;
    pattern = *retry_pattern;
  }
  return pattern.find_first_not_of('%') == std::string_view::npos;
}

template <bool kIgnoresCase, bool kIsNegated>
Result<Value> compute_like(const FunctionCall& call) {
  const CharacterRules rules = call.expression.function->get_character_rules();
  SIDEDB_ASSIGN(const bool is_match, kIgnoresCase ? match_pattern(convert_to_lower_case(call.get_string(0), rules),
                                                                  convert_to_lower_case(call.get_string(1), rules))
                                                  : match_pattern(call.get_string(0), call.get_string(1)));
  return Value::make_boolean(is_match != kIsNegated);
}

// Rewrites a pattern with an ESCAPE clause to use the backslash.
Result<Value> normalize_escape_character(const FunctionCall& call) {
  const std::string_view escape = call.get_string(1);
  if (count_characters(escape) > 1) return Error{ErrorCode::kInvalidEscapeSequence, "invalid escape string"};
  std::string result;
  bool is_escaped = false;
  for (std::string_view pattern = call.get_string(0); !pattern.empty(); skip_character(pattern)) {
    const std::string_view character = get_character_prefix(pattern, 1);
    const bool starts_escape = character == escape && !is_escaped;
    if (starts_escape || (character == "\\" && !is_escaped)) result += '\\';
    if (!starts_escape) result += character;
    is_escaped = starts_escape;
  }
  return Value::make_string(std::move(result));
}

}  // namespace

void register_pattern_functions(FunctionRegistry& registry) {
  for (const TypeId type : {kText, kChar}) {
    registry.add_function({"~~", {type, kText}, kBoolean, compute_like<false, false>});
    registry.add_function({"!~~", {type, kText}, kBoolean, compute_like<false, true>});
    registry.add_function({"~~*", {type, kText}, kBoolean, compute_like<true, false>, Function::kUsesCharacterRules});
    registry.add_function({"!~~*", {type, kText}, kBoolean, compute_like<true, true>, Function::kUsesCharacterRules});
  }
  registry.add_function({"~~", {kBytea, kBytea}, kBoolean});
  registry.add_function({"!~~", {kBytea, kBytea}, kBoolean});
  registry.add_function({"like_escape", {kBytea, kBytea}, kBytea});
  registry.add_function({"like_escape", {kText, kText}, kText, normalize_escape_character});
}

}  // namespace sidedb
