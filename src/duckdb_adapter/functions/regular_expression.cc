#include "duckdb_adapter/functions/regular_expression.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <optional>

#include "sql/parser/parse_nodes.h"
#include "types/utf8.h"

namespace sidedb {
namespace {

constexpr uint32_t kMaximumRepetitionCount = 255;
constexpr char kCaseBit = 'a' ^ 'A';
using Replacement = std::pair<std::string_view, std::string_view>;
// They are valid inside RE2's brackets.
constexpr Replacement kClassEscapes[] = {{"\\d", "\\d"},        {"\\D", "\\D"}, {"\\s", "[:space:]"},
                                         {"\\S", "[:^space:]"}, {"\\w", "\\w"}, {"\\W", "\\W"}};
constexpr Replacement kCharacterEscapes[] = {{"\\n", "\n"}, {"\\r", "\r"}, {"\\t", "\t"}, {"\\f", "\f"}, {"\\v", "\v"}};
constexpr Replacement kAssertions[] = {{"^", "^"}, {"$", "$"}, {"\\A", "\\A"}, {"\\Z", "\\z"}, {"\\y", "\\b"}};
constexpr std::string_view kClassNames[] = {"[:alnum:]", "[:alpha:]", "[:blank:]", "[:digit:]", "[:lower:]",
                                            "[:punct:]", "[:space:]", "[:upper:]", "[:xdigit:]"};

std::string escape_character(std::string_view character) {
  return fmt::format("{}{}", absl::ascii_ispunct(character[0]) ? "\\" : "", character);
}

// Each method consumes a prefix of the pattern, and returns false or nullopt for unsupported syntax.
class PatternTranslator {
 public:
  PatternTranslator(std::string_view pattern, bool ignores_case) : pattern_(pattern), ignores_case_(ignores_case) {}

  std::optional<TranslatedPattern> translate_all() {
    if (!translate_alternatives(0) || !pattern_.empty()) return std::nullopt;
    return std::move(result_);
  }

 private:
  bool consume_prefix(std::string_view prefix) { return absl::ConsumePrefix(&pattern_, prefix); }

  std::optional<std::string_view> consume_replacement(std::span<const Replacement> replacements) {
    for (const auto& [source, target] : replacements) {
      if (consume_prefix(source)) return target;
    }
    return std::nullopt;
  }

  std::optional<std::string_view> consume_character() {
    if (const auto character = consume_replacement(kCharacterEscapes)) return character;
    const bool is_escaped = consume_prefix("\\");
    const std::string_view character = get_character_prefix(pattern_, 1);
    if (character.empty() || (is_escaped && absl::ascii_isalnum(character[0]))) return std::nullopt;
    pattern_.remove_prefix(character.size());
    return character;
  }

  bool translate_alternatives(size_t depth) {
    while (!pattern_.empty() && !pattern_.starts_with(')')) {
      if (const auto assertion = consume_replacement(kAssertions)) {
        result_.text += *assertion;
      } else if (consume_prefix("|")) {
        result_.text += '|';
        result_.has_same_extent = false;
      } else if (const bool is_group = consume_prefix("(");
                 !(is_group ? translate_group(depth) : translate_atom()) || !translate_quantifier(is_group)) {
        return false;
      }
    }
    return true;
  }

  bool translate_group(size_t depth) {
    const bool is_capturing = !consume_prefix("?:");
    result_.group_count += is_capturing ? 1 : 0;
    result_.text += is_capturing ? "(" : "(?:";
    if (depth == kMaximumNestingDepth || !translate_alternatives(depth + 1)) return false;
    result_.text += ')';
    return consume_prefix(")");
  }

  bool translate_atom() {
    if (std::string_view("*+?{").find(pattern_.front()) != std::string_view::npos) return false;
    if (consume_prefix(".")) {
      result_.text += '.';
      return true;
    }
    result_.text += '[';
    const bool is_list = consume_prefix("[");
    if (is_list && consume_prefix("^")) result_.text += '^';
    do {
      if (!translate_class_member(is_list)) return false;
    } while (is_list && !consume_prefix("]"));
    result_.text += ']';
    return true;
  }

