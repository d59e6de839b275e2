// What depends on the exact release of libduckdb: its C++ interface has no stable ABI, and some methods are patched.
#pragma once

#include "common/result.h"

namespace sidedb {

// kConfigFileError unless the loaded library has the version of the headers.
Status check_duckdb_version();

}  // namespace sidedb
