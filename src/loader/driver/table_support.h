// Refuses the loads whose constraints could not be checked.
#pragma once

#include "loader/load_driver.h"

namespace sidedb {

// written_table has the columns and indexes that the load writes. kFeatureNotSupported if the load could violate a
// UNIQUE, CHECK or foreign-key constraint.
Status check_table_is_loadable(const Catalog& catalog, const Table& written_table, const LoadOptions& options);

}  // namespace sidedb
