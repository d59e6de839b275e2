// A materialized view is a table that has the definition of a view, and that only REFRESH changes.
#pragma once

#include "catalog/catalog.h"

namespace sidedb {

// The view whose result table stores. It has the table's id, name and columns.
std::shared_ptr<const View> make_defining_view(const Table& table);
// All views, and the defining views of all materialized ones.
std::vector<std::shared_ptr<const View>> list_view_definitions(const Catalog& catalog);

// kWrongObjectType for a materialized view.
Status check_is_changeable(const Table& table);
// kObjectNotInPrerequisiteState after WITH NO DATA.
Status check_is_populated(const Table& table);

}  // namespace sidedb
