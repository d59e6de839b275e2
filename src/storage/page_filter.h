// Applies a scan's column bounds to the cells of cached columns, so that a selective scan skips the other columns.
#pragma once

#include "storage/scan_request.h"
#include "storage/segment.h"

namespace sidedb {

// Per page of the stripe: true if none of its rows is within the bounds. It reads no disk, and may miss such pages.
Result<std::vector<bool>> find_excluded_pages(const Segment& segment, size_t stripe,
                                              std::span<const ColumnBounds> bounds);

}  // namespace sidedb
