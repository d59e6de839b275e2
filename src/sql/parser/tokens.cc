#include "sql/parser/tokens.h"

#include <absl/cleanup/cleanup.h>
#include <pg_query.h>
#include "sql/parser/syntax_errors.h"

namespace sidedb {

Result<std::vector<Token>> scan_tokens(const std::string& query) {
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
  for (const PgQuery__ScanToken* token : std::span(scan->tokens, scan->n_tokens)) {
    if (token->token == PG_QUERY__TOKEN__SQL_COMMENT || token->token == PG_QUERY__TOKEN__C_COMMENT) continue;
    tokens.push_back({token->token, static_cast<size_t>(token->start), static_cast<size_t>(token->end)});
  }
  return tokens;
}

}  // namespace sidedb
