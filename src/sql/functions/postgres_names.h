// Tells a function or operator that SideDB lacks from one that PostgreSQL lacks too.
#pragma once

#include <string_view>

namespace sidedb {

bool is_postgres_function_or_operator(std::string_view name);

}  // namespace sidedb
