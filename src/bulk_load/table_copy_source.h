// The input of the loads that DDL runs.
#pragma once

#include "bulk_load/load_driver.h"
#include "catalog/table_copy.h"

namespace sidedb {

// For LoadOptions::source. It reads copy.source at the position of the load's begin record, whose history the caller
// keeps with a read lease.
std::shared_ptr<InputSource> create_table_copy_source(TableCopy copy);

}  // namespace sidedb
