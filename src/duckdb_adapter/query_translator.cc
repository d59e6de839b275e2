#include "duckdb_adapter/query_translator.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <set>

#include "common/bytes.h"
#include "duckdb_adapter/query_tokens.h"
#include "duckdb_adapter/supported_functions.h"
#include "sql/parser/column_name.h"
#include "sql/parser/parse_nodes.h"

namespace sidedb {
namespace {

constexpr std::string_view kTypeNamePrefix = "sidedb_type";
// A longer literal might not fit a DECIMAL of 64 bits.
constexpr size_t kMaximumDecimalLiteralSize = 18;

// Statements other than these and queries change data or definitions.
constexpr PgQuery__Node__NodeCase kNonWritingStatements[] = {
    PG_QUERY__NODE__NODE_CALL_STMT,    PG_QUERY__NODE__NODE_CLOSE_PORTAL_STMT, PG_QUERY__NODE__NODE_DECLARE_CURSOR_STMT,
    PG_QUERY__NODE__NODE_DO_STMT,      PG_QUERY__NODE__NODE_EXECUTE_STMT,      PG_QUERY__NODE__NODE_FETCH_STMT,
    PG_QUERY__NODE__NODE_LISTEN_STMT,  PG_QUERY__NODE__NODE_LOAD_STMT,         PG_QUERY__NODE__NODE_LOCK_STMT,
    PG_QUERY__NODE__NODE_PREPARE_STMT, PG_QUERY__NODE__NODE_UNLISTEN_STMT};

Error make_read_only_error(std::string_view operation) {
  return {ErrorCode::kReadOnlySqlTransaction,
          fmt::format("cannot execute {} on the read-only scan endpoint", operation),
          {},
          "Connect to the primary to write; \"sidedb status\" prints its URL."};
}

Status check_is_select(const ParseNode& statement) {
  if (statement.node_case == PG_QUERY__NODE__NODE_SELECT_STMT) return Ok{};
  const bool is_export = statement.node_case == PG_QUERY__NODE__NODE_COPY_STMT && statement.copy_stmt->is_from == 0;
  if (is_export || std::ranges::count(kNonWritingStatements, statement.node_case) != 0) {
    return make_unsupported_error(statement);
  }
  return make_read_only_error(get_feature_name(get_node_type_name(statement)));
}

Status check_function(const PgQuery__FuncCall& call) {
  SIDEDB_ASSIGN(const std::string_view name, get_builtin_name(SIDEDB_NODE_LIST(call, funcname)));
  if (name == "nextval" || name == "setval") return make_read_only_error(fmt::format("{}()", name));
  if (!is_supported_function(name)) return make_unsupported_error(fmt::format("function {} in a scan", name));
  return Ok{};
}

Status check_operator(const PgQuery__AExpr& expression) {
  if (expression.kind == PG_QUERY__A__EXPR__KIND__AEXPR_SIMILAR) return make_unsupported_error("SIMILAR TO");
  SIDEDB_ASSIGN(const std::string_view symbol, get_builtin_name(SIDEDB_NODE_LIST(expression, name)));
  if (is_supported_operator(symbol) || symbol == "BETWEEN" || symbol == "NOT BETWEEN") return Ok{};
  return make_unsupported_error(fmt::format("operator {} in a scan", symbol));
}

std::string format_type_reference(SqlType type) {
  return fmt::format("\"{} {} {}\"", kTypeNamePrefix, static_cast<uint32_t>(type.id), type.modifier);
}

std::string quote_identifier(std::string_view name) {
  return fmt::format("\"{}\"", absl::StrReplaceAll(name, {{"\"", "\"\""}}));
}

class QueryTranslator {
 public:
  QueryTranslator(std::string_view sql, std::span<const Token> tokens) : tokens_(sql, tokens) {
    for (size_t i = 0; i < tokens_.get_count(); ++i) translate_token(i);
  }

