// Binds an INSERT, except for its RETURNING list.
#pragma once

#include "sql/binder/name_scope.h"

namespace sidedb {

Result<PlanNodePointer> bind_insert(BindContext& context, const NameScope& scope, const PgQuery__InsertStmt& statement,
                                    TableReference& target);

}  // namespace sidedb
