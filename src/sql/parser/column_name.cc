#include "sql/parser/column_name.h"

#include "sql/parser/parse_nodes.h"

namespace sidedb {
namespace {

// By PgQuery__SQLValueFunctionOp. A keyword that takes a precision has two enumerators.
constexpr std::string_view kValueFunctionKeywords[] = {
    "",          "current_date", "current_time",    "current_time",   "current_timestamp", "current_timestamp",
    "localtime", "localtime",    "localtimestamp",  "localtimestamp", "current_role",      "current_user",
    "user",      "session_user", "current_catalog", "current_schema"};

std::string_view find_subquery_name(const PgQuery__SubLink& link, const SubqueryColumnNames& subquery_names) {
  if (link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__EXISTS_SUBLINK) return "exists";
  if (link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__ARRAY_SUBLINK) return "array";
  if (link.sub_link_type != PG_QUERY__SUB_LINK_TYPE__EXPR_SUBLINK) return {};
  const auto name = subquery_names.find(&link);
  return name == subquery_names.end() ? std::string_view() : name->second;
}

std::string_view find_last_identifier(ParseNodeList nodes) {
  const auto identifier =
      std::ranges::find(nodes.rbegin(), nodes.rend(), PG_QUERY__NODE__NODE_STRING, &ParseNode::node_case);
  return identifier == nodes.rend() ? "" : get_string(**identifier);
}

// The name that node gives to a column even through a cast or a CASE; empty if it has none.
std::string_view find_inherited_name(const ParseNode* node, const SubqueryColumnNames& subquery_names) {
  if (node == nullptr) return {};
  switch (node->node_case) {
    case PG_QUERY__NODE__NODE_COLUMN_REF:
      return find_last_identifier(SIDEDB_NODE_LIST(*node->column_ref, fields));
    case PG_QUERY__NODE__NODE_FUNC_CALL:
      return get_string(*SIDEDB_NODE_LIST(*node->func_call, funcname).back());
    case PG_QUERY__NODE__NODE_A_EXPR:
      return node->a_expr->kind == PG_QUERY__A__EXPR__KIND__AEXPR_NULLIF ? "nullif" : "";
    case PG_QUERY__NODE__NODE_TYPE_CAST:
      return find_inherited_name(node->type_cast->arg, subquery_names);
    case PG_QUERY__NODE__NODE_CASE_EXPR:
      return find_inherited_name(node->case_expr->defresult, subquery_names);
    case PG_QUERY__NODE__NODE_ROW_EXPR:
      return "row";
    case PG_QUERY__NODE__NODE_A_ARRAY_EXPR:
      return "array";
    case PG_QUERY__NODE__NODE_A_INDIRECTION:
      if (const ParseNode& field = *node->a_indirection->indirection[0]; field.node_case == PG_QUERY__NODE__NODE_STRING)
        return field.string->sval;
      return find_inherited_name(node->a_indirection->arg, subquery_names);
    case PG_QUERY__NODE__NODE_COALESCE_EXPR:
      return "coalesce";
    case PG_QUERY__NODE__NODE_MIN_MAX_EXPR:
      return node->min_max_expr->op == PG_QUERY__MIN_MAX_OP__IS_GREATEST ? "greatest" : "least";
    case PG_QUERY__NODE__NODE_SQLVALUE_FUNCTION:
      return kValueFunctionKeywords[node->sqlvalue_function->op];
    case PG_QUERY__NODE__NODE_GROUPING_FUNC:
      return "grouping";
    case PG_QUERY__NODE__NODE_COLLATE_CLAUSE:
      return find_inherited_name(node->collate_clause->arg, subquery_names);
    case PG_QUERY__NODE__NODE_SUB_LINK:
      return find_subquery_name(*node->sub_link, subquery_names);
    default:
      return {};
  }
}

}  // namespace

bool is_star(const ParseNode& node) {
  return node.node_case == PG_QUERY__NODE__NODE_COLUMN_REF &&
         SIDEDB_NODE_LIST(*node.column_ref, fields).back()->node_case == PG_QUERY__NODE__NODE_A_STAR;
}

Status check_no_star(ParseNodeList nodes, std::string_view construct) {
  if (std::ranges::none_of(nodes, [](const ParseNode* node) { return is_star(*node); })) return Ok{};
  return make_unsupported_error(fmt::format("* in {}", construct));
}

std::string choose_column_name(const ParseNode& node, const SubqueryColumnNames& subquery_names) {
  if (const std::string_view name = find_inherited_name(&node, subquery_names); !name.empty()) return std::string(name);
  if (node.node_case == PG_QUERY__NODE__NODE_A_INDIRECTION)
    return choose_column_name(*node.a_indirection->arg, subquery_names);
  if (node.node_case == PG_QUERY__NODE__NODE_COLLATE_CLAUSE)
    return choose_column_name(*node.collate_clause->arg, subquery_names);
  if (node.node_case == PG_QUERY__NODE__NODE_TYPE_CAST) {
    return std::string(get_string(*SIDEDB_NODE_LIST(*node.type_cast->type_name, names).back()));
  }
  return node.node_case == PG_QUERY__NODE__NODE_CASE_EXPR ? "case" : "?column?";
}

}  // namespace sidedb