  bool translate_class_member(bool is_list) {
    const auto starts_range = [&] { return is_list && pattern_.starts_with('-') && !pattern_.starts_with("-]"); };
    std::optional<std::string_view> members = consume_replacement(kClassEscapes);
    for (const std::string_view name : kClassNames) {
      if (members || !is_list || !consume_prefix(name)) continue;
      members = ignores_case_ && (name == "[:lower:]" || name == "[:upper:]") ? "[:alpha:]" : name;
    }
    if (members) {
      result_.text += *members;
      return !starts_range();
    }
    if (pattern_.starts_with("[:") || pattern_.starts_with("[.") || pattern_.starts_with("[=")) return false;
    const std::optional<std::string_view> first = consume_character();
    const std::optional<std::string_view> last = starts_range() && consume_prefix("-") ? consume_character() : first;
    if (!first || !last || *last < *first || starts_range()) return false;
    result_.text += escape_character(*first);
    if (*last != *first) result_.text += "-" + escape_character(*last);
    for (char letter = 'A'; ignores_case_ && letter <= 'z'; ++letter) {
      const std::string_view text(&letter, 1);
      if (absl::ascii_isalpha(letter) && *first <= text && text <= *last)
        result_.text += static_cast<char>(letter ^ kCaseBit);
    }
    return true;
  }

  bool translate_quantifier(bool is_group) {
    const std::string_view start = pattern_;
    uint32_t minimum = 1;
    if (consume_prefix("*") || consume_prefix("?")) {
      minimum = 0;
    } else if (!consume_prefix("+") && consume_prefix("{")) {
      const std::string_view text = pattern_.substr(0, pattern_.find_first_not_of("0123456789,"));
      const std::pair<std::string_view, std::string_view> bounds = absl::StrSplit(text, absl::MaxSplits(',', 1));
      uint32_t maximum = 0;
      pattern_.remove_prefix(text.size());
      if (!consume_prefix("}") || !parse_bound(bounds.first, minimum) ||
          !parse_bound(bounds.second.empty() ? bounds.first : bounds.second, maximum) || maximum < minimum) {
        return false;
      }
    }
    const bool has_quantifier = pattern_.size() != start.size();
    if (has_quantifier && (consume_prefix("?") || is_group)) result_.has_same_extent = false;
    if (!is_group) result_.required_atom_count += minimum;
    result_.text += start.substr(0, start.size() - pattern_.size());
    return true;
  }

  // RE2 reads a bound with a leading zero as literal text.
  static bool parse_bound(std::string_view text, uint32_t& bound) {
    return absl::SimpleAtoi(text, &bound) && bound <= kMaximumRepetitionCount && text == std::to_string(bound);
  }

  std::string_view pattern_;
  bool ignores_case_;
  TranslatedPattern result_{"(?s)"};
};

}  // namespace

Result<TranslatedPattern> translate_pattern(std::string_view pattern, bool ignores_case) {
  std::optional<TranslatedPattern> result = PatternTranslator(pattern, ignores_case).translate_all();
  if (!result) return make_unsupported_error(fmt::format("the syntax of regular expression \"{}\"", pattern));
  return *std::move(result);
}

Result<std::string> translate_replacement(std::string_view replacement, size_t group_count) {
  std::string result(replacement);
  for (size_t i = result.find('\\'); i != std::string::npos; i = result.find('\\', i + 2)) {
    char& escaped = result[i + 1];
    const bool is_group = escaped >= '1' && escaped <= '9' && std::cmp_less_equal(escaped - '0', group_count);
    if (!is_group && escaped != '&' && escaped != '\\')
      return make_unsupported_error(fmt::format("the escape in replacement \"{}\"", replacement));
    if (escaped == '&') escaped = '0';
  }
  return result;
}

}  // namespace sidedb
