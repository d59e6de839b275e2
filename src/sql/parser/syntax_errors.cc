#include "sql/parser/syntax_errors.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include "sql/parser/parse_nodes.h"
#include "sql/parser/tokens.h"
#include "types/text_cursor.h"
#include "types/utf8.h"

namespace sidedb {
namespace {

struct NewerSyntax {
  std::string_view tokens;  // in lower case, separated by spaces
  std::string_view feature;
};

// The parser fails at the last token of one of these.
constexpr NewerSyntax kRejectedSequences[] = {
    {"is json", "IS JSON"},
    {"is not json", "IS JSON"},
    {"at local", "AT LOCAL"},
    {"set expression", "SET EXPRESSION"},
    {"set statistics default", "SET STATISTICS DEFAULT"},
    {"set storage default", "SET STORAGE DEFAULT"},
    {"set access method default", "SET ACCESS METHOD DEFAULT"},
    {"with inherit", "GRANT WITH INHERIT"},
    {"with set", "GRANT WITH SET"},
    {"with admin true", "GRANT WITH ADMIN TRUE"},
    {"with admin false", "GRANT WITH ADMIN FALSE"},
    {"with admin option ?", "GRANT with several options"},
    {"revoke inherit option", "REVOKE INHERIT OPTION"},
    {"revoke set option", "REVOKE SET OPTION"},
};

// The parser fails somewhere after one of these, in the same statement.
constexpr NewerSyntax kEnclosingSequences[] = {
    {"json (", "JSON()"},
    {"json_array (", "JSON_ARRAY"},
    {"json_arrayagg (", "JSON_ARRAYAGG"},
    {"json_exists (", "JSON_EXISTS"},
    {"json_object (", "JSON_OBJECT"},
    {"json_objectagg (", "JSON_OBJECTAGG"},
    {"json_query (", "JSON_QUERY"},
    {"json_serialize (", "JSON_SERIALIZE"},
    {"json_table (", "JSON_TABLE"},
    {"json_value (", "JSON_VALUE"},
    {"xmlserialize (", "XMLSERIALIZE"},
    {"merge into", "MERGE"},
    {"create statistics", "CREATE STATISTICS"},
    {"storage plain", "STORAGE in a column definition"},
    {"storage main", "STORAGE in a column definition"},
    {"storage external", "STORAGE in a column definition"},
    {"storage extended", "STORAGE in a column definition"},
    {"storage default", "STORAGE in a column definition"},
};

size_t get_error_offset(const std::string& query, const PgQueryError& error) {
  return get_character_prefix(query, std::max(error.cursorpos, 1) - 1).size();
}

// 0x1F, 0o17, 0b1 or 1_000.
bool starts_with_newer_number(std::string_view text) {
  TextCursor cursor(text);
  if (const uint32_t base = cursor.read_base_prefix(); base != 10)
    return get_digit_value(cursor.peek_character()) < base;
  const std::string_view digits = cursor.read_while(
      [](char character) { return is_decimal_digit(character) || absl::StrContains(".eE+-", character); });
  return !digits.empty() && is_decimal_digit(digits.back()) && cursor.consume_character('_') && cursor.is_at_digit();
}

}  // namespace

Error convert_lexer_error(const std::string& query, const PgQueryError& error) {
  if (starts_with_newer_number(std::string_view(query).substr(get_error_offset(query, error))))
    return make_unsupported_error("a numeric literal with a base prefix or underscores");
  return {ErrorCode::kSyntaxError, error.message};
}

Error convert_parser_error(const std::string& query, const PgQueryError& error) {
  // libpg_query reports no SQLSTATE.
  if (absl::StartsWith(error.message, "frame ")) return {ErrorCode::kWindowingError, error.message};
  const Result<std::vector<Token>> tokens = scan_tokens(query);
  if (!tokens) return convert_lexer_error(query, error);
  const size_t error_index =
      std::ranges::lower_bound(*tokens, get_error_offset(query, error), {}, &Token::begin) - tokens->begin();
  // The tokens of the statement up to the one after the error, each followed by a space.
  std::string text = " ";
  size_t error_end = 0;
  for (size_t i = 0; i < std::min(error_index + 2, tokens->size()); ++i) {
    const Token& token = (*tokens)[i];
    if (token.kind == PG_QUERY__TOKEN__ASCII_59 && i < error_index) text = " ";
    const std::string_view word = std::string_view(query).substr(token.begin, token.end - token.begin);
    text += (absl::ascii_isalpha(word[0]) && !word.ends_with('\'')) || word == "(" ? absl::AsciiStrToLower(word) : "?";
    text += ' ';
    if (i == error_index) error_end = text.size();
  }
  for (const NewerSyntax& syntax : kRejectedSequences) {
    if (std::string_view(text).substr(0, error_end).ends_with(fmt::format(" {} ", syntax.tokens)))
      return make_unsupported_error(syntax.feature);
  }
  for (const NewerSyntax& syntax : kEnclosingSequences) {
    if (absl::StrContains(text, fmt::format(" {} ", syntax.tokens))) return make_unsupported_error(syntax.feature);
  }
  return {ErrorCode::kSyntaxError, error.message};
}

}  // namespace sidedb
