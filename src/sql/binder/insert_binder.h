// Binds an INSERT, except for its RETURNING list.
#pragma once

#include "sql/binder/name_scope.h"

namespace sidedb {

Result<PlanNodePointer> bind_insert(BindContext& context, const NameScope& scope, const PgQuery__InsertStmt& statement,
                                    TableReference& target);
// The value of each column for an INSERT clause of MERGE.
Result<ExpressionList> bind_merge_insert(BindContext& context, const NameScope& scope,
                                         const PgQuery__MergeWhenClause& clause, TableReference& target);

}  // namespace sidedb
