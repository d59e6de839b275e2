// Parses and edits the expressions that the catalog stores as SQL text.
#pragma once

#include <absl/functional/function_ref.h>

#include "sql/parser/parse_tree.h"

namespace sidedb {

// The locations in a parsed expression count this text before it.
constexpr std::string_view kExpressionPrefix = "SELECT ";

struct ParsedExpression {
  std::shared_ptr<const ParseTree> tree;

  const ParseNode& get_node() const { return *tree->get_statement(0).select_stmt->target_list[0]->res_target->val; }
};

// Equal for two nodes exactly if their trees differ at most in locations.
std::string serialize_node(const ParseNode& node);

// SQL text that parses to an equivalent tree, or kFeatureNotSupported. The binder must have accepted expression.
Result<std::string> format_expression(const ParseNode& expression);
// text is the result of format_expression().
Result<ParsedExpression> parse_expression(std::string_view text);

// Visits root and every node below it.
void visit_nodes(const ParseNode& root, absl::FunctionRef<void(const ParseNode&)> visit_node);

using NameMapper = absl::FunctionRef<Result<std::string>(std::string_view name)>;

// Replaces each column reference by the unqualified name that map_name returns for the column's name.
Result<std::string> map_column_names(std::string_view text, NameMapper map_name);
// Replaces each literal that names the sequence of a call such as nextval('s').
Result<std::string> map_sequence_names(std::string_view text, NameMapper map_name);
// Replaces the value of a string literal, in a tree that nothing else refers to.
Status map_string_literal(const ParseNode& literal, NameMapper map_name);

}  // namespace sidedb
