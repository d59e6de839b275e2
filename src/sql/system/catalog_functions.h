// The SQL functions that read the catalog.
#pragma once

#include "sql/functions/function.h"

namespace sidedb {

// Names, OIDs and visibility.
void register_lookup_functions(FunctionRegistry& registry);
// Roles and privileges.
void register_privilege_functions(FunctionRegistry& registry);
// Definitions, comments and sizes.
void register_definition_functions(FunctionRegistry& registry);
// Keywords, options and the state of sequences.
void register_client_functions(FunctionRegistry& registry);

}  // namespace sidedb
