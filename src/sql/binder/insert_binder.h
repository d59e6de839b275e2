// Binds an INSERT, except for its RETURNING list.
#pragma once

#include "sql/binder/bind_context.h"

namespace sidedb {

Result<PlanNodePointer> bind_insert(BindContext& context, const PgQuery__InsertStmt& statement, TableReference& target);

}  // namespace sidedb
