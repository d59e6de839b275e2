#include "sql/session/statement_size.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "sql/parser/parse_tree.h"

namespace sidedb {
namespace {

// Commas and parentheses add no node to the tree.
constexpr uint64_t kParsingBytesPerNode = 400;
constexpr uint64_t kParsingBytesPerCharacter = 4;
constexpr uint64_t kTreeBytesPerNode = 200;
constexpr uint64_t kTreeBytesPerCharacter = 2;

bool is_word_character(char character) {
  return absl::ascii_isalnum(character) || !absl::ascii_isascii(character) || character == '_';
}

// The size of text up to and including the first terminator at or after offset.
size_t measure_until(std::string_view text, size_t offset, std::string_view terminator) {
  return std::min(text.find(terminator, offset), text.size() - terminator.size()) + terminator.size();
}

// text starts with E'.
size_t measure_escape_string(std::string_view text) {
  size_t size = 2;
  while (size < text.size() && text[size] != '\'') size += text[size] == '\\' ? 2 : 1;
  return std::min(size + 1, text.size());
}

// The size of the first token of text. Where the grammar would need more context, several tokens count as one.
size_t measure_token(std::string_view text) {
  const auto measure_while = [&](auto predicate) {
    return static_cast<size_t>(std::find_if_not(text.begin() + 1, text.end(), predicate) - text.begin());
  };
  if (text[0] == '\'' || text[0] == '"') return measure_until(text, 1, text.substr(0, 1));
  if (text.starts_with("--")) return measure_until(text, 2, "\n");
  if (text.starts_with("/*")) return measure_until(text, 2, "*/");
  if (text.starts_with("E'") || text.starts_with("e'")) return measure_escape_string(text);
  if (text[0] == '$') {
    const size_t size = measure_while(is_word_character);
    return text.substr(size).starts_with('$') ? measure_until(text, size + 1, text.substr(0, size + 1)) : size;
  }
  if (absl::ascii_isdigit(text[0])) {
    return measure_while([](char character) { return is_word_character(character) || character == '.'; });
  }
  if (is_word_character(text[0])) {
    return measure_while([](char character) { return is_word_character(character) || character == '$'; });
  }
  constexpr std::array<std::string_view, 7> kPairs = {"::", "<=", ">=", "<>", "!=", "||", "->"};
  return std::ranges::count(kPairs, text.substr(0, 2)) > 0 ? 2 : 1;
}

}  // namespace

Result<StatementSize> estimate_statement_size(std::string_view sql) {
  if (sql.size() > kMaximumQueryBytes) return StatementSize{};  // the parser refuses it at once
  uint64_t token_count = 0;
  uint64_t node_count = 0;
  for (std::string_view text = sql; !(text = absl::StripLeadingAsciiWhitespace(text)).empty(); ++token_count) {
    if (token_count == kMaximumQueryTokens) {
      return make_error(ErrorCode::kStatementTooComplex, "query exceeds the limit of {} tokens", kMaximumQueryTokens);
    }
    if (text[0] != ',' && text[0] != '(' && text[0] != ')') ++node_count;
    text.remove_prefix(measure_token(text));
  }
  return StatementSize{node_count * kParsingBytesPerNode + sql.size() * kParsingBytesPerCharacter,
                       node_count * kTreeBytesPerNode + sql.size() * kTreeBytesPerCharacter};
}

}  // namespace sidedb
