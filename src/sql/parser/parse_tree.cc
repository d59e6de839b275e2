#include "sql/parser/parse_tree.h"

#include <absl/cleanup/cleanup.h>
#include <pg_query.h>

#include <algorithm>
#include <set>

#include "sql/parser/edited_query.h"
#include "sql/parser/expression_text.h"
#include "sql/parser/message_traversal.h"
#include "sql/parser/nesting_limit.h"
#include "sql/parser/syntax_errors.h"
#include "sql/parser/tokens.h"
#include "types/utf8.h"

namespace sidedb {
namespace {

struct ParseResultDeleter {
  void operator()(PgQuery__ParseResult* root) const { pg_query__parse_result__free_unpacked(root, nullptr); }
};
using ParseResultPointer = std::unique_ptr<PgQuery__ParseResult, ParseResultDeleter>;

// Since version 16, PostgreSQL needs no alias for a subquery in FROM. This gives one to the subquery whose opening
// parenthesis is the character at position, counted from 1.
Status insert_subquery_alias(EditedQuery& edited_query, size_t position) {
  constexpr std::string_view kAliasPrefix = "unnamed_subquery_";
  // The query is parsed again for each alias.
  constexpr size_t kMaximumAliasCount = 100;
  const std::string& query = edited_query.get_text();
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
  const std::string alias = fmt::format(" {}{} ", kAliasPrefix, alias_count + 1);
  edited_query.insert_texts(std::array{EditedQuery::Insertion{closing->end, alias}});
  return Ok{};
}

void restore_offsets(const EditedQuery& query, PgQuery__ParseResult& root) {
  const auto restore_offset = [&](int32_t offset) {
    return offset < 0 ? offset : static_cast<int32_t>(query.get_original_offset(offset));
  };
  map_locations(root.base, restore_offset);
  for (PgQuery__RawStmt* statement : std::span(root.stmts, root.n_stmts)) {
    const int32_t end = restore_offset(statement->stmt_location + statement->stmt_len);
    statement->stmt_location = restore_offset(statement->stmt_location);
    if (statement->stmt_len != 0) statement->stmt_len = end - statement->stmt_location;
  }
}

// The offsets in the result are those of the original text.
Result<ParseResultPointer> parse_edited_query(EditedQuery query) {
  while (true) {
    const PgQueryProtobufParseResult result = pg_query_parse_protobuf(query.get_text().c_str());
    const absl::Cleanup free_result = [&] { pg_query_free_protobuf_parse_result(result); };
    if (result.error == nullptr) {
      ParseResultPointer root(pg_query__parse_result__unpack(nullptr, result.parse_tree.len,
                                                             reinterpret_cast<const uint8_t*>(result.parse_tree.data)));
      SIDEDB_CHECK(root != nullptr);
      if (query.has_insertions()) restore_offsets(query, *root);
      return root;
    }
    const std::string_view message = result.error->message;
    if (message != "subquery in FROM must have an alias" && message != "VALUES in FROM must have an alias")
      return convert_parser_error(query.get_text(), *result.error);
    SIDEDB_TRY(insert_subquery_alias(query, result.error->cursorpos));
  }
}

void visit_statement_nodes(const PgQuery__ParseResult& root, absl::FunctionRef<void(const ParseNode&)> visit_node) {
  for (const PgQuery__RawStmt* statement : std::span(root.stmts, root.n_stmts))
    visit_nodes(*statement->stmt, visit_node);
}

// "(a, b) =" after SET or a comma. It starts a multiple-column assignment or a row comparison.
struct AssignmentCandidate {
  size_t list_begin = 0;
  size_t list_end = 0;
  size_t source_begin = 0;
};

// The result is sorted by list_end.
std::vector<AssignmentCandidate> list_assignment_candidates(std::span<const Token> tokens) {
  struct OpenBracket {
    size_t token_index = 0;
    bool has_comma = false;
  };
  std::vector<OpenBracket> brackets;
  std::vector<AssignmentCandidate> candidates;
  for (size_t i = 1; i + 1 < tokens.size(); ++i) {
    const PgQuery__Token kind = tokens[i].kind;
    if (kind == PG_QUERY__TOKEN__ASCII_40 || kind == PG_QUERY__TOKEN__ASCII_91) brackets.push_back({i});
    if (brackets.empty()) continue;
    brackets.back().has_comma |= kind == PG_QUERY__TOKEN__ASCII_44;
    if (kind != PG_QUERY__TOKEN__ASCII_41 && kind != PG_QUERY__TOKEN__ASCII_93) continue;
    const auto [opening_index, has_comma] = brackets.back();
    brackets.pop_back();
    const PgQuery__Token preceding_kind = tokens[opening_index - 1].kind;
    if (has_comma && kind == PG_QUERY__TOKEN__ASCII_41 && tokens[i + 1].kind == PG_QUERY__TOKEN__ASCII_61 &&
        (preceding_kind == PG_QUERY__TOKEN__SET || preceding_kind == PG_QUERY__TOKEN__ASCII_44)) {
      candidates.push_back({tokens[opening_index].begin, tokens[i].end, tokens[i + 1].end});
    }
  }
  return candidates;
}

// Only the grammar can tell the assignments from the comparisons. "x[(a, b)] = source" is valid as either, and has one
// copy of source.
Status remove_row_comparisons(EditedQuery query, std::vector<AssignmentCandidate>& candidates) {
  std::vector<EditedQuery::Insertion> insertions;
  for (const AssignmentCandidate& candidate : candidates)
    insertions.insert(insertions.end(), {{candidate.list_begin, " x["}, {candidate.list_end, "]"}});
  std::ranges::sort(insertions, {}, &EditedQuery::Insertion::offset);
  query.insert_texts(insertions);
  SIDEDB_ASSIGN(const ParseResultPointer root, parse_edited_query(std::move(query)));
  std::set<size_t> assignment_offsets;
  visit_statement_nodes(*root, [&](const ParseNode& node) {
    if (node.node_case == PG_QUERY__NODE__NODE_RES_TARGET && node.res_target->n_indirection != 0)
      assignment_offsets.insert(node.res_target->location);
  });
  std::erase_if(candidates, [&](const auto& candidate) { return !assignment_offsets.contains(candidate.list_begin); });
  return Ok{};
}

// Turns the items "(a, b) = DEFAULT, x = source" of a SET clause into "(a, b) = source".
void attach_assignment_sources(ParseNode** items, size_t& item_count) {
  const std::span old_items(items, std::exchange(item_count, 0));
  for (size_t i = 0; i < old_items.size(); ++i) {
    if (old_items[i] == nullptr) continue;
    const ParseNode& value = *old_items[i]->res_target->val;
    items[item_count++] = old_items[i];
    if (value.node_case != PG_QUERY__NODE__NODE_MULTI_ASSIGN_REF) continue;
    PgQuery__MultiAssignRef& assignment = *value.multi_assign_ref;
    if (assignment.colno != 1 || assignment.ncolumns == 1) continue;
    ParseNode* const source_item = std::exchange(old_items[i + assignment.ncolumns], nullptr);
    std::swap(assignment.source, source_item->res_target->val);
    pg_query__node__free_unpacked(source_item, nullptr);
  }
}

// libpg_query copies the source of a multiple-column assignment for each column, so nested ones grow exponentially.
// Here each source is parsed as an item of its own.
Result<ParseResultPointer> parse_with_separate_sources(EditedQuery query,
                                                       std::vector<AssignmentCandidate> assignments) {
  if (!assignments.empty()) SIDEDB_TRY(remove_row_comparisons(query, assignments));
  if (assignments.empty()) return parse_edited_query(std::move(query));
  std::vector<EditedQuery::Insertion> insertions;
  insertions.reserve(assignments.size());
  for (const AssignmentCandidate& assignment : assignments)
    insertions.push_back({assignment.source_begin, " DEFAULT, x = "});
  query.insert_texts(insertions);
  SIDEDB_ASSIGN(ParseResultPointer root, parse_edited_query(std::move(query)));
  const auto attach_sources = [](auto* clause) {
    if (clause != nullptr) attach_assignment_sources(clause->target_list, clause->n_target_list);
  };
  visit_statement_nodes(*root, [&](const ParseNode& node) {
    if (node.node_case == PG_QUERY__NODE__NODE_UPDATE_STMT) attach_sources(node.update_stmt);
    if (node.node_case == PG_QUERY__NODE__NODE_INSERT_STMT) attach_sources(node.insert_stmt->on_conflict_clause);
    // The target_list of MERGE's INSERT has column names without values.
    if (node.node_case == PG_QUERY__NODE__NODE_MERGE_WHEN_CLAUSE &&
        node.merge_when_clause->command_type == PG_QUERY__CMD_TYPE__CMD_UPDATE)
      attach_sources(node.merge_when_clause);
  });
  return root;
}

}  // namespace

Result<std::shared_ptr<const ParseTree>> ParseTree::parse(std::string_view query) {
  if (query.size() > kMaximumQueryBytes) {
    return make_error(ErrorCode::kProgramLimitExceeded, "query of {} bytes exceeds the limit of {} bytes", query.size(),
                      kMaximumQueryBytes);
  }
  std::string text(query);
  std::vector<AssignmentCandidate> candidates;
  {
    // libpg_query misreads a comment between two keywords such as NOT IN.
    SIDEDB_ASSIGN(const std::vector<Token> tokens, scan_tokens_and_erase_comments(text));
    SIDEDB_TRY(check_nesting_limit(tokens));
    candidates = list_assignment_candidates(tokens);
  }
  SIDEDB_ASSIGN(ParseResultPointer root,
                parse_with_separate_sources(EditedQuery(std::move(text)), std::move(candidates)));
  return std::make_shared<const ParseTree>(std::string(query), root.release());
}

ParseTree::~ParseTree() { pg_query__parse_result__free_unpacked(root_, nullptr); }

std::string_view ParseTree::get_statement_text(size_t index) const {
  const PgQuery__RawStmt& statement = *root_->stmts[index];
  return std::string_view(query_).substr(statement.stmt_location,
                                         statement.stmt_len == 0 ? std::string_view::npos : statement.stmt_len);
}

std::string_view get_node_type_name(const ParseNode& node) {
  const ProtobufCFieldDescriptor* field =
      protobuf_c_message_descriptor_get_field(&pg_query__node__descriptor, node.node_case);
  return field == nullptr ? "empty node"
                          : static_cast<const ProtobufCMessageDescriptor*>(field->descriptor)->short_name;
}

}  // namespace sidedb
