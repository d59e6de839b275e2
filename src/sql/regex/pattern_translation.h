// Parses PostgreSQL's regular expressions and writes them in RE2's syntax.
#pragma once

#include <string>
#include <vector>

#include "common/result.h"
#include "types/characters.h"

namespace sidedb {

// Which of several possible matches a part of a pattern takes.
enum class MatchPreference : uint8_t { kNone, kLongest, kShortest };

// A pattern is divided only as far as is needed to find its capturing groups.
struct PatternNode {
  enum class Kind : uint8_t { kLeaf, kCapture, kSequence, kAlternatives, kOptional, kRepetition };

  Kind kind = Kind::kLeaf;
  std::string text;  // for RE2
  MatchPreference preference = MatchPreference::kNone;
  bool has_mixed_preferences = false;
  bool has_captures = false;
  size_t group_number = 0;  // of a kCapture
  std::vector<PatternNode> children;
};

struct TranslatedPattern {
  PatternNode root;
  size_t group_count = 0;
  // PostgreSQL chooses among matches by their lengths, and RE2 by the order of the alternatives. They are known to
  // agree without alternatives, quantified groups and mixed preferences.
  bool has_same_matches = true;
  bool depends_on_alphabet = false;  // root.text is valid only up to Alphabet::maximum_code_point
  bool needs_tagged_text = false;    // root.text matches a TaggedText, because it has a word boundary
};

// The characters that a pattern will be matched against. A Unicode class such as \w takes RE2 over 1,000 instructions
// for each repetition, so it is cut off at maximum_code_point.
struct Alphabet {
  CharacterRules rules = CharacterRules::kAscii;
  uint32_t maximum_code_point = kMaximumCodePoint;

  bool operator==(const Alphabet&) const = default;
};

// The smallest of a few alphabets that has the characters of text.
Alphabet choose_alphabet(std::string_view text, CharacterRules rules);

// flags are PostgreSQL's option letters. kFeatureNotSupported for what RE2 lacks, such as back references.
Result<TranslatedPattern> translate_pattern(std::string_view pattern, std::string_view flags, Alphabet alphabet);

// The regular expression that is equivalent to a pattern of SIMILAR TO.
Result<std::string> convert_similar_pattern(std::string_view pattern, std::string_view escape);

}  // namespace sidedb
