// CREATE and REFRESH MATERIALIZED VIEW.
#pragma once

#include "sql/ddl/ddl_context.h"

namespace sidedb {

Task<Result<ExecutionResult>> create_materialized_view(DdlContext& context, const PgQuery__CreateTableAsStmt& statement,
                                                       std::string_view statement_text);
Task<Status> refresh_materialized_view(DdlContext& context, const PgQuery__RefreshMatViewStmt& statement);

// Both are RelationKind::kTable. kWrongObjectType unless a statement that names relation as an object of type is for a
// materialized view exactly if relation is one.
Status check_materialized_view_type(const CatalogRelation& relation, PgQuery__ObjectType type);
// The same for ALTER, where TABLE and INDEX name a materialized view too.
Status check_altered_object_type(const CatalogRelation& relation, PgQuery__ObjectType type);

}  // namespace sidedb
