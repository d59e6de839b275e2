// What the loads that depend on existing rows do to them. Page servers and the primary's cache share these rules.
#pragma once

#include "common/version.h"

namespace sidedb {

// row with the cells of new_cells instead of its own. All have the format of common/row.h.
std::string update_row_columns(std::string_view row, std::string_view new_cells);

// The stamp with which a load that replaces a table deletes the old rows: it exceeds the stamps of all earlier
// versions, and is less than that of the load's own rows.
inline VersionStamp make_replacement_stamp(Lsn publish_lsn) { return {Lsn(publish_lsn.value - 1), publish_lsn}; }

}  // namespace sidedb
