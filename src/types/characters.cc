#include "types/characters.h"

#include <absl/strings/ascii.h>

#include <array>
#include <mutex>
#include <utility>

#include "types/utf8.h"

// From PostgreSQL's libpgcommon, whose headers compile only as part of PostgreSQL.
extern "C" {
unsigned unicode_lowercase_simple(unsigned code_point);
unsigned unicode_uppercase_simple(unsigned code_point);
bool pg_u_isalnum(unsigned code_point, bool is_posix);
bool pg_u_isalpha(unsigned code_point);
bool pg_u_isgraph(unsigned code_point);
bool pg_u_islower(unsigned code_point);
bool pg_u_isprint(unsigned code_point);
bool pg_u_ispunct(unsigned code_point, bool is_posix);
bool pg_u_isspace(unsigned code_point);
bool pg_u_isupper(unsigned code_point);
}

namespace sidedb {
namespace {

constexpr size_t kCharacterClassCount = static_cast<size_t>(CharacterClass::kUpper) + 1;

bool has_only_ascii(std::string_view text) {
  char combined_bits = 0;
  for (const char byte : text) combined_bits |= byte;
  return absl::ascii_isascii(combined_bits);
}

std::string map_code_points(std::string_view text, const auto& map_code_point) {
  std::string result;
  result.reserve(text.size());
  while (!text.empty()) append_code_point(result, map_code_point(get_first_code_point(consume_first_character(text))));
  return result;
}

bool has_case_rules(uint32_t code_point, CharacterRules rules) {
  return rules == CharacterRules::kUnicode || code_point <= kMaximumAsciiCodePoint;
}

}  // namespace

uint32_t map_to_lower_case(uint32_t code_point, CharacterRules rules) {
  return has_case_rules(code_point, rules) ? unicode_lowercase_simple(code_point) : code_point;
}

uint32_t map_to_upper_case(uint32_t code_point, CharacterRules rules) {
  return has_case_rules(code_point, rules) ? unicode_uppercase_simple(code_point) : code_point;
}

std::string convert_to_lower_case(std::string_view text, CharacterRules rules) {
  if (rules == CharacterRules::kAscii || has_only_ascii(text)) return absl::AsciiStrToLower(text);
  return map_code_points(text, unicode_lowercase_simple);
}

std::string convert_to_upper_case(std::string_view text, CharacterRules rules) {
  if (rules == CharacterRules::kAscii || has_only_ascii(text)) return absl::AsciiStrToUpper(text);
  return map_code_points(text, unicode_uppercase_simple);
}

std::string capitalize_words(std::string_view text, CharacterRules rules) {
  bool is_in_word = false;
  return map_code_points(text, [&](uint32_t code_point) {
    const bool is_alphanumeric = has_case_rules(code_point, rules) && pg_u_isalnum(code_point, true);
    const bool starts_word = is_alphanumeric != std::exchange(is_in_word, is_alphanumeric);
    return starts_word ? map_to_upper_case(code_point, rules) : map_to_lower_case(code_point, rules);
  });
}

bool is_class_member(uint32_t code_point, CharacterClass character_class) {
  switch (character_class) {
    case CharacterClass::kAlnum:
      return pg_u_isalnum(code_point, true);
    case CharacterClass::kAlpha:
      return pg_u_isalpha(code_point);
    case CharacterClass::kGraph:
      return pg_u_isgraph(code_point);
    case CharacterClass::kLower:
      return pg_u_islower(code_point);
    case CharacterClass::kPrint:
      return pg_u_isprint(code_point);
    case CharacterClass::kPunct:
      return pg_u_ispunct(code_point, true);
    case CharacterClass::kSpace:
      return pg_u_isspace(code_point);
    case CharacterClass::kUpper:
      return pg_u_isupper(code_point);
  }
  return false;
}

const std::vector<CodePointRange>& list_class_ranges(CharacterClass character_class) {
  static std::array<std::pair<std::once_flag, std::vector<CodePointRange>>, kCharacterClassCount> classes;
  auto& [is_computed, ranges] = classes[static_cast<size_t>(character_class)];
  std::call_once(is_computed, [&] {
    for (uint32_t code_point = 0; code_point <= kMaximumCodePoint; ++code_point) {
      if (!is_class_member(code_point, character_class)) continue;
      if (ranges.empty() || ranges.back().last + 1 != code_point) ranges.push_back({code_point});
      ranges.back().last = code_point;
    }
  });
  return ranges;
}

}  // namespace sidedb
