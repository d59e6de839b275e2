#include "sql/parser/expression_text.h"

#include <absl/cleanup/cleanup.h>
#include <pg_query.h>

#include <cstring>

#include "sql/parser/message_traversal.h"
#include "sql/parser/parse_nodes.h"
#include "sql/parser/tokens.h"

namespace sidedb {
namespace {

using NodeEditor = absl::FunctionRef<Status(ParseNode&)>;

constexpr std::string_view kParenthesesMarker = "sidedb_parentheses";

struct NodeDeleter {
  void operator()(ParseNode* node) const { pg_query__node__free_unpacked(node, nullptr); }
};
using NodePointer = std::unique_ptr<ParseNode, NodeDeleter>;

std::string pack_node(const ParseNode& node) {
  std::string packed(protobuf_c_message_get_packed_size(&node.base), '\0');
  protobuf_c_message_pack(&node.base, reinterpret_cast<uint8_t*>(packed.data()));
  return packed;
}

NodePointer copy_node(const ParseNode& node) {
  const std::string packed = pack_node(node);
  return NodePointer(pg_query__node__unpack(nullptr, packed.size(), reinterpret_cast<const uint8_t*>(packed.data())));
}

// Children come before their parent.
Status edit_nodes(ProtobufCMessage& root, NodeEditor edit_node) {
  return edit_messages(root, [&](ProtobufCMessage& message) {
    return message.descriptor == &pg_query__node__descriptor ? edit_node(reinterpret_cast<ParseNode&>(message)) : Ok{};
  });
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

bool is_operation(const ParseNode& node) {
  if (node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL) {
    return get_string(*SIDEDB_NODE_LIST(*node.func_call, funcname).back()) == "timezone";
  }
  return node.node_case == PG_QUERY__NODE__NODE_A_EXPR || node.node_case == PG_QUERY__NODE__NODE_BOOL_EXPR ||
         node.node_case == PG_QUERY__NODE__NODE_NULL_TEST || node.node_case == PG_QUERY__NODE__NODE_BOOLEAN_TEST ||
         node.node_case == PG_QUERY__NODE__NODE_COLLATE_CLAUSE;
}

bool is_negative_number(const ParseNode& node) {
  if (node.node_case != PG_QUERY__NODE__NODE_A_CONST || node.a_const->val_case == PG_QUERY__A__CONST__VAL_SVAL)
    return false;
  const Result<std::string> text = get_constant_text(node);
  return text && text->starts_with('-');
}

// Replaces node by a call of kParenthesesMarker with it.
Status mark_parentheses(ParseNode& node) {
  SIDEDB_ASSIGN(const ParsedExpression parsed, parse_expression(fmt::format("{}(0)", kParenthesesMarker)));
  auto& call = const_cast<ParseNode&>(parsed.get_node());
  std::swap(node, *call.func_call->args[0]);
  std::swap(node, call);
  return Ok{};
}

// Whether libpg_query prints node so that a subscript can follow it.
bool is_subscriptable(const ParseNode& node) {
  constexpr std::array kTypes = {PG_QUERY__NODE__NODE_COLUMN_REF, PG_QUERY__NODE__NODE_A_INDIRECTION,
                                 PG_QUERY__NODE__NODE_FUNC_CALL, PG_QUERY__NODE__NODE_TYPE_CAST};
  return std::ranges::count(kTypes, node.node_case) > 0;
}

void remove_qualifiers(ParseNode** name_parts, size_t& part_count) {
  std::swap(name_parts[0], name_parts[part_count - 1]);
  while (part_count > 1) pg_query__node__free_unpacked(name_parts[--part_count], nullptr);
}

// libpg_query prints some names of pg_catalog in SQL's special syntax, which is not always equivalent: "char" has the
// length 1, and pg_catalog.bpchar has none. It prints the unqualified names as they are.
void avoid_special_syntax(ParseNode& node) {
  if (node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL &&
      node.func_call->funcformat == PG_QUERY__COERCION_FORM__COERCE_EXPLICIT_CALL) {
    const std::string_view name = get_string(*SIDEDB_NODE_LIST(*node.func_call, funcname).back());
    if (name.ends_with("trim") || name == "overlay")
      remove_qualifiers(node.func_call->funcname, node.func_call->n_funcname);
  }
  if (node.node_case != PG_QUERY__NODE__NODE_TYPE_CAST) return;
  PgQuery__TypeName& type = *node.type_cast->type_name;
  const std::string_view name = get_string(*SIDEDB_NODE_LIST(type, names).back());
  const bool is_literal = node.type_cast->arg->node_case == PG_QUERY__NODE__NODE_A_CONST;
  if ((name == "bpchar" && type.n_typmods == 0) || (name == "bool" && is_literal))
    remove_qualifiers(type.names, type.n_names);
}

std::string remove_markers(const std::string& marked_text, std::span<const Token> tokens) {
  std::string text;
  size_t copied_size = 0;
  for (const std::string marker = fmt::format("{}(", kParenthesesMarker); const Token& token : tokens) {
    if (!std::string_view(marked_text).substr(token.begin).starts_with(marker)) continue;
    text.append(marked_text, copied_size, token.begin - copied_size);
    copied_size = token.end;
  }
  return text.append(marked_text, copied_size);
}

Result<std::string> edit_expression(std::string_view text, NodeEditor edit_node) {
  SIDEDB_ASSIGN(const ParsedExpression parsed, parse_expression(text));
  // Nothing else refers to this tree.
  SIDEDB_TRY(edit_nodes(const_cast<ProtobufCMessage&>(parsed.get_node().base), edit_node));
  return format_expression(parsed.get_node());
}

// protobuf-c frees the strings of a tree with free(), except for the shared empty one.
Status map_string(PgQuery__String& string, NameMapper map_name) {
  SIDEDB_ASSIGN(const std::string name, map_name(string.sval));
  if (string.sval != protobuf_c_empty_string) free(string.sval);
  string.sval = strdup(name.c_str());
  return Ok{};
}

PgQuery__String* find_string_literal(const ParseNode& node) {
  const bool is_string =
      node.node_case == PG_QUERY__NODE__NODE_A_CONST && node.a_const->val_case == PG_QUERY__A__CONST__VAL_SVAL;
  return is_string ? node.a_const->sval : nullptr;
}

PgQuery__String* find_regclass_literal(const ParseNode& node) {
  if (node.node_case != PG_QUERY__NODE__NODE_TYPE_CAST) return nullptr;
  const PgQuery__TypeName& type = *node.type_cast->type_name;
  const bool is_regclass = get_string(*SIDEDB_NODE_LIST(type, names).back()) == "regclass" && type.n_array_bounds == 0;
  return is_regclass ? find_string_literal(*node.type_cast->arg) : nullptr;
}

// Null unless node is a call of a sequence function with an untyped or regclass literal.
PgQuery__String* find_sequence_literal(const ParseNode& node) {
  if (node.node_case != PG_QUERY__NODE__NODE_FUNC_CALL || node.func_call->n_args == 0) return nullptr;
  const std::string_view name = get_string(*SIDEDB_NODE_LIST(*node.func_call, funcname).back());
  if (name != "nextval" && name != "currval" && name != "setval") return nullptr;
  PgQuery__String* const untyped_literal = find_string_literal(*node.func_call->args[0]);
  return untyped_literal != nullptr ? untyped_literal : find_regclass_literal(*node.func_call->args[0]);
}

}  // namespace

std::string serialize_node(const ParseNode& node) {
  const NodePointer copy = copy_node(node);
  map_locations(copy->base, [](int32_t /*location*/) { return 0; });
  return pack_node(*copy);
}

// libpg_query omits some necessary parentheses, so each operand becomes the argument of a call whose name is removed.
Result<std::string> format_expression(const ParseNode& expression) {
  const NodePointer root = copy_node(expression);
  SIDEDB_TRY(edit_nodes(root->base, [](ParseNode& node) -> Status {
    avoid_special_syntax(node);
    return Ok{};
  }));
  const std::string expected_tree = serialize_node(*root);
  SIDEDB_TRY(edit_nodes(root->base, [&](ParseNode& node) -> Status {
    if (node.node_case == PG_QUERY__NODE__NODE_TYPE_CAST && is_negative_number(*node.type_cast->arg))
      return mark_parentheses(*node.type_cast->arg);
    if (node.node_case == PG_QUERY__NODE__NODE_A_INDIRECTION && !is_subscriptable(*node.a_indirection->arg))
      return mark_parentheses(*node.a_indirection->arg);
    return &node != root.get() && is_operation(node) ? mark_parentheses(node) : Ok{};
  }));
  SIDEDB_ASSIGN(const std::string marked_text, deparse_expression(*root));
  SIDEDB_ASSIGN(const std::vector<Token> tokens, scan_tokens(marked_text));
  std::string text = remove_markers(marked_text, tokens);
  const Result<ParsedExpression> parsed = parse_expression(text);
  if (!parsed.has_error(ErrorCode::kSyntaxError)) SIDEDB_TRY(parsed);
  if (parsed && serialize_node(parsed->get_node()) == expected_tree) return text;
  return make_unsupported_error(fmt::format("storing an expression that differs from its SQL text {}", text));
}

Result<ParsedExpression> parse_expression(std::string_view text) {
  SIDEDB_ASSIGN(auto tree, ParseTree::parse(fmt::format("{}{}", kExpressionPrefix, text)));
  if (tree->get_statement_count() != 1 || tree->get_statement(0).select_stmt->n_target_list != 1)
    return make_error(ErrorCode::kSyntaxError, "\"{}\" is not a single expression", text);
  return ParsedExpression{std::move(tree)};
}

void visit_nodes(const ParseNode& root, absl::FunctionRef<void(const ParseNode&)> visit_node) {
  std::ignore = edit_nodes(const_cast<ProtobufCMessage&>(root.base), [&](const ParseNode& node) -> Status {
    visit_node(node);
    return Ok{};
  });
}

Result<std::string> map_column_names(std::string_view text, NameMapper map_name) {
  return edit_expression(text, [&](ParseNode& node) -> Status {
    if (node.node_case != PG_QUERY__NODE__NODE_COLUMN_REF) return Ok{};
    PgQuery__ColumnRef& column = *node.column_ref;
    remove_qualifiers(column.fields, column.n_fields);
    if (column.fields[0]->node_case != PG_QUERY__NODE__NODE_STRING)
      return make_unsupported_error("a whole-row reference");
    return map_string(*column.fields[0]->string, map_name);
  });
}

Result<std::string> map_sequence_names(std::string_view text, NameMapper map_name) {
  return edit_expression(text, [&](const ParseNode& node) -> Status {
    PgQuery__String* const literal = find_sequence_literal(node);
    return literal == nullptr ? Ok{} : map_string(*literal, map_name);
  });
}

Status map_string_literal(const ParseNode& literal, NameMapper map_name) {
  return map_string(*find_string_literal(literal), map_name);
}

}  // namespace sidedb
