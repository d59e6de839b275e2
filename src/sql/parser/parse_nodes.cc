#include "sql/parser/parse_nodes.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <vector>

#include "common/bytes.h"

namespace sidedb {
namespace {

// The SQL names of node types and of fields. Those not listed are reported under the parser's name for them.
constexpr std::pair<std::string_view, std::string_view> kFeatureNames[] = {
    {"CreateTrigStmt", "CREATE TRIGGER"},
    {"AlterTSConfigurationStmt", "ALTER TEXT SEARCH CONFIGURATION"},
    {"AlterTSDictionaryStmt", "ALTER TEXT SEARCH DICTIONARY"},
    {"CompositeTypeStmt", "a composite type"},
    {"CreatedbStmt", "CREATE DATABASE"},
    {"DropdbStmt", "DROP DATABASE"},
    {"DefineStmt", "creating an aggregate, operator, collation, base type or text search object"},
    {"CurrentOfExpr", "WHERE CURRENT OF"},
    {"NamedArgExpr", "named argument"},
    {"RangeTableSample", "TABLESAMPLE"},
    {"RowExpr", "row constructor"},
    {"SubLink", "subquery"},
    {"ViewStmt", "CREATE VIEW"},
    {"ViewStmt.options", "a view option"},
    {"ViewStmt.with_check_option", "WITH CHECK OPTION"},
    {"Alias.colnames", "a list of column aliases"},
    {"Constraint.deferrable", "DEFERRABLE"},
    {"Constraint.including", "INCLUDE"},
    {"Constraint.indexspace", "TABLESPACE"},
    {"CreateStmt.access_method", "table access method"},
    {"CreateStmt.inh_relations", "INHERITS or PARTITION OF"},
    {"CreateStmt.of_typename", "typed table"},
    {"CreateStmt.oncommit", "ON COMMIT"},
    {"CreateStmt.partspec", "PARTITION BY"},
    {"CreateStmt.tablespacename", "TABLESPACE"},
    {"FuncCall.agg_filter", "FILTER"},
    {"FuncCall.agg_order", "ORDER BY in an aggregate"},
    {"FuncCall.agg_within_group", "WITHIN GROUP"},
    {"FuncCall.func_variadic", "VARIADIC"},
    {"FuncCall.over", "window function"},
    {"IndexElem.collation", "COLLATE"},
    {"IndexElem.expr", "index expression"},
    {"IndexElem.nulls_ordering", "NULLS FIRST or NULLS LAST in an index"},
    {"IndexElem.opclass", "operator class"},
    {"IndexStmt.index_including_params", "INCLUDE"},
    {"IndexStmt.table_space", "TABLESPACE"},
    {"IndexStmt.where_clause", "partial index"},
    {"InferClause.where_clause", "index predicate in ON CONFLICT"},
    {"ResTarget.indirection", "subscripting or field selection"},
    {"SortBy.use_op", "ORDER BY with USING"},
};

// "AlterTableStmt" becomes "ALTER TABLE".
std::string format_statement_name(std::string_view node_type) {
  std::string name;
  for (const char character : node_type.substr(0, node_type.rfind("Stmt"))) {
    if (!name.empty() && absl::ascii_isupper(character)) name += ' ';
    name += absl::ascii_toupper(character);
  }
  return name;
}

bool is_field_set(const ProtobufCMessage& message, const ProtobufCFieldDescriptor& field) {
  const char* const base = reinterpret_cast<const char*>(&message);
  if (field.label == PROTOBUF_C_LABEL_REPEATED) return load_fixed<size_t>(base + field.quantifier_offset) != 0;
  switch (field.type) {
    case PROTOBUF_C_TYPE_MESSAGE:
      return load_fixed<uintptr_t>(base + field.offset) != 0;
    case PROTOBUF_C_TYPE_STRING:
      return **reinterpret_cast<const char* const*>(base + field.offset) != '\0';
    case PROTOBUF_C_TYPE_ENUM:  // 0 is protobuf's undefined value, and 1 is PostgreSQL's default
      return load_fixed<int32_t>(base + field.offset) > 1;
    default:
      return load_fixed<int32_t>(base + field.offset) != 0;
  }
}

}  // namespace

std::string get_feature_name(std::string_view parser_name) {
  for (const auto& [name, feature] : kFeatureNames) {
    if (name == parser_name) return std::string(feature);
  }
  return parser_name.ends_with("Stmt") ? format_statement_name(parser_name) : std::string(parser_name);
}

Error make_unsupported_error(std::string_view feature) {
  return make_error(ErrorCode::kFeatureNotSupported, "{} is not supported", feature);
}

Error make_unsupported_error(const ParseNode& node) {
  return make_unsupported_error(get_feature_name(get_node_type_name(node)));
}

Status check_supported_fields(const ProtobufCMessage& message,
                              std::initializer_list<std::string_view> supported_fields) {
  for (const ProtobufCFieldDescriptor& field : std::span(message.descriptor->fields, message.descriptor->n_fields)) {
    if (!is_field_set(message, field)) continue;
    const std::string_view name = field.name;
    if (name == "location" || std::ranges::find(supported_fields, name) != supported_fields.end()) continue;
    return make_unsupported_error(get_feature_name(fmt::format("{}.{}", message.descriptor->short_name, name)));
  }
  return Ok{};
}

Result<std::string_view> get_builtin_name(ParseNodeList name_parts) {
  const char* schema_name = get_string(*name_parts.back()).starts_with("_pg_") ? "information_schema" : "pg_catalog";
  if (name_parts.size() > 2 || (name_parts.size() == 2 && get_string(*name_parts[0]) != schema_name)) {
    return make_unsupported_error(fmt::format("a function, operator or type in \"{}\"", get_string(*name_parts[0])));
  }
  return get_string(*name_parts.back());
}

Result<QualifiedName> read_relation_name(const PgQuery__RangeVar& relation) {
  return QualifiedName{relation.schemaname, relation.relname};
}

Result<QualifiedName> read_relation_name(ParseNodeList name_parts) {
  if (name_parts.size() > 3) return Error{ErrorCode::kSyntaxError, "improper qualified name (too many dotted names)"};
  if (name_parts.size() == 3) name_parts = name_parts.subspan(1);  // see check_database_qualifiers()
  return QualifiedName{name_parts.size() == 2 ? name_parts[0]->string->sval : "", name_parts.back()->string->sval};
}

Result<SqlType> resolve_type(const PgQuery__TypeName& type_name) {
  SIDEDB_TRY(check_supported_fields(type_name.base, {"names", "typmods", "typemod", "array_bounds"}));
  SIDEDB_ASSIGN(const std::string_view name, get_builtin_name(SIDEDB_NODE_LIST(type_name, names)));
  if (name == "unknown") return make_unsupported_error("type unknown");
  std::vector<int32_t> arguments;
  for (const ParseNode* argument : SIDEDB_NODE_LIST(type_name, typmods)) {
    if (argument->node_case != PG_QUERY__NODE__NODE_A_CONST ||
        argument->a_const->val_case != PG_QUERY__A__CONST__VAL_IVAL) {
      return make_unsupported_error("a type modifier other than an integer constant");
    }
    arguments.push_back(argument->a_const->ival->ival);
  }
  SIDEDB_ASSIGN(const SqlType type, resolve_type_name(name, arguments));
  if (type_name.n_array_bounds == 0) return type;
  if (get_array_type(type.id) == TypeId::kUnspecified)
    return make_error(ErrorCode::kUndefinedObject, "type \"{}[]\" does not exist", name);
  return SqlType{get_array_type(type.id), type.modifier};
}

Status check_collation(ParseNodeList name_parts, TypeId type) {
  if (type != TypeId::kUnknown && !is_string_type(type) && !is_string_type(get_element_type(type)))
    return make_error(ErrorCode::kDatatypeMismatch, "collations are not supported by type {}", format_type_name(type));
  SIDEDB_ASSIGN(const std::string_view name, get_builtin_name(name_parts));
  if (name == "C" || name == "POSIX" || name == "default" || name == "ucs_basic" || name == kUnicodeCollationName)
    return Ok{};
  return make_unsupported_error(fmt::format("COLLATE \"{}\"", name));
}

Status check_column_collation(ParseNodeList name_parts, TypeId type) {
  SIDEDB_TRY(check_collation(name_parts, type));
  const std::string_view name = get_string(*name_parts.back());
  if (is_column_collation(name)) return Ok{};
  return make_unsupported_error(fmt::format("COLLATE \"{}\" for a column or an index", name));
}

Result<std::string> get_constant_text(const ParseNode& node) {
  if (node.node_case == PG_QUERY__NODE__NODE_INTEGER) return std::to_string(node.integer->ival);
  if (node.node_case == PG_QUERY__NODE__NODE_FLOAT) return node.float_->fval;
  if (node.node_case == PG_QUERY__NODE__NODE_BOOLEAN) return node.boolean->boolval ? "true" : "false";
  if (node.node_case == PG_QUERY__NODE__NODE_STRING) return node.string->sval;
  if (node.node_case != PG_QUERY__NODE__NODE_A_CONST) return make_unsupported_error(node);
  switch (const PgQuery__AConst& constant = *node.a_const; constant.val_case) {
    case PG_QUERY__A__CONST__VAL_IVAL:
      return std::to_string(constant.ival->ival);
    case PG_QUERY__A__CONST__VAL_FVAL:
      return constant.fval->fval;
    case PG_QUERY__A__CONST__VAL_BOOLVAL:
      return constant.boolval->boolval ? "true" : "false";
    case PG_QUERY__A__CONST__VAL_SVAL:
      return constant.sval->sval;
    case PG_QUERY__A__CONST__VAL_BSVAL:
      return make_unsupported_error("a bit string");
    default:
      return Error{ErrorCode::kSyntaxError, "expected a constant other than NULL"};
  }
}

}  // namespace sidedb
