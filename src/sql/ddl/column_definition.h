// Reads the column definitions of CREATE TABLE and ADD COLUMN, and builds defaults.
#pragma once

#include "sql/ddl/constraint_definition.h"

namespace sidedb {

// It points into the parse tree.
struct ColumnDeclaration {
  Column column;  // without an id and a default
  bool has_sequence = false;
  const PgQuery__Constraint* identity = nullptr;  // null for a serial column
  std::vector<ConstraintDeclaration> constraints;
  const ParseNode* generation_expression = nullptr;
  const ParseNode* default_expression = nullptr;
};

Result<ColumnDeclaration> read_column_declaration(const DdlContext& context, const PgQuery__ColumnDef& definition);
// The type and collation of definition.
Status set_column_type(const DdlContext& context, Column& column, const PgQuery__ColumnDef& definition);
Status check_column_name_unused(std::string_view relation_name, std::span<const Column> columns, std::string_view name);
// Gives column the next id of table.
Result<ColumnId> append_column(Table& table, Column column);

Result<ColumnDefault> build_column_default(const DdlContext& context, const Column& column,
                                           const ParseNode& expression);
// The same for the expression of a stored default, whose meaning does not depend on the session or its role.
Result<ColumnDefault> rebuild_column_default(const DdlContext& context, const Column& column,
                                             const ParseNode& expression);
// Follows build_column_default() once the default is in the catalog, because it may name its own table. See
// sql/system/object_literals.h.
Status resolve_default_objects(const DdlContext& context, ObjectId table, ColumnId column);
std::vector<SequenceId> list_default_sequences(const Catalog& catalog, const Column& column);
bool does_default_use_sequence(const Catalog& catalog, const Column& column, SequenceId sequence);

// The catalog's expressions are bound in UTC. Fails if that changes the meaning of one that was bound in the session's
// time zone.
Status check_independent_of_time_zone(const Expression& in_session_zone, const Expression& in_utc);
// Adds the schema to the name in each call such as nextval('s').
Result<std::string> qualify_sequence_names(const DdlContext& context, std::string_view expression);

}  // namespace sidedb
