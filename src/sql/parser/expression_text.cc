#include "sql/parser/expression_text.h"

#include <absl/cleanup/cleanup.h>

#include <cstring>

#include "common/bytes.h"
#include "sql/parser/parse_nodes.h"
#include "sql/parser/tokens.h"

namespace sidedb {
namespace {

using NodeEditor = absl::FunctionRef<Status(ParseNode&)>;

constexpr std::string_view kParenthesesMarker = "sidedb_parentheses";

// Children come before their parent.
Status edit_nodes(ProtobufCMessage& message, NodeEditor edit_node) {
  char* const base = reinterpret_cast<char*>(&message);
  for (const ProtobufCFieldDescriptor& field : std::span(message.descriptor->fields, message.descriptor->n_fields)) {
    const bool is_other_alternative = (field.flags & PROTOBUF_C_FIELD_FLAG_ONEOF) != 0 &&
                                      load_fixed<uint32_t>(base + field.quantifier_offset) != field.id;
    if (field.type != PROTOBUF_C_TYPE_MESSAGE || is_other_alternative) continue;
    std::span children(reinterpret_cast<ProtobufCMessage**>(base + field.offset), 1);
    if (field.label == PROTOBUF_C_LABEL_REPEATED) {
      children = {*reinterpret_cast<ProtobufCMessage***>(base + field.offset),
                  load_fixed<size_t>(base + field.quantifier_offset)};
    }
    for (ProtobufCMessage* child : children) {
      if (child != nullptr) SIDEDB_TRY(edit_nodes(*child, edit_node));
    }
  }
  return message.descriptor == &pg_query__node__descriptor ? edit_node(reinterpret_cast<ParseNode&>(message)) : Ok{};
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

// Null unless node is a call of a sequence function with a literal name.
PgQuery__String* find_sequence_literal(const ParseNode& node) {
  if (node.node_case != PG_QUERY__NODE__NODE_FUNC_CALL || node.func_call->n_args == 0) return nullptr;
  const std::string_view name = get_string(*SIDEDB_NODE_LIST(*node.func_call, funcname).back());
  if (name != "nextval" && name != "currval" && name != "setval") return nullptr;
  const ParseNode* argument = node.func_call->args[0];
  while (argument->node_case == PG_QUERY__NODE__NODE_TYPE_CAST) argument = argument->type_cast->arg;
  const bool is_string = argument->node_case == PG_QUERY__NODE__NODE_A_CONST &&
                         argument->a_const->val_case == PG_QUERY__A__CONST__VAL_SVAL;
  return is_string ? argument->a_const->sval : nullptr;
}

}  // namespace

// libpg_query omits some necessary parentheses, so each operand becomes the argument of a call whose name is removed.
Result<std::string> format_expression(const ParseNode& expression) {
  std::vector<uint8_t> packed(protobuf_c_message_get_packed_size(&expression.base));
  protobuf_c_message_pack(&expression.base, packed.data());
  ParseNode* const root = pg_query__node__unpack(nullptr, packed.size(), packed.data());
  const absl::Cleanup free_root = [root] { pg_query__node__free_unpacked(root, nullptr); };
  SIDEDB_TRY(edit_nodes(root->base, [&](ParseNode& node) -> Status {
    if (node.node_case == PG_QUERY__NODE__NODE_TYPE_CAST && is_negative_number(*node.type_cast->arg))
      return mark_parentheses(*node.type_cast->arg);
    return &node != root && is_operation(node) ? mark_parentheses(node) : Ok{};
  }));
  SIDEDB_ASSIGN(const std::string marked_text, deparse_expression(*root));
  SIDEDB_ASSIGN(const std::vector<Token> tokens, scan_tokens(marked_text));
  std::string text;
  size_t copied_size = 0;
  for (const std::string marker = fmt::format("{}(", kParenthesesMarker); const Token& token : tokens) {
    if (!std::string_view(marked_text).substr(token.begin).starts_with(marker)) continue;
    text.append(marked_text, copied_size, token.begin - copied_size);
    copied_size = token.end;
  }
  return text.append(marked_text, copied_size);
}

Result<ParsedExpression> parse_expression(std::string_view text) {
  SIDEDB_ASSIGN(auto tree, ParseTree::parse(fmt::format("SELECT {}", text)));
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
    std::swap(column.fields[0], column.fields[column.n_fields - 1]);
    while (column.n_fields > 1) pg_query__node__free_unpacked(column.fields[--column.n_fields], nullptr);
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

}  // namespace sidedb
