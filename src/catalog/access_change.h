// The part of Catalog::apply() that maintains AccessControl.
#pragma once

#include "catalog/catalog.h"

namespace sidedb {

// catalog.access after change, without the entries of objects that catalog no longer has.
AccessPointer apply_access_change(const Catalog& catalog, const ChangeAccess& change);

}  // namespace sidedb
