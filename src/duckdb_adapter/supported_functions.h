// The functions and operators that queries may name. DuckDB has many more, but some of those reach its own state, and
// others share a name with a PostgreSQL function without sharing its meaning.
#pragma once

#include <string_view>

namespace sidedb {

bool is_supported_function(std::string_view name);
bool is_supported_operator(std::string_view symbol);

}  // namespace sidedb
