// CREATE DATABASE and DROP DATABASE. See catalog/databases.h.
#pragma once

#include "sql/ddl/ddl_context.h"

namespace sidedb {

Task<Status> create_database(DdlContext& context, const PgQuery__CreatedbStmt& statement);
Task<Status> drop_database(DdlContext& context, const PgQuery__DropdbStmt& statement);

// Checks that the current user has privilege on the session's database.
Status check_database_privilege(const DdlContext& context, PrivilegeSet privilege);

}  // namespace sidedb
