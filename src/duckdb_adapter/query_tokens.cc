#include "duckdb_adapter/query_tokens.h"

#include <algorithm>

namespace sidedb {
namespace {

constexpr PgQuery__Token kPeriod = PG_QUERY__TOKEN__ASCII_46;
constexpr PgQuery__Token kOpeningParenthesis = PG_QUERY__TOKEN__ASCII_40;
constexpr PgQuery__Token kClosingParenthesis = PG_QUERY__TOKEN__ASCII_41;
constexpr PgQuery__Token kOpeningBracket = PG_QUERY__TOKEN__ASCII_91;
constexpr PgQuery__Token kClosingBracket = PG_QUERY__TOKEN__ASCII_93;
constexpr PgQuery__Token kComma = PG_QUERY__TOKEN__ASCII_44;
constexpr PgQuery__Token kSemicolon = PG_QUERY__TOKEN__ASCII_59;

// What can follow an output expression.
constexpr PgQuery__Token kTargetTerminators[] = {PG_QUERY__TOKEN__NUL,
                                                 kComma,
                                                 kSemicolon,
                                                 kClosingParenthesis,
                                                 PG_QUERY__TOKEN__FROM,
                                                 PG_QUERY__TOKEN__WHERE,
                                                 PG_QUERY__TOKEN__GROUP_P,
                                                 PG_QUERY__TOKEN__HAVING,
                                                 PG_QUERY__TOKEN__WINDOW,
                                                 PG_QUERY__TOKEN__ORDER,
                                                 PG_QUERY__TOKEN__LIMIT,
                                                 PG_QUERY__TOKEN__OFFSET,
                                                 PG_QUERY__TOKEN__FETCH,
                                                 PG_QUERY__TOKEN__UNION,
                                                 PG_QUERY__TOKEN__INTERSECT,
                                                 PG_QUERY__TOKEN__EXCEPT};
// After these, a keyword continues the expression: t.order, IS DISTINCT FROM, WITHIN GROUP.
constexpr PgQuery__Token kKeywordPrefixes[] = {kPeriod, PG_QUERY__TOKEN__DISTINCT, PG_QUERY__TOKEN__WITHIN};

}  // namespace

QueryTokens::QueryTokens(std::string_view sql, std::span<const Token> tokens) {
  for (const Token& token : tokens) {
    tokens_.push_back(
        {token.kind, static_cast<int32_t>(token.begin), sql.substr(token.begin, token.end - token.begin)});
  }
}

PgQuery__Token QueryTokens::get_kind(size_t index) const {
  return index < tokens_.size() ? tokens_[index].kind : PG_QUERY__TOKEN__NUL;
}

size_t QueryTokens::find_token(int32_t location) const {
  return std::ranges::lower_bound(tokens_, location, {}, &EditableToken::location) - tokens_.begin();
}

size_t QueryTokens::skip_token(size_t index) const {
  size_t depth = 0;
  do {
    const PgQuery__Token kind = get_kind(index++);
    if (kind == kOpeningParenthesis || kind == kOpeningBracket) ++depth;
    if (kind == kClosingParenthesis || kind == kClosingBracket) --depth;
  } while (depth != 0 && index < tokens_.size());
  return index;
}

size_t QueryTokens::find_target_end(size_t begin) const {
  size_t end = skip_token(begin);
  while (end < tokens_.size() && (std::ranges::count(kTargetTerminators, get_kind(end)) == 0 ||
                                  std::ranges::count(kKeywordPrefixes, get_kind(end - 1)) != 0)) {
    end = skip_token(end);
  }
  return end;
}

size_t QueryTokens::find_type_name_end(size_t begin) const {
  size_t end = begin + (get_kind(begin) == PG_QUERY__TOKEN__NATIONAL ? 2 : 1);
  while (get_kind(end) == kPeriod) end += 2;
  if (get_kind(end) == PG_QUERY__TOKEN__VARYING || get_kind(end) == PG_QUERY__TOKEN__PRECISION) ++end;
  if (get_kind(end) == kOpeningParenthesis) end = skip_token(end);
  const bool has_zone_clause = get_kind(end + 1) == PG_QUERY__TOKEN__TIME &&
                               get_kind(end + 2) == PG_QUERY__TOKEN__ZONE && get_kind(end) != PG_QUERY__TOKEN__AT;
  return has_zone_clause ? end + 3 : end;
}

void QueryTokens::replace_tokens(size_t begin, size_t end, std::string text) {
  for (size_t i = begin + 1; i < end; ++i) tokens_[i].replacement = "";
  tokens_[begin].replacement = std::move(text);
}

std::string QueryTokens::build_text() const {
  std::string text;
  for (const EditableToken& token : tokens_) {
    text.append(token.replacement ? *token.replacement : token.text).append(token.suffix).push_back(' ');
  }
  return text;
}

}  // namespace sidedb
