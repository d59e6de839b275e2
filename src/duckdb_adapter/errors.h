// Carries an Error through DuckDB, and gives DuckDB's own errors a SQLSTATE.
#pragma once

#include <duckdb/common/error_data.hpp>

#include "common/result.h"

namespace sidedb {

[[noreturn]] void throw_error(const Error& error);
// kFeatureNotSupported.
[[noreturn]] void throw_unsupported_error(std::string_view feature);

template <typename T>
T get_or_throw(Result<T> result) {
  if (!result) throw_error(result.get_error());
  return *std::move(result);
}

Error convert_error(const duckdb::ErrorData& error);

// Calls function, which returns a Result, and converts its exceptions.
template <typename Function>
std::invoke_result_t<Function> catch_errors(Function function) {
  try {
    return function();
  } catch (const std::exception& exception) {
    return convert_error(duckdb::ErrorData(exception));
  }
}

}  // namespace sidedb
