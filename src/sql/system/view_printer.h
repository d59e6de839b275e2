// The text of pg_get_viewdef().
#pragma once

#include "sql/system/system_catalog.h"

namespace sidedb {

// The query as it was written, except that each relation is spelled so that it means the same in the current schema
// and under the session's search path.
Result<std::string> print_view_query(const SystemCatalog& catalog, const RelationEntry& view);

}  // namespace sidedb
