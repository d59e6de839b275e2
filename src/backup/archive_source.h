// The input of a load that restores one table.
#pragma once

#include "bulk_load/input/archive_split.h"
#include "bulk_load/load_driver.h"

namespace sidedb {

// slices hold the entries of copy.source. The load fails if copy.target has changed before it opens.
std::shared_ptr<InputSource> create_archive_source(TableCopy copy, std::string url, std::vector<LayerSlice> slices);

}  // namespace sidedb
