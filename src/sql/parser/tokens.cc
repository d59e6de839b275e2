#include "sql/parser/tokens.h"

#include <absl/cleanup/cleanup.h>
#include <pg_query.h>
#include "sql/parser/syntax_errors.h"

namespace sidedb {
namespace {

bool is_comment(const Token& token) {
  return token.kind == PG_QUERY__TOKEN__SQL_COMMENT || token.kind == PG_QUERY__TOKEN__C_COMMENT;
}

Result<std::vector<Token>> scan_tokens_with_comments(const std::string& query) {
  const PgQueryScanResult result = pg_query_scan(query.c_str());
  const absl::Cleanup free_result = [&] { pg_query_free_scan_result(result); };
  if (result.error != nullptr) return convert_lexer_error(query, *result.error);
  PgQuery__ScanResult* scan =
      pg_query__scan_result__unpack(nullptr, result.pbuf.len, reinterpret_cast<const uint8_t*>(result.pbuf.data));
  SIDEDB_CHECK(scan != nullptr);
  const absl::Cleanup free_scan = [&] { pg_query__scan_result__free_unpacked(scan, nullptr); };
  if (scan->n_tokens > kMaximumQueryTokens) {
    return make_error(ErrorCode::kStatementTooComplex, "query of {} tokens exceeds the limit of {} tokens",
                      scan->n_tokens, kMaximumQueryTokens);
  }
  std::vector<Token> tokens;
  tokens.reserve(scan->n_tokens);
  for (size_t i = 0; i < scan->n_tokens; ++i) {
    // libpg_query reports a wrong end for U&'...' and U&"...".
    const size_t next_begin = i + 1 < scan->n_tokens ? scan->tokens[i + 1]->start : query.size();
    tokens.push_back({scan->tokens[i]->token, static_cast<size_t>(scan->tokens[i]->start),
                      query.find_last_not_of(kSqlWhitespace, next_begin - 1) + 1});
  }
  return tokens;
}

}  // namespace

Result<std::vector<Token>> scan_tokens(const std::string& query) {
  SIDEDB_ASSIGN(std::vector<Token> tokens, scan_tokens_with_comments(query));
  std::erase_if(tokens, is_comment);
  return tokens;
}

Result<std::vector<Token>> scan_tokens_and_erase_comments(std::string& query) {
  SIDEDB_ASSIGN(std::vector<Token> tokens, scan_tokens(query));
  size_t previous_end = 0;
  for (const Token& token : tokens) {
    std::fill(query.data() + previous_end, query.data() + token.begin, ' ');
    previous_end = token.end;
  }
  std::fill(query.data() + previous_end, query.data() + query.size(), ' ');
  return tokens;
}

}  // namespace sidedb
