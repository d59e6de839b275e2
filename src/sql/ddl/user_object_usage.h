// Which tables, views and functions depend on a user's type or function.
#pragma once

#include <set>

#include "catalog/catalog.h"

namespace sidedb {

// These return the OIDs of objects, so that of the element type for an array. For a function, they include row types.
std::set<uint32_t> list_used_objects(const Column& column);  // by its type and its generation expression
std::set<uint32_t> list_used_objects(const Index& index);
std::set<uint32_t> list_used_objects(const Trigger& trigger);
std::set<uint32_t> list_used_objects(const Table& table);  // by any of its parts, apart from a view's definition
std::set<uint32_t> list_used_objects(const View& view);
std::set<uint32_t> list_used_objects(const UserObject& object);

// Sets Table::environment, also for new_index, which table is about to get.
void update_environment(const Catalog& catalog, Table& table, const Index& new_index = {});

}  // namespace sidedb
