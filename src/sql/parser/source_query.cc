#include "sql/parser/source_query.h"

#include <fmt/ranges.h>

#include "sql/parser/parse_nodes.h"

namespace sidedb {
namespace {

using TreePointer = std::shared_ptr<const ParseTree>;

// libpg_query's printer changes the meaning of some queries. So these functions parse a query with placeholders, and
// exchange them for the nodes of the statement, whose tree is then discarded.

Result<TreePointer> move_query(ParseNode& query) {
  SIDEDB_ASSIGN(TreePointer tree, ParseTree::parse("SELECT"));
  std::swap(const_cast<ParseNode&>(tree->get_statement(0)), query);
  return tree;
}

void remove_default_values(PgQuery__List& row) {
  for (ParseNode* const item : std::span(row.items, std::exchange(row.n_items, 0))) {
    if (item->node_case == PG_QUERY__NODE__NODE_SET_TO_DEFAULT) {
      pg_query__node__free_unpacked(item, nullptr);
    } else {
      row.items[row.n_items++] = item;
    }
  }
}

Result<TreePointer> move_insert_source(PgQuery__InsertStmt& statement, std::span<const std::string> select_list) {
  if (statement.select_stmt == nullptr) return make_unsupported_error("DEFAULT VALUES as a query");
  // INSERT casts each value to its column, whereas a query would first give the values of all rows one type.
  if (statement.select_stmt->select_stmt->n_values_lists > 1)
    return Error{ErrorCode::kFeatureNotSupported, "it has several rows of VALUES"};
  if (const PgQuery__SelectStmt& source = *statement.select_stmt->select_stmt; source.n_values_lists == 1)
    remove_default_values(*source.values_lists[0]->list);
  std::string column_names;
  for (size_t i = 0; i < select_list.size(); ++i) column_names += fmt::format("{}c{}", i == 0 ? "(" : ", ", i);
  if (!select_list.empty()) column_names += ")";
  SIDEDB_ASSIGN(TreePointer tree, ParseTree::parse(fmt::format("SELECT {} FROM (SELECT) AS source {}",
                                                               fmt::join(select_list, ", "), column_names)));
  PgQuery__SelectStmt& select = *tree->get_statement(0).select_stmt;
  std::swap(select.from_clause[0]->range_subselect->subquery, statement.select_stmt);
  std::swap(select.with_clause, statement.with_clause);
  return tree;
}

Result<TreePointer> move_row_selection(auto& statement, ParseNodeList other_relations, ParseNode*& predicate,
                                       std::span<const std::string> select_list) {
  // In FROM, the target's name would denote the WITH query.
  const auto hides_target = [&](const ParseNode* query) {
    return std::string_view(query->common_table_expr->ctename) == statement.relation->relname;
  };
  if (statement.with_clause != nullptr && *statement.relation->schemaname == '\0' &&
      std::ranges::any_of(SIDEDB_NODE_LIST(*statement.with_clause, ctes), hides_target))
    return Error{ErrorCode::kFeatureNotSupported, "a WITH query has the unqualified name of its target"};
  const std::vector<std::string_view> placeholders(1 + other_relations.size(), "placeholder");
  SIDEDB_ASSIGN(TreePointer tree, ParseTree::parse(fmt::format("SELECT {} FROM {}", fmt::join(select_list, ", "),
                                                               fmt::join(placeholders, ", "))));
  PgQuery__SelectStmt& select = *tree->get_statement(0).select_stmt;
  std::swap(select.from_clause[0]->range_var, statement.relation);
  for (size_t i = 0; i < other_relations.size(); ++i) std::swap(*select.from_clause[i + 1], *other_relations[i]);
  std::swap(select.where_clause, predicate);
  std::swap(select.with_clause, statement.with_clause);
  return tree;
}

Result<TreePointer> move_updated_rows(PgQuery__UpdateStmt& statement, std::span<const std::string> select_list) {
  SIDEDB_ASSIGN(TreePointer tree, move_row_selection(statement, SIDEDB_NODE_LIST(statement, from_clause),
                                                     statement.where_clause, select_list));
  const ParseNodeList targets = SIDEDB_NODE_LIST(*tree->get_statement(0).select_stmt, target_list);
  for (size_t i = 0; i < std::min(targets.size(), statement.n_target_list); ++i) {
    ParseNode& value = *targets[i]->res_target->val;
    if (value.node_case != PG_QUERY__NODE__NODE_TYPE_CAST) break;
    std::swap(value.type_cast->arg, statement.target_list[i]->res_target->val);
  }
  return tree;
}

}  // namespace

Result<TreePointer> parse_source_query(std::string_view statement_text, std::span<const std::string> select_list) {
  SIDEDB_ASSIGN(TreePointer tree, ParseTree::parse(statement_text));
  if (tree->get_statement_count() != 1) return Error{ErrorCode::kSyntaxError, "statement_text must have one statement"};
  const ParseNode& statement = tree->get_statement(0);
  switch (statement.node_case) {
    case PG_QUERY__NODE__NODE_SELECT_STMT:
      if (PgQuery__IntoClause* const into = std::exchange(statement.select_stmt->into_clause, nullptr))
        protobuf_c_message_free_unpacked(&into->base, nullptr);
      return tree;
    case PG_QUERY__NODE__NODE_CREATE_TABLE_AS_STMT:
      return move_query(*statement.create_table_as_stmt->query);
    case PG_QUERY__NODE__NODE_INSERT_STMT:
      return move_insert_source(*statement.insert_stmt, select_list);
    case PG_QUERY__NODE__NODE_UPDATE_STMT:
      return move_updated_rows(*statement.update_stmt, select_list);
    case PG_QUERY__NODE__NODE_DELETE_STMT:
      return move_row_selection(*statement.delete_stmt, SIDEDB_NODE_LIST(*statement.delete_stmt, using_clause),
                                statement.delete_stmt->where_clause, select_list);
    case PG_QUERY__NODE__NODE_MERGE_STMT:
      return move_row_selection(*statement.merge_stmt, {&statement.merge_stmt->source_relation, 1},
                                statement.merge_stmt->join_condition, select_list);
    default:
      return make_unsupported_error(statement);
  }
}

}  // namespace sidedb
