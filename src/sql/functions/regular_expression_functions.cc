// The regular expression operators, SIMILAR TO and the regexp_ functions. Each takes a text and then a pattern.
#include "sql/functions/set_returning_functions.h"
#include "sql/regex/regular_expression.h"
#include "types/array.h"
#include "types/text_cursor.h"
#include "types/utf8.h"

namespace sidedb {
namespace {

using enum TypeId;

// The optional integer argument at index.
Result<int64_t> get_option(const FunctionCall& call, size_t index, std::string_view name, int64_t minimum,
                           int64_t maximum = std::numeric_limits<int32_t>::max()) {
  if (index >= call.arguments.size() || call.get_argument_type(index) != kInteger) return minimum;
  const int64_t value = call.get_integer(index);
  if (value >= minimum && value <= maximum) return value;
  return make_error(ErrorCode::kInvalidParameterValue, "invalid value for parameter \"{}\": {}", name, value);
}

// The last argument, if it is a text at or after minimum_index.
std::string_view get_flags(const FunctionCall& call, size_t minimum_index = 2) {
  const size_t index = call.arguments.size() - 1;
  return index >= minimum_index && call.get_argument_type(index) == kText ? call.get_string(index) : "";
}

Result<RegularExpression*> compile_call_pattern(const FunctionCall& call, std::string_view flags) {
  return RegularExpression::compile_pattern(
      call.get_string(1), flags, choose_alphabet(call.get_string(0), call.expression.function->get_character_rules()));
}

struct Search {
  std::string_view flags;
  bool needs_groups = false;
  int64_t start = 1;  // in characters
};

Status visit_matches(const FunctionCall& call, const Search& search,
                     absl::FunctionRef<bool(const MatchGroups&)> visit) {
  SIDEDB_ASSIGN(auto* expression, compile_call_pattern(call, search.flags));
  const std::string_view skipped_text = get_character_prefix(call.get_string(0), search.start - 1);
  if (std::cmp_less(count_characters(skipped_text), search.start - 1)) return Ok{};
  return expression->visit_matches(call.get_string(0), skipped_text.size(), search.needs_groups, visit);
}

// Empty if there are fewer matches than match_number.
Result<MatchGroups> find_match(const FunctionCall& call, const Search& search, int64_t match_number = 1) {
  MatchGroups result;
  SIDEDB_TRY(visit_matches(call, search, [&](const MatchGroups& groups) {
    if (--match_number == 0) result = groups;
    return match_number > 0;
  }));
  return result;
}

// The groups, or the whole match if the pattern has none.
std::span<const std::string_view> list_reported_groups(const MatchGroups& groups) {
  return std::span(groups).subspan(groups.size() > 1 ? 1 : 0);
}

Value make_group_value(std::string_view group) {
  return group.data() == nullptr ? Value() : Value::make_string(std::string(group));
}

Result<Value> make_group_array(const MatchGroups& groups) {
  ArrayBuilder builder;
  for (const std::string_view group : list_reported_groups(groups))
    builder.append_cell(group.data() == nullptr ? Cell::make_null() : Cell::make_bytes(group));
  return builder.build_array();
}

template <bool kIgnoresCase, bool kIsNegated>
Result<Value> test_match(const FunctionCall& call) {
  SIDEDB_ASSIGN(auto* expression, compile_call_pattern(call, kIgnoresCase ? "i" : get_flags(call)));
  SIDEDB_ASSIGN(const bool is_match, expression->has_match(call.get_string(0)));
  return Value::make_boolean(is_match != kIsNegated);
}

Result<Value> extract_groups(const FunctionCall& call) {
  SIDEDB_ASSIGN(const MatchGroups groups, find_match(call, {get_flags(call), true}));
  return groups.empty() ? Value() : make_group_array(groups);
}

Result<Value> extract_first_group(const FunctionCall& call) {
  SIDEDB_ASSIGN(const MatchGroups groups, find_match(call, {"", true}));
  return groups.empty() ? Value() : make_group_value(list_reported_groups(groups).front());
}

Result<Value> convert_similar_argument(const FunctionCall& call) {
  return make_checked_string(
      convert_similar_pattern(call.get_string(0), call.arguments.size() == 2 ? call.get_string(1) : "\\"));
}

Result<Value> extract_similar_part(const FunctionCall& call) {
  SIDEDB_ASSIGN(std::string pattern, convert_similar_pattern(call.get_string(1), call.get_string(2)));
  const std::array arguments = {call.arguments[0], Value::make_string(std::move(pattern))};
  return extract_first_group({arguments, call.expression, call.context});
}

Result<Value> count_matches(const FunctionCall& call) {
  SIDEDB_ASSIGN(const int64_t start, get_option(call, 2, "start", 1));
  int64_t match_count = 0;
  SIDEDB_TRY(visit_matches(call, {get_flags(call), false, start}, [&](const auto&) { return ++match_count > 0; }));
  return Value::make_integer(match_count);
}

// regexp_instr and regexp_substr.
Result<Value> select_match(const FunctionCall& call) {
  const bool returns_text = call.get_result_type() == kText;
  const size_t flags_index = returns_text ? 4 : 5;
  SIDEDB_ASSIGN(const int64_t start, get_option(call, 2, "start", 1));
  SIDEDB_ASSIGN(const int64_t match_number, get_option(call, 3, "n", 1));
  SIDEDB_ASSIGN(const int64_t end_option, get_option(call, 4, "endoption", 0, 1));
  SIDEDB_ASSIGN(const int64_t group_number, get_option(call, flags_index + 1, "subexpr", 0));
  const std::string_view flags = flags_index < call.arguments.size() ? call.get_string(flags_index) : "";
  SIDEDB_ASSIGN(const MatchGroups groups, find_match(call, {flags, group_number > 0, start}, match_number));
  std::string_view group;
  if (!groups.empty() && group_number <= std::ssize(list_reported_groups(groups)))
    group = group_number == 0 ? groups[0] : list_reported_groups(groups)[group_number - 1];
  if (returns_text) return make_group_value(group);
  if (group.data() == nullptr) return Value::make_integer(0);
  const std::string_view prefix(call.get_string(0).begin(), end_option == 0 ? group.begin() : group.end());
  return Value::make_integer(static_cast<int64_t>(count_characters(prefix)) + 1);
}

void append_replacement(std::string& output, std::string_view replacement, const MatchGroups& groups) {
  for (TextCursor cursor(replacement); output.size() <= kMaximumValueBytes;) {
    output += cursor.read_while([](char character) { return character != '\\'; });
    if (!cursor.consume_character('\\')) return;
    const char escaped = cursor.peek_character();
    if (escaped == '&' || (escaped >= '1' && escaped <= '9')) {
      const size_t group_number = escaped == '&' ? 0 : escaped - '0';
      if (group_number < groups.size()) output += groups[group_number];
      cursor.skip_characters(1);
    } else {
      cursor.consume_character('\\');
      output += '\\';
    }
  }
}

Result<Value> replace_matches(const FunctionCall& call) {
  SIDEDB_ASSIGN(const int64_t start, get_option(call, 3, "start", 1));
  SIDEDB_ASSIGN(int64_t match_number, get_option(call, 4, "n", 0));  // 0 is every match
  std::string flags(get_flags(call, 3));
  if (std::erase(flags, 'g') == 0 && call.arguments.size() < 5) match_number = 1;
  const std::string_view text = call.get_string(0);
  const std::string_view replacement = call.get_string(2);
  std::string result;
  const char* copied_end = text.begin();
  int64_t match_count = 0;
  SIDEDB_TRY(visit_matches(call, {flags, absl::StrContains(replacement, '\\'), start}, [&](const MatchGroups& groups) {
    if (++match_count < match_number) return true;
    result.append(std::exchange(copied_end, groups[0].end()), groups[0].begin());
    append_replacement(result, replacement, groups);
    return match_number == 0 && result.size() <= kMaximumValueBytes;
  }));
  result.append(copied_end, text.end());
  return make_checked_string(std::move(result));
}

// An empty match does not split at the start, at the end, or right after another match.
Result<Value> split_at_matches(const FunctionCall& call) {
  const std::string_view text = call.get_string(0);
  ArrayBuilder builder;
  const char* field_begin = text.begin();
  SIDEDB_TRY(visit_matches(call, {get_flags(call)}, [&](const MatchGroups& groups) {
    if (groups[0].begin() != text.end() && groups[0].end() != field_begin)
      builder.append_cell(Cell::make_bytes({std::exchange(field_begin, groups[0].end()), groups[0].begin()}));
    return true;
  }));
  builder.append_cell(Cell::make_bytes({field_begin, text.end()}));
  return builder.build_array();
}

Result<RowGenerator> start_fields(const FunctionCall& call) {
  SIDEDB_ASSIGN(const Value fields, split_at_matches(call));
  return make_element_generator(kText, fields.get_string());
}

Result<RowGenerator> start_matches(const FunctionCall& call) {
  std::string flags(get_flags(call));
  const bool is_global = std::erase(flags, 'g') != 0;
  ArrayBuilder builder;
  Result<Value> match = Value();
  SIDEDB_TRY(visit_matches(call, {flags, true}, [&](const MatchGroups& groups) {
    match = make_group_array(groups);
    if (match) builder.append_value(kTextArray, *match);
    return is_global && match && !builder.is_full();
  }));
  SIDEDB_TRY(match);
  SIDEDB_ASSIGN(const Value matches, builder.build_array());
  return make_element_generator(kTextArray, matches.get_string());
}

}  // namespace

void register_regular_expression_functions(FunctionRegistry& registry) {
  constexpr uint8_t kFlags = Function::kUsesCharacterRules;
  for (const TypeId type : {kText, kChar}) {
    registry.add_function({"~", {type, kText}, kBoolean, test_match<false, false>, kFlags});
    registry.add_function({"!~", {type, kText}, kBoolean, test_match<false, true>, kFlags});
    registry.add_function({"~*", {type, kText}, kBoolean, test_match<true, false>, kFlags});
    registry.add_function({"!~*", {type, kText}, kBoolean, test_match<true, true>, kFlags});
  }
  registry.add_with_optional_parameters({"similar_to_escape", {kText, kText}, kText, convert_similar_argument}, 1);
  registry.add_function({"substring", {kText, kText}, kText, extract_first_group, kFlags});
  registry.add_function({"substring", {kText, kText, kText}, kText, extract_similar_part, kFlags});
  registry.add_function({"regexp_replace", {kText, kText, kText, kText}, kText, replace_matches, kFlags});
  registry.add_with_optional_parameters(
      {"regexp_replace", {kText, kText, kText, kInteger, kInteger, kText}, kText, replace_matches, kFlags}, 3);
  for (const size_t parameter_count : {2, 3}) {
    const std::vector parameter_types(parameter_count, kText);
    add_set_returning_function(registry, {"regexp_matches", parameter_types, kTextArray, nullptr, kFlags},
                               {start_matches});
    add_set_returning_function(registry, {"regexp_split_to_table", parameter_types, kText, nullptr, kFlags},
                               {start_fields});
  }
  for (Function function : {
           Function{"regexp_like", {kText, kText, kText}, kBoolean, test_match<false, false>},
           {"regexp_match", {kText, kText, kText}, kTextArray, extract_groups},
           {"regexp_split_to_array", {kText, kText, kText}, kTextArray, split_at_matches},
           {"regexp_count", {kText, kText, kInteger, kText}, kInteger, count_matches},
           {"regexp_substr", {kText, kText, kInteger, kInteger, kText, kInteger}, kText, select_match},
           {"regexp_instr", {kText, kText, kInteger, kInteger, kInteger, kText, kInteger}, kInteger, select_match},
       }) {
    function.flags = kFlags;
    registry.add_with_optional_parameters(function, function.parameter_types.size() - 2);
  }
}

}  // namespace sidedb
