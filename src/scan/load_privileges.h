// What a load must check and hide for a SQL session, because loaders know no roles.
#pragma once

#include "bulk_load/load_driver.h"
#include "catalog/session_authorization.h"

namespace sidedb {

// Those of nextval(), for the columns that the load fills from a sequence. An identity column needs none.
Status check_default_privileges(const SessionAuthorization& authorization, const Catalog& catalog, const Table& table,
                                const LoadOptions& options);
// Removes the detail of a violation, which may have values of stored rows, unless the user may read table.
Error hide_unreadable_values(Error error, const SessionAuthorization& authorization, const Table& table);

}  // namespace sidedb
