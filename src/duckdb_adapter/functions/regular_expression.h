// Translates PostgreSQL's regular expressions for RE2, which DuckDB uses. Character classes and letter case are those
// of the C locale.
#pragma once

#include <string>

#include "common/result.h"

namespace sidedb {

struct TranslatedPattern {
  std::string text;
  size_t group_count = 0;  // of capturing groups
  // PostgreSQL prefers the longest match and RE2 the first alternative. They agree on the matched text only without
  // alternatives, quantified groups and non-greedy quantifiers.
  bool has_same_extent = true;
  size_t required_atom_count = 0;  // if has_same_extent, 0 means that the match can be empty
};

// kFeatureNotSupported for syntax that is invalid or that RE2 lacks, such as back references and lookahead.
Result<TranslatedPattern> translate_pattern(std::string_view pattern, bool ignores_case);
// The third argument of regexp_replace.
Result<std::string> translate_replacement(std::string_view replacement, size_t group_count);

}  // namespace sidedb
