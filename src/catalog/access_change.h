// The part of Catalog::apply() that maintains AccessControl.
#pragma once

#include "catalog/catalog.h"

namespace sidedb {

// A scan at an earlier position needs the last grants of a dropped object.
constexpr size_t kMaximumDroppedAccessCount = 1000;

// Writes the entries of change into access.
void replace_access_entries(AccessControl& access, const ChangeAccess& change);

// catalog.access after change. The entries of objects that catalog no longer has are removed if there are more than
// maximum_dropped_count.
AccessPointer apply_access_change(const Catalog& catalog, const ChangeAccess& change, size_t maximum_dropped_count = 0);

}  // namespace sidedb
