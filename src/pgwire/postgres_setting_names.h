// The run-time parameters of PostgreSQL, so that one that SideDB lacks is refused and not reported as unknown.
#pragma once

#include <string_view>

namespace sidedb {

// Ignores case.
bool is_postgres_setting(std::string_view name);

}  // namespace sidedb
