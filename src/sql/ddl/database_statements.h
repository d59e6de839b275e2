// CREATE DATABASE and DROP DATABASE. See catalog/databases.h.
#pragma once

#include "sql/ddl/ddl_context.h"

namespace sidedb {

Task<Status> create_database(DdlContext& context, const PgQuery__CreatedbStmt& statement);
Task<Status> drop_database(DdlContext& context, const PgQuery__DropdbStmt& statement);

// For a statement that changes the privileges or defaults of a database, which all databases share: name must be one of
// the default database.
Status check_is_default_database(const DdlContext& context, std::string_view name);

}  // namespace sidedb
