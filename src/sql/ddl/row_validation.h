// Checks the rows of a table against a new constraint, without a row budget and in bounded memory. Writes that do not
// obey the constraint are locked out.
#pragma once

#include "sql/ddl/ddl_context.h"

namespace sidedb {

Task<Status> validate_not_null(DdlContext& context, ObjectId table, ColumnId column);
Task<Status> validate_check(DdlContext& context, ObjectId table, const CheckConstraint& check);
// The table has the constraint.
Task<Status> validate_foreign_key(DdlContext& context, ObjectId table, ObjectId constraint);

}  // namespace sidedb
