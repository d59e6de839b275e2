// pg_prepared_statements and pg_cursors, which describe the session that reads them.
#pragma once

#include "sql/system/system_relation.h"

namespace sidedb {

std::vector<SystemRelation> define_portal_catalogs();

}  // namespace sidedb
