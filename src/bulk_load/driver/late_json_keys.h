// Writers of JSON often omit the key of a NULL, so a column's key may first occur anywhere in the input.
#pragma once

#include "bulk_load/driver/input_listing.h"

namespace sidedb {

// files belong to table and to the driver. Reads them until each column's key has occurred, and adds the keys that it
// finds to their headers. Blocks.
Status find_late_json_keys(const Table& table, std::span<ListedFile* const> files);

}  // namespace sidedb
