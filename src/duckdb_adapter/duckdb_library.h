// What depends on the exact release of libduckdb: its C++ interface has no stable ABI, and some methods are patched.
#pragma once

#include <dlfcn.h>

#include "common/result.h"

namespace sidedb {

// kConfigFileError unless the loaded library has the version of the headers.
Status check_duckdb_version();

// The library's definition of a function that the executable replaces. A method takes its object as the first argument.
template <typename Signature>
Signature* find_library_function(const char* symbol) {
  return reinterpret_cast<Signature*>(dlsym(RTLD_NEXT, symbol));
}

}  // namespace sidedb
