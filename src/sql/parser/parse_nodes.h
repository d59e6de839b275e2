// Accessors for parse nodes, and the check that refuses every clause that their reader does not implement.
#pragma once

#include <initializer_list>

#include "catalog/name_resolution.h"
#include "sql/parser/parse_tree.h"
#include "types/sql_type.h"

// The repeated field of a protobuf-c message, as a ParseNodeList.
#define SIDEDB_NODE_LIST(message, field) ::sidedb::ParseNodeList((message).field, (message).n_##field)

namespace sidedb {

// The SQL name of a node type or of one of its fields, such as "ALTER TABLE" for "AlterTableStmt".
std::string get_feature_name(std::string_view parser_name);
// kFeatureNotSupported, with the name of the feature.
Error make_unsupported_error(std::string_view feature);
// The same for a statement or expression, named after its node type.
Error make_unsupported_error(const ParseNode& node);

// Fails with kFeatureNotSupported, naming the clause, if message sets a field other than supported_fields and location.
Status check_supported_fields(const ProtobufCMessage& message,
                              std::initializer_list<std::string_view> supported_fields);

// node is a String node.
inline std::string_view get_string(const ParseNode& node) { return node.string->sval; }

// The last part of the name of a built-in function, operator or type, which may be qualified with pg_catalog.
Result<std::string_view> get_builtin_name(ParseNodeList name_parts);

Result<QualifiedName> read_relation_name(const PgQuery__RangeVar& relation);
Result<QualifiedName> read_relation_name(ParseNodeList name_parts);

Result<SqlType> resolve_type(const PgQuery__TypeName& type_name);
constexpr std::string_view kUnicodeCollationName = "pg_c_utf8";
// Fails unless values of type have a collation and name_parts denotes one that sorts by bytes.
Status check_collation(ParseNodeList name_parts, TypeId type);
// The same for a column or an index, whose collation is not stored, so that it cannot be a synonym such as POSIX.
Status check_column_collation(ParseNodeList name_parts, TypeId type);
inline bool is_column_collation(std::string_view name) { return name == "C" || name == "default"; }

// The text of a constant: an A_Const, Integer, Float, Boolean or String node.
Result<std::string> get_constant_text(const ParseNode& node);

}  // namespace sidedb
