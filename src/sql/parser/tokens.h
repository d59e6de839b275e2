// PostgreSQL's lexer.
#pragma once

#include <vector>

#include "sql/parser/parse_tree.h"

namespace sidedb {

struct Token {
  PgQuery__Token kind = PG_QUERY__TOKEN__NUL;
  size_t begin = 0;  // byte offsets in the query
  size_t end = 0;
};

// Omits comments. Fails with kSyntaxError, or with kStatementTooComplex above kMaximumQueryTokens.
Result<std::vector<Token>> scan_tokens(const std::string& query);
// The same, and overwrites everything between the tokens with spaces.
Result<std::vector<Token>> scan_tokens_and_erase_comments(std::string& query);

// Unlike in the C locale, a vertical tab is a token.
constexpr std::string_view kSqlWhitespace = " \t\n\r\f";

}  // namespace sidedb
