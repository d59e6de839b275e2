#include "sql/parser/parse_tree.h"

#include <absl/cleanup/cleanup.h>
#include <pg_query.h>

#include <algorithm>
#include "sql/parser/nesting_limit.h"
#include "sql/parser/syntax_errors.h"
#include "sql/parser/tokens.h"
#include "types/utf8.h"

namespace sidedb {
namespace {

// Since version 16, PostgreSQL needs no alias for a subquery in FROM. This gives one to the subquery whose opening
// parenthesis is the character at position, counted from 1.
Status insert_subquery_alias(std::string& query, size_t position) {
  constexpr std::string_view kAliasPrefix = "unnamed_subquery_";
  // The query is parsed again for each alias.
  constexpr size_t kMaximumAliasCount = 100;
  const size_t offset = get_character_prefix(query, position - 1).size();
  SIDEDB_ASSIGN(const std::vector<Token> tokens, scan_tokens(query));
  const size_t alias_count = std::ranges::count_if(tokens, [&](const Token& token) {
    return std::string_view(query).substr(token.begin).starts_with(kAliasPrefix);
  });
  int depth = 0;
  const auto closing = std::ranges::find_if(tokens, [&](const Token& token) {
    if (token.begin >= offset && token.kind == PG_QUERY__TOKEN__ASCII_40) ++depth;
    return token.begin >= offset && token.kind == PG_QUERY__TOKEN__ASCII_41 && --depth == 0;
  });
  if (closing == tokens.end() || alias_count >= kMaximumAliasCount || alias_count * tokens.size() > kMaximumQueryTokens)
    return make_error(ErrorCode::kFeatureNotSupported,
                      "more than {} subqueries in FROM without an alias are not supported", alias_count);
  query.insert(closing->end, fmt::format(" {}{} ", kAliasPrefix, alias_count + 1));
  return Ok{};
}

}  // namespace

Result<std::shared_ptr<const ParseTree>> ParseTree::parse(std::string_view query) {
  if (query.size() > kMaximumQueryBytes) {
    return make_error(ErrorCode::kProgramLimitExceeded, "query of {} bytes exceeds the limit of {} bytes", query.size(),
                      kMaximumQueryBytes);
  }
  std::string text(query);
  SIDEDB_TRY(check_nesting_limit(text));
  const PgQueryProtobufParseResult result = pg_query_parse_protobuf(text.c_str());
  const absl::Cleanup free_result = [&] { pg_query_free_protobuf_parse_result(result); };
  if (result.error != nullptr && std::string_view(result.error->message).ends_with("in FROM must have an alias")) {
    SIDEDB_TRY(insert_subquery_alias(text, result.error->cursorpos));
    return parse(text);
  }
  if (result.error != nullptr) return convert_parser_error(text, *result.error);
  PgQuery__ParseResult* root = pg_query__parse_result__unpack(nullptr, result.parse_tree.len,
                                                              reinterpret_cast<const uint8_t*>(result.parse_tree.data));
  SIDEDB_CHECK(root != nullptr);
  return std::make_shared<const ParseTree>(std::move(text), root);
}

ParseTree::~ParseTree() { pg_query__parse_result__free_unpacked(root_, nullptr); }

std::string_view ParseTree::get_statement_text(size_t index) const {
  const PgQuery__RawStmt& statement = *root_->stmts[index];
  return std::string_view(query_).substr(statement.stmt_location,
                                         statement.stmt_len == 0 ? std::string_view::npos : statement.stmt_len);
}

Result<std::string> deparse_expression(const ParseNode& expression) {
  // libpg_query deparses only statements, so the expression replaces the target of a SELECT.
  constexpr std::string_view kPrefix = "SELECT ";
  SIDEDB_ASSIGN(const auto tree, ParseTree::parse("SELECT 1"));
  ParseNode statement = tree->get_statement(0);
  ParseNode*& target = statement.select_stmt->target_list[0]->res_target->val;
  ParseNode* const placeholder = std::exchange(target, const_cast<ParseNode*>(&expression));

  PgQuery__RawStmt raw_statement;
  pg_query__raw_stmt__init(&raw_statement);
  raw_statement.stmt = &statement;
  PgQuery__RawStmt* statements = &raw_statement;
  PgQuery__ParseResult root;
  pg_query__parse_result__init(&root);
  root.version = PG_VERSION_NUM;
  root.n_stmts = 1;
  root.stmts = &statements;
  std::string packed(pg_query__parse_result__get_packed_size(&root), '\0');
  pg_query__parse_result__pack(&root, reinterpret_cast<uint8_t*>(packed.data()));
  target = placeholder;

  const PgQueryDeparseResult result = pg_query_deparse_protobuf({packed.size(), packed.data()});
  const absl::Cleanup free_result = [&] { pg_query_free_deparse_result(result); };
  if (result.error != nullptr) return Error{ErrorCode::kInternalError, result.error->message};
  return std::string(result.query + kPrefix.size());
}

std::string_view get_node_type_name(const ParseNode& node) {
  const ProtobufCFieldDescriptor* field =
      protobuf_c_message_descriptor_get_field(&pg_query__node__descriptor, node.node_case);
  return field == nullptr ? "empty node"
                          : static_cast<const ProtobufCMessageDescriptor*>(field->descriptor)->short_name;
}

}  // namespace sidedb
