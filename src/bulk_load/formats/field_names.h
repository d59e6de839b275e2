// The comparison of the names in an input with those of columns and options.
#pragma once

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

namespace sidedb {

// Ignores ASCII case and surrounding spaces, and makes spaces and hyphens equal to underscores.
inline std::string normalize_name(std::string_view name) {
  return absl::StrReplaceAll(absl::AsciiStrToLower(absl::StripAsciiWhitespace(name)), {{" ", "_"}, {"-", "_"}});
}

}  // namespace sidedb
