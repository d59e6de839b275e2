// COPY FROM STDIN on the scan endpoint: a bulk load whose input is the client's data.
#pragma once

#include "bulk_load/load_driver.h"
#include "pgwire/session_handler.h"
#include "sql/parser/parse_tree.h"

namespace sidedb {

// The parameters that select the label and the policies of such a load.
std::vector<SettingDefinition> list_copy_load_settings();

// statement has passed check_copy_statement(). driver belongs to the connection's loop. The load is published before
// this returns, independently of any transaction; setting is_canceled aborts it.
Task<Result<ExecutionResult>> load_from_client(LoadDriver& driver, const PgQuery__CopyStmt& statement,
                                               SessionContext& connection, ResultWriter& writer,
                                               const std::atomic<bool>& is_canceled);

}  // namespace sidedb