  // Visits every node below message, through protobuf-c's descriptors.
  Status visit_message(const ProtobufCMessage& message) {
    SIDEDB_TRY(translate_message(message));
    const char* const base = reinterpret_cast<const char*>(&message);
    for (const ProtobufCFieldDescriptor& field : std::span(message.descriptor->fields, message.descriptor->n_fields)) {
      const bool is_other_alternative = (field.flags & PROTOBUF_C_FIELD_FLAG_ONEOF) != 0 &&
                                        load_fixed<uint32_t>(base + field.quantifier_offset) != field.id;
      if (field.type != PROTOBUF_C_TYPE_MESSAGE || is_other_alternative) continue;
      std::span children(reinterpret_cast<const ProtobufCMessage* const*>(base + field.offset), 1);
      if (field.label == PROTOBUF_C_LABEL_REPEATED) {
        children = {*reinterpret_cast<const ProtobufCMessage* const* const*>(base + field.offset),
                    load_fixed<size_t>(base + field.quantifier_offset)};
      }
      for (const ProtobufCMessage* child : children) {
        if (child != nullptr) SIDEDB_TRY(visit_message(*child));
      }
    }
    return Ok{};
  }

  TranslatedQuery build_query() const { return {tokens_.build_text(), table_reference_count_}; }

 private:
  void translate_token(size_t index) {
    const std::string_view text = tokens_.get_text(index);
    const PgQuery__Token kind = tokens_.get_kind(index);
    int64_t integer = 0;
    if (kind == PG_QUERY__TOKEN__IDENT && !text.starts_with('"')) {
      // DuckDB has more keywords.
      tokens_.replace_tokens(index, index + 1, quote_identifier(absl::AsciiStrToLower(text)));
    } else if (kind == PG_QUERY__TOKEN__Op && (text == "->" || text == "->>")) {
      // DuckDB gives them the precedence of a lambda.
      tokens_.replace_tokens(index, index + 1, fmt::format("~{}", text.substr(1)));
    } else if (kind == PG_QUERY__TOKEN__FCONST && !absl::SimpleAtoi(text, &integer) &&
               (text.size() > kMaximumDecimalLiteralSize || text.find_first_of("eE") != std::string_view::npos)) {
      // DuckDB would round it to a DOUBLE.
      tokens_.replace_tokens(index, index + 1,
                             fmt::format("CAST('{}' AS {})", text, format_type_reference({TypeId::kNumeric})));
    }
  }

  Status translate_message(const ProtobufCMessage& message) {
    if (message.descriptor == &pg_query__node__descriptor)
      return translate_node(reinterpret_cast<const ParseNode&>(message));
    if (message.descriptor == &pg_query__select_stmt__descriptor) {
      return translate_select(reinterpret_cast<const PgQuery__SelectStmt&>(message));
    }
    return Ok{};
  }

  Status translate_node(const ParseNode& node) {
    switch (node.node_case) {
      case PG_QUERY__NODE__NODE_EXPLAIN_STMT:
        return check_is_select(*node.explain_stmt->query);
      case PG_QUERY__NODE__NODE_COMMON_TABLE_EXPR:
        return check_is_select(*node.common_table_expr->ctequery);
      case PG_QUERY__NODE__NODE_RANGE_VAR:
        ++table_reference_count_;
        SIDEDB_TRY(get_relation_name(*node.range_var));
        return Ok{};
      case PG_QUERY__NODE__NODE_SUB_LINK:
        unnamed_selects_.insert(node.sub_link->subselect->select_stmt);
        return Ok{};
      case PG_QUERY__NODE__NODE_TYPE_CAST:
        return translate_type_name(*node.type_cast->type_name);
      case PG_QUERY__NODE__NODE_SQLVALUE_FUNCTION:
        return translate_value_function(*node.sqlvalue_function);
      case PG_QUERY__NODE__NODE_FUNC_CALL:
        return check_function(*node.func_call);
      case PG_QUERY__NODE__NODE_A_EXPR:
        return check_operator(*node.a_expr);
      case PG_QUERY__NODE__NODE_A_CONST:
        if (node.a_const->val_case == PG_QUERY__A__CONST__VAL_BSVAL) return make_unsupported_error("a bit string");
        return Ok{};
      case PG_QUERY__NODE__NODE_A_INDIRECTION:
      case PG_QUERY__NODE__NODE_NAMED_ARG_EXPR:
      case PG_QUERY__NODE__NODE_RANGE_TABLE_SAMPLE:
        return make_unsupported_error(node);
      default:
        return Ok{};
    }
  }

