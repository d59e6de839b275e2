// The parts of DROP and ALTER that apply to whole schemas, or change a relation's schema.
#pragma once

#include "sql/ddl/ddl_context.h"

namespace sidedb {

Task<Status> drop_schemas(DdlContext& context, const PgQuery__DropStmt& statement);
Task<Status> rename_schema(DdlContext& context, std::string old_name, std::string new_name);

// Gives a table, view or sequence another name or schema. The schema is locked.
Task<Status> set_relation_name(DdlContext& context, ObjectId id, QualifiedName name);

}  // namespace sidedb
