#pragma once

#include <fmt/format.h>

#include <cstdio>

namespace sidedb {

// Prints to standard error. Unlike fmt::print(), it does not throw if that fails, as on a full disk.
template <typename... Arguments>
void print_diagnostic(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  const std::string text = fmt::format(format, std::forward<Arguments>(arguments)...);
  std::fwrite(text.data(), 1, text.size(), stderr);
}

}  // namespace sidedb
