// The functions, operators and aggregates of the scan endpoint.
#pragma once

#include "sql/functions/function.h"

namespace sidedb {

// The primary's, and sidedb_snapshot_lsn().
const FunctionRegistry& get_scan_functions();

// False for a function that needs a session or the catalog, and so the row executor. The others run in DuckDB or in a
// routine, or become constants.
bool is_translatable_function(const Function& function);

}  // namespace sidedb