  Status translate_select(const PgQuery__SelectStmt& select) {
    if (select.into_clause != nullptr) return make_read_only_error("SELECT INTO");
    if (select.n_locking_clause != 0) return make_read_only_error("SELECT FOR UPDATE or FOR SHARE");
    if (select.limit_option == PG_QUERY__LIMIT_OPTION__LIMIT_OPTION_WITH_TIES)
      return make_unsupported_error("WITH TIES");
    if (unnamed_selects_.contains(&select)) return Ok{};
    for (const ParseNode* node : SIDEDB_NODE_LIST(select, target_list)) {
      const PgQuery__ResTarget& target = *node->res_target;
      if (*target.name != '\0' || target.val->node_case == PG_QUERY__NODE__NODE_COLUMN_REF) continue;
      tokens_.append_to_token(tokens_.find_target_end(tokens_.find_token(target.location)) - 1,
                              " AS " + quote_identifier(choose_column_name(*target.val)));
    }
    return Ok{};
  }

  // DuckDB ignores or changes several modifiers, and has other defaults for numeric and float.
  Status translate_type_name(const PgQuery__TypeName& name) {
    const bool is_interval = get_string(*SIDEDB_NODE_LIST(name, names).back()) == "interval";
    if (name.location < 0 || name.n_array_bounds != 0 || is_interval) return Ok{};
    SIDEDB_ASSIGN(const SqlType type, resolve_type(name));
    const size_t begin = tokens_.find_token(name.location);
    tokens_.replace_tokens(begin, tokens_.find_type_name_end(begin), format_type_reference(type));
    return Ok{};
  }

  Status translate_value_function(const PgQuery__SQLValueFunction& function) {
    const size_t index = tokens_.find_token(function.location);
    std::string call;
    switch (function.op) {
      case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_TIMESTAMP:
        call = "now()";
        break;
      case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_DATE:
        call = "CAST(now() AS date)";
        break;
      case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_LOCALTIMESTAMP:
        call = "CAST(now() AS timestamp)";
        break;
      case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_ROLE:
      case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_USER:
      case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_SESSION_USER:
      case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_USER:
        call = fmt::format("{}()", kCurrentUserFunction);
        break;
      case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_CATALOG:
        call = "current_database()";
        break;
      case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_SCHEMA:
        call = "current_schema()";
        break;
      default:
        return make_unsupported_error(fmt::format("this form of {}", absl::AsciiStrToUpper(tokens_.get_text(index))));
    }
    tokens_.replace_tokens(index, index + 1, std::move(call));
    return Ok{};
  }

  QueryTokens tokens_;
  // Subqueries in expressions: in DuckDB, an alias there would hide an outer column of the same name.
  std::set<const PgQuery__SelectStmt*> unnamed_selects_;
  size_t table_reference_count_ = 0;
};

}  // namespace

Result<TranslatedQuery> translate_query(const std::string& sql, const ParseTree& tree) {
  const ParseNode& statement = tree.get_statement(0);
  if (statement.node_case != PG_QUERY__NODE__NODE_EXPLAIN_STMT) SIDEDB_TRY(check_is_select(statement));
  SIDEDB_ASSIGN(const std::vector<Token> tokens, scan_tokens(sql));
  const auto has_unicode_escapes = [](const Token& token) {
    return token.kind == PG_QUERY__TOKEN__USCONST || token.kind == PG_QUERY__TOKEN__UIDENT;
  };
  if (std::ranges::any_of(tokens, has_unicode_escapes)) return make_unsupported_error("U& in a scan");
  QueryTranslator translator(sql, tokens);
  SIDEDB_TRY(translator.visit_message(statement.base));
  return translator.build_query();
}

std::optional<SqlType> parse_translated_type_name(std::string_view name) {
  const std::vector<std::string_view> parts = absl::StrSplit(name, ' ');
  uint32_t oid = 0;
  int32_t modifier = 0;
  if (parts.size() != 3 || parts[0] != kTypeNamePrefix || !absl::SimpleAtoi(parts[1], &oid) ||
      !absl::SimpleAtoi(parts[2], &modifier)) {
    return std::nullopt;
  }
  return SqlType{TypeId{oid}, modifier};
}

}  // namespace sidedb
