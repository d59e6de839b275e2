#include "sql/session/statement_size.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>

#include "sql/parser/tokens.h"

namespace sidedb {
namespace {

// Commas and parentheses add no node to the tree.
constexpr uint64_t kParsingBytesPerNode = 400;
constexpr uint64_t kScanningBytesPerToken = 100;
constexpr uint64_t kParsingBytesPerCharacter = 4;
constexpr uint64_t kTreeBytesPerNode = 200;
constexpr uint64_t kTreeBytesPerCharacter = 2;

bool is_word_character(char character) {
  return absl::ascii_isalnum(character) || !absl::ascii_isascii(character) || character == '_';
}

bool is_operator_character(char character) { return absl::StrContains("~!@#^&|`?+-*/%<>=", character); }

// The size of text up to and including the first terminator at or after offset.
size_t measure_until(std::string_view text, size_t offset, std::string_view terminator) {
  return std::min(text.find(terminator, offset), text.size() - terminator.size()) + terminator.size();
}

// The size of text up to the first character at or after offset that does not satisfy predicate.
size_t measure_while(std::string_view text, size_t offset, auto predicate) {
  return std::find_if_not(text.begin() + offset, text.end(), predicate) - text.begin();
}

// text starts with E'. The string continues after a doubled quote, and after two quotes around a line break.
size_t measure_escape_string(std::string_view text) {
  for (size_t size = 2; size < text.size(); size += text[size] == '\\' ? 2 : 1) {
    if (text[size] != '\'') continue;
    const size_t next = text.find_first_not_of(kSqlWhitespace, size + 1);
    if (next == std::string_view::npos || text[next] != '\'' ||
        (next > size + 1 && text.substr(size, next - size).find_first_of("\n\r") == std::string_view::npos))
      return size + 1;
    size = next;
  }
  return text.size();
}

// text starts with a digit.
size_t measure_number(std::string_view text) {
  const auto has_one_of = [&](size_t offset, std::string_view characters) {
    return offset < text.size() && absl::StrContains(characters, text[offset]);
  };
  size_t size = measure_while(text, 0, absl::ascii_isdigit);
  if (has_one_of(size, ".")) size = measure_while(text, size + 1, absl::ascii_isdigit);
  if (!has_one_of(size, "eE")) return size;
  return measure_while(text, size + (has_one_of(size + 1, "+-") ? 2 : 1), absl::ascii_isdigit);
}

// Splits a text into about the tokens of PostgreSQL's lexer, without allocating. Strings and comments must end exactly
// where they end there, or they would hide tokens from the estimate.
class TokenMeasurer {
 public:
  // The size of the first token of text.
  size_t measure_token(std::string_view text) {
    if (text[0] == '\'' || text[0] == '"') return measure_until(text, 1, text.substr(0, 1));
    if (text.starts_with("--")) return std::min(text.find_first_of("\n\r"), text.size());
    if (text.starts_with("/*")) return measure_block_comment(text);
    if (text.starts_with("E'") || text.starts_with("e'")) return measure_escape_string(text);
    if (text[0] == '$') {
      if (const size_t parameter_size = measure_while(text, 1, absl::ascii_isdigit); parameter_size > 1)
        return parameter_size;
      const size_t size = measure_while(text, 1, is_word_character);
      return text.substr(size).starts_with('$') ? measure_until(text, size + 1, text.substr(0, size + 1)) : 1;
    }
    if (absl::ascii_isdigit(text[0])) return measure_number(text);
    if (is_word_character(text[0]))
      return measure_while(text, 1, [](char character) { return is_word_character(character) || character == '$'; });
    count_rescanned_bytes(text);
    constexpr std::array<std::string_view, 7> kPairs = {"::", "<=", ">=", "<>", "!=", "||", "->"};
    return std::ranges::count(kPairs, text.substr(0, 2)) > 0 ? 2 : 1;
  }

  uint64_t get_rescanned_bytes() const { return rescanned_bytes_; }

 private:
  // At each operator and each "/*", the lexer first reads all the operator characters that follow.
  void count_rescanned_bytes(std::string_view text) {
    if (text.size() <= size_after_operators_)
      size_after_operators_ = text.size() - measure_while(text, 0, is_operator_character);
    rescanned_bytes_ += text.size() - size_after_operators_;
  }

  size_t measure_block_comment(std::string_view text) {
    size_t size = 0;
    size_t depth = 0;
    do {
      const std::string_view pair = text.substr(size, 2);
      if (pair == "/*") {
        count_rescanned_bytes(text.substr(size));
        ++depth;
      }
      if (pair == "*/") --depth;
      size += pair == "/*" || pair == "*/" ? 2 : 1;
    } while (depth > 0 && size < text.size());
    return size;
  }

  size_t size_after_operators_ = SIZE_MAX;  // of the text after the latest sequence of operator characters
  uint64_t rescanned_bytes_ = 0;
};

}  // namespace

Result<StatementSize> estimate_statement_size(std::string_view sql) {
  if (sql.size() > kMaximumQueryBytes) return StatementSize{};  // the parser refuses it at once
  TokenMeasurer measurer;
  uint64_t token_count = 0;
  uint64_t node_count = 0;
  for (size_t offset = 0; (offset = sql.find_first_not_of(kSqlWhitespace, offset)) < sql.size(); ++token_count) {
    if (token_count == kMaximumQueryTokens) {
      return make_error(ErrorCode::kStatementTooComplex, "query exceeds the limit of {} tokens", kMaximumQueryTokens);
    }
    if (!absl::StrContains(",()", sql[offset])) ++node_count;
    offset += measurer.measure_token(sql.substr(offset));
  }
  if (measurer.get_rescanned_bytes() > kMaximumQueryBytes) {
    return Error{ErrorCode::kStatementTooComplex,
                 "query has too many consecutive operators or comments without white space between them"};
  }
  const uint64_t token_bytes = std::max(node_count * kParsingBytesPerNode, token_count * kScanningBytesPerToken);
  return StatementSize{token_bytes + sql.size() * kParsingBytesPerCharacter,
                       node_count * kTreeBytesPerNode + sql.size() * kTreeBytesPerCharacter};
}

}  // namespace sidedb
