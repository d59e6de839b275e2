// The tokens of a query, without comments, and edits of them. Token ranges are half-open.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sql/parser/tokens.h"

namespace sidedb {

class QueryTokens {
 public:
  // tokens are those of sql, which must outlive this object.
  QueryTokens(std::string_view sql, std::span<const Token> tokens);

  size_t get_count() const { return tokens_.size(); }
  // PG_QUERY__TOKEN__NUL after the last token.
  PgQuery__Token get_kind(size_t index) const;
  std::string_view get_text(size_t index) const { return tokens_[index].text; }

  // The token that starts at a parse node's location.
  size_t find_token(int32_t location) const;
  // The end of the output expression, or of the type name, that starts at token begin.
  size_t find_target_end(size_t begin) const;
  size_t find_type_name_end(size_t begin) const;

  void replace_tokens(size_t begin, size_t end, std::string text);
  // suffix stays if the token is replaced.
  void append_to_token(size_t index, std::string_view suffix) { tokens_[index].suffix += suffix; }
  std::string build_text() const;

 private:
  struct EditableToken {
    PgQuery__Token kind;
    int32_t location;
    std::string_view text;
    std::optional<std::string> replacement;
    std::string suffix;
  };

  // The token after the one at index or, if that opens a bracket, after the closing bracket.
  size_t skip_token(size_t index) const;

  std::vector<EditableToken> tokens_;
};

}  // namespace sidedb
