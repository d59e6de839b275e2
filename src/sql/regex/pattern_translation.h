// Parses PostgreSQL's regular expressions and writes them in RE2's syntax. Character classes and letter case are those
// of the C locale.
#pragma once

#include <string>
#include <vector>

#include "common/result.h"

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
};

// flags are PostgreSQL's option letters. kFeatureNotSupported for what RE2 lacks, such as back references.
Result<TranslatedPattern> translate_pattern(std::string_view pattern, std::string_view flags);

// The regular expression that is equivalent to a pattern of SIMILAR TO.
Result<std::string> convert_similar_pattern(std::string_view pattern, std::string_view escape);

}  // namespace sidedb
