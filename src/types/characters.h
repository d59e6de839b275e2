// The case and the classes of characters.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace sidedb {

// kAscii is PostgreSQL's C locale. kUnicode is its builtin C.UTF-8, with the tables of PostgreSQL 17 (Unicode 15.1).
// Indexes and generated columns store results of these rules, so other tables need another enumerator.
enum class CharacterRules : uint8_t { kAscii, kUnicode };

enum class CharacterClass : uint8_t { kAlnum, kAlpha, kGraph, kLower, kPrint, kPunct, kSpace, kUpper };

struct CodePointRange {
  uint32_t first = 0;
  uint32_t last = 0;
};

constexpr uint32_t kMaximumAsciiCodePoint = 0x7f;
constexpr uint32_t kMaximumCodePoint = 0x10ffff;

uint32_t map_to_lower_case(uint32_t code_point, CharacterRules rules);
uint32_t map_to_upper_case(uint32_t code_point, CharacterRules rules);

// These take valid UTF-8. Each character maps to one character, whose size may differ.
std::string convert_to_lower_case(std::string_view text, CharacterRules rules);
std::string convert_to_upper_case(std::string_view text, CharacterRules rules);
// As initcap().
std::string capitalize_words(std::string_view text, CharacterRules rules);

// The members of a class under kUnicode, in ascending order.
const std::vector<CodePointRange>& list_class_ranges(CharacterClass character_class);
bool is_class_member(uint32_t code_point, CharacterClass character_class);

}  // namespace sidedb
