// Reads the tokens of a PL/pgSQL body, which has the lexical rules of SQL.
#pragma once

#include <initializer_list>

#include "sql/parser/tokens.h"

namespace sidedb {

// A word is a keyword or an unquoted name in lower case, or a symbol.
class PlTokenCursor {
 public:
  using Words = std::initializer_list<std::string_view>;

  PlTokenCursor(const std::string& text, std::vector<Token> tokens) : text_(text), tokens_(std::move(tokens)) {}

  bool is_at_end() const { return position_ >= tokens_.size(); }
  size_t get_position() const { return position_; }
  void set_position(size_t position) { position_ = position; }
  size_t get_line_number();
  // Empty at the end.
  std::string peek_word(size_t offset = 0) const;
  bool is_at_string() const { return !is_at_end() && tokens_[position_].kind == PG_QUERY__TOKEN__SCONST; }
  bool is_at_any(Words words) const { return std::ranges::count(words, peek_word()) > 0; }
  bool consume_word(std::string_view word);
  Status expect_word(std::string_view word);
  // An identifier, or a parameter such as $1.
  Result<std::string> read_name();
  Result<std::vector<std::string>> read_dotted_name();
  // The value of a string literal.
  Result<std::string> read_string();
  // The text before the first of terminators that is outside all parentheses, brackets and CASE expressions. It is not
  // empty, and has no semicolon.
  Result<std::string> read_until(Words terminators);
  Error make_syntax_error() const;

 private:
  std::string_view get_token_text(size_t position) const;

  const std::string& text_;
  const std::vector<Token> tokens_;
  size_t position_ = 0;
  size_t counted_offset_ = 0;
  size_t line_number_ = 1;  // at counted_offset_
};

}  // namespace sidedb
