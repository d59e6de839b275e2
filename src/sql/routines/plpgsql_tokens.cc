#include "sql/routines/plpgsql_tokens.h"

#include <absl/strings/ascii.h>

#include "catalog/name_resolution.h"
#include "sql/parser/expression_text.h"
#include "sql/parser/parse_nodes.h"

namespace sidedb {

std::string_view PlTokenCursor::get_token_text(size_t position) const {
  if (position >= tokens_.size()) return {};
  return std::string_view(text_).substr(tokens_[position].begin, tokens_[position].end - tokens_[position].begin);
}

size_t PlTokenCursor::get_line_number() {
  for (; !is_at_end() && counted_offset_ < tokens_[position_].begin; ++counted_offset_)
    line_number_ += text_[counted_offset_] == '\n' ? 1 : 0;
  return line_number_;
}

std::string PlTokenCursor::peek_word(size_t offset) const {
  constexpr size_t kMaximumWordBytes = 64;
  return absl::AsciiStrToLower(get_token_text(position_ + offset).substr(0, kMaximumWordBytes));
}

bool PlTokenCursor::consume_word(std::string_view word) {
  if (peek_word() != word) return false;
  ++position_;
  return true;
}

Status PlTokenCursor::expect_word(std::string_view word) {
  if (consume_word(word)) return Ok{};
  return make_syntax_error();
}

Result<std::string> PlTokenCursor::read_name() {
  if (!is_at_end() && tokens_[position_].kind == PG_QUERY__TOKEN__PARAM)
    return std::string(get_token_text(position_++));
  const std::string word = peek_word();
  if (word.empty() || is_at_string() ||
      (!absl::ascii_isalpha(word[0]) && word[0] != '_' && word[0] != '"' && absl::ascii_isascii(word[0])))
    return make_syntax_error();
  SIDEDB_ASSIGN(QualifiedName name, parse_qualified_name(get_token_text(position_++)));
  return std::move(name.name);
}

Result<std::vector<std::string>> PlTokenCursor::read_dotted_name() {
  std::vector<std::string> parts;
  do {
    SIDEDB_ASSIGN(parts.emplace_back(), read_name());
  } while (consume_word("."));
  return parts;
}

Result<std::string> PlTokenCursor::read_string() {
  if (!is_at_string()) return make_syntax_error();
  SIDEDB_ASSIGN(const ParsedExpression literal, parse_expression(get_token_text(position_++)));
  return get_constant_text(literal.get_node());
}

Result<std::string> PlTokenCursor::read_until(Words terminators) {
  const size_t first = position_;
  for (int depth = 0;
       depth > 0 || !is_at_any(terminators) || (position_ > first && get_token_text(position_ - 1) == ".");
       ++position_) {
    const bool is_name = position_ > first && get_token_text(position_ - 1) == ".";
    if (is_at_end() || (depth == 0 && is_at_any({";"}))) return make_syntax_error();
    if (is_name) continue;
    if (is_at_any({"(", "[", "case"})) ++depth;
    if (depth > 0 && is_at_any({")", "]", "end"})) --depth;
  }
  if (position_ == first) return make_syntax_error();
  return text_.substr(tokens_[first].begin, tokens_[position_ - 1].end - tokens_[first].begin);
}

Error PlTokenCursor::make_syntax_error() const {
  if (is_at_end()) return {ErrorCode::kSyntaxError, "syntax error at end of input"};
  return make_error(ErrorCode::kSyntaxError, "syntax error at or near \"{:.100}\"", get_token_text(position_));
}

}  // namespace sidedb
