// Substring search with SSE2. It is several times as fast as memmem() for the short patterns of LIKE.
#pragma once

#include <string_view>

namespace sidedb {

// The offset of the first occurrence of pattern, which is not empty, or std::string_view::npos.
size_t find_substring(std::string_view text, std::string_view pattern);

}  // namespace sidedb
