// CREATE DOMAIN and ALTER DOMAIN. See sql/binder/domains.h.
#pragma once

#include "sql/ddl/ddl_context.h"

namespace sidedb {

Task<Status> create_domain(DdlContext& context, const PgQuery__CreateDomainStmt& statement);
Task<Status> alter_domain(DdlContext& context, const PgQuery__AlterDomainStmt& statement);
Task<Status> rename_domain_constraint(DdlContext& context, const PgQuery__RenameStmt& statement);

// Stores a new definition of an existing domain, and locks and updates the tables that use it. The schema is locked.
Task<Status> replace_domain(DdlContext& context, UserObject domain);

}  // namespace sidedb
