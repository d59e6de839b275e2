// PREPARE and EXECUTE, for any endpoint. Their statements share one namespace with those of the protocol.
#pragma once

#include <absl/functional/function_ref.h>
#include "pgwire/portal_store.h"
#include "sql/session/statement_runner.h"

namespace sidedb {

using TypeNameResolver = absl::FunctionRef<Task<Result<SqlType>>(const PgQuery__TypeName&)>;

Task<Result<ExecutionResult>> prepare_named_statement(SessionHandler& session, PortalStore& portals,
                                                      const ParsedStatement& statement, TypeNameResolver resolve_name);

// Gives an EXECUTE the result columns of the statement that it names, if that exists.
void describe_execution(const PortalStore& portals, ParsedStatement& statement);
// portal is that of an EXECUTE.
Task<Result<ExecutionResult>> execute_named_statement(SessionHandler& session, const PortalStore& portals,
                                                      Portal& portal, ResultWriter& writer);

}  // namespace sidedb
