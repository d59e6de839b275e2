#include "sql/parser/literal_extraction.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>

#include "sql/parser/tokens.h"

namespace sidedb {
namespace {

constexpr PgQuery__Token kOpeningParenthesis = PG_QUERY__TOKEN__ASCII_40;
constexpr PgQuery__Token kMinus = PG_QUERY__TOKEN__ASCII_45;
constexpr std::array kStatementKeywords = {PG_QUERY__TOKEN__SELECT, PG_QUERY__TOKEN__INSERT, PG_QUERY__TOKEN__UPDATE,
                                           PG_QUERY__TOKEN__DELETE_P};
// With GROUP BY and DISTINCT, the binder compares expressions, and two parameters are never equal.
constexpr std::array kExcludedTokens = {PG_QUERY__TOKEN__PARAM, PG_QUERY__TOKEN__GROUP_P, PG_QUERY__TOKEN__DISTINCT};
// An expression follows these: ( , + < = > <= >= <> BETWEEN AND.
constexpr std::array kOperandPrefixes = {kOpeningParenthesis,          PG_QUERY__TOKEN__ASCII_44,
                                         PG_QUERY__TOKEN__ASCII_43,    PG_QUERY__TOKEN__ASCII_60,
                                         PG_QUERY__TOKEN__ASCII_61,    PG_QUERY__TOKEN__ASCII_62,
                                         PG_QUERY__TOKEN__LESS_EQUALS, PG_QUERY__TOKEN__GREATER_EQUALS,
                                         PG_QUERY__TOKEN__NOT_EQUALS,  PG_QUERY__TOKEN__BETWEEN,
                                         PG_QUERY__TOKEN__AND};

bool is_number(const Token& token) {
  return token.kind == PG_QUERY__TOKEN__ICONST || token.kind == PG_QUERY__TOKEN__FCONST;
}

// The literal that starts at tokens[index], which is not among the first two. Advances index to its last token.
std::optional<Literal> read_literal(std::string_view query, std::span<const Token> tokens, size_t& index) {
  if (std::ranges::count(kOperandPrefixes, tokens[index - 1].kind) == 0) return std::nullopt;
  // The parser folds a sign into a number, also through parentheses; and nextval resolves a constant name early.
  const PgQuery__Token outer_kind = tokens[index - 2].kind;
  if (tokens[index - 1].kind == kOpeningParenthesis &&
      (outer_kind == kMinus || outer_kind == kOpeningParenthesis || outer_kind == PG_QUERY__TOKEN__IDENT)) {
    return std::nullopt;
  }
  const bool is_negative = tokens[index].kind == kMinus && index + 1 < tokens.size() && is_number(tokens[index + 1]);
  const size_t last_index = index + (is_negative ? 1 : 0);
  if (last_index + 1 < tokens.size() && tokens[last_index + 1].kind == PG_QUERY__TOKEN__TYPECAST) return std::nullopt;
  const Token& token = tokens[last_index];
  const std::string_view text = query.substr(token.begin, token.end - token.begin);
  if (is_number(token)) {
    index = last_index;
    std::string number = (is_negative ? "-" : "") + std::string(text);
    return Literal{get_number_literal_type(number), std::move(number)};
  }
  const bool is_plain_string =
      token.kind == PG_QUERY__TOKEN__SCONST && text.starts_with('\'') && text.find('\'', 1) == text.size() - 1;
  if (!is_plain_string) return std::nullopt;
  return Literal{TypeId::kUnknown, std::string(text.substr(1, text.size() - 2))};
}

}  // namespace

TypeId get_number_literal_type(std::string_view text) {
  int64_t integer = 0;
  if (!absl::SimpleAtoi(text, &integer)) return TypeId::kNumeric;
  return std::in_range<int32_t>(integer) ? TypeId::kInteger : TypeId::kBigint;
}

std::optional<ParameterizedQuery> extract_literals(std::string_view query) {
  if (query.size() > kMaximumParameterizedQueryBytes) return std::nullopt;
  const Result<std::vector<Token>> tokens = scan_tokens(std::string(query));
  if (!tokens || tokens->empty() || std::ranges::count(kStatementKeywords, tokens->front().kind) == 0 ||
      std::ranges::find_first_of(*tokens, kExcludedTokens, {}, &Token::kind) != tokens->end()) {
    return std::nullopt;
  }
  ParameterizedQuery result;
  size_t copied_size = 0;
  // ORDER BY refers to the targets by position or by equal expressions, so both keep their literals.
  const auto find_token = [&](PgQuery__Token kind) -> size_t {
    return std::ranges::find(*tokens, kind, &Token::kind) - tokens->begin();
  };
  const size_t end_index = find_token(PG_QUERY__TOKEN__ORDER);
  const size_t begin_index = end_index == tokens->size() ? 0 : find_token(PG_QUERY__TOKEN__WHERE);
  for (size_t i = std::max<size_t>(begin_index, 2); i < end_index; ++i) {
    const size_t begin = (*tokens)[i].begin;
    std::optional<Literal> literal = read_literal(query, *tokens, i);
    if (!literal) continue;
    literal->begin = begin;
    literal->end = (*tokens)[i].end;
    result.literals.push_back(*std::move(literal));
    fmt::format_to(std::back_inserter(result.text), "{} ${} ", query.substr(copied_size, begin - copied_size),
                   result.literals.size());
    copied_size = (*tokens)[i].end;
  }
  if (result.literals.empty()) return std::nullopt;
  result.text += query.substr(copied_size);
  return result;
}

}  // namespace sidedb
