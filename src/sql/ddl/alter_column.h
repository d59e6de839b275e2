// The subcommands of ALTER TABLE that add or change a column. The table and the schema are locked.
#pragma once

#include "sql/ddl/constraint_definition.h"

namespace sidedb {

// Appends the column's constraints to constraints, for the caller to add.
Task<Status> add_column(DdlContext& context, ObjectId table, const PgQuery__AlterTableCmd& command,
                        std::vector<ConstraintDeclaration>& constraints);
// ALTER COLUMN without TYPE, which names an existing one.
Task<Status> alter_column(DdlContext& context, ObjectId table, const PgQuery__AlterTableCmd& command);
// All of a statement's ALTER COLUMN ... TYPE. Constraints are validated after the last.
Task<Status> change_column_types(DdlContext& context, ObjectId table,
                                 std::span<const PgQuery__AlterTableCmd* const> commands);

}  // namespace sidedb
