// The objects that a table's definition refers to, for DROP, pg_depend and the restore of a table.
#pragma once

#include <set>

#include "catalog/catalog.h"

namespace sidedb {

// The OIDs of the types, functions and sequences that a part of table names, and of the objects in its regclass,
// regtype and regnamespace literals.
std::set<uint32_t> list_dependencies(const Catalog& catalog, const Table& table, const CheckConstraint& check);
// Those of the default of column.
std::set<uint32_t> list_dependencies(const Catalog& catalog, const Table& table, const Column& column);
// Those of all parts, including the types of the columns.
std::set<uint32_t> list_dependencies(const Catalog& catalog, const Table& table);

}  // namespace sidedb
