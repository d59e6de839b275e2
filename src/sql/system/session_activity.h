// pg_stat_activity, pg_locks and the functions that inspect and signal sessions.
#pragma once

#include "sql/functions/function.h"
#include "sql/system/system_relation.h"

namespace sidedb {

std::vector<SystemRelation> define_activity_catalogs();
void register_activity_functions(FunctionRegistry& registry);

}  // namespace sidedb
