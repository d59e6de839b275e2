// Adds constraints to a table, whether it is new or filled. The table and the schema are locked.
#pragma once

#include "sql/ddl/ddl_context.h"

namespace sidedb {

// A table constraint, or a column constraint with its attributes. It points into the parse tree.
struct ConstraintDeclaration {
  const PgQuery__Constraint* node = nullptr;
  std::vector<std::string_view> column_names;  // of a key, or the referencing ones of a foreign key
  std::string_view name;                       // may be empty
  bool is_deferrable = false;
  bool is_initially_deferred = false;

  bool is_primary_key() const { return node->contype == PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY; }
  bool is_key() const { return is_primary_key() || node->contype == PG_QUERY__CONSTR_TYPE__CONSTR_UNIQUE; }
};

ConstraintDeclaration read_table_constraint(const PgQuery__Constraint& constraint);
// Puts the constraints of one statement into the order in which they are added.
void sort_constraints(std::vector<ConstraintDeclaration>& declarations);
// Omits each UNIQUE constraint that repeats an earlier key, as CREATE TABLE does.
std::vector<ConstraintDeclaration> merge_repeated_keys(std::vector<ConstraintDeclaration> declarations);

// Validates the table's rows, unless the constraint is NOT VALID.
Task<Status> add_constraint(DdlContext& context, ObjectId table, const ConstraintDeclaration& declaration);
Task<Status> add_foreign_key(DdlContext& context, ObjectId table, const ConstraintDeclaration& declaration);
// Gives check an id. It does not validate.
Status add_check_definition(DdlContext& context, ObjectId table, CheckConstraint check);

// Sets the primary key of a definition. An empty name is generated.
Status set_primary_key(const DdlContext& context, Table& table, std::span<const ColumnId> columns,
                       std::string_view name);
Status set_primary_key(const DdlContext& context, Table& table, const ConstraintDeclaration& declaration);
// Generates the name of a new index if it has none, and otherwise checks it.
Status assign_index_name(const DdlContext& context, const Table& table, Index& index);
Status check_key_type(TypeId type);
// Appends column to the columns of a primary key or an index.
Status append_key_column(std::vector<KeyColumn>& key, const Column& column, bool is_descending);
Status append_included_column(const Table& table, std::string_view name, Index& index);
// Fails unless the columns on both sides can be compared.
Status check_foreign_key_types(const Table& child, const ForeignKey& foreign_key, const Table& parent);

}  // namespace sidedb
