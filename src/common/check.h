// Invariant checks. They stay enabled in release builds; user input must never be able to fail one.
#pragma once

#include <fmt/format.h>

#include <source_location>
#include <string_view>

namespace sidedb {

// Logs message and aborts the process.
[[noreturn]] void abort_process(std::string_view message,
                                std::source_location location = std::source_location::current());

}  // namespace sidedb

// SIDEDB_CHECK(condition) or SIDEDB_CHECK(condition, "format {}", arguments...).
#define SIDEDB_CHECK(condition, ...)                                                                    \
  do {                                                                                                  \
    if (!(condition)) [[unlikely]]                                                                      \
      ::sidedb::abort_process("check failed: " #condition __VA_OPT__(": " + fmt::format(__VA_ARGS__))); \
  } while (false)
