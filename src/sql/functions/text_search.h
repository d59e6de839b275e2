// Substring search in linear time. The worst case of std::string_view::find() is quadratic.
#pragma once

#include <absl/strings/str_split.h>

#include <cstring>

namespace sidedb {

// The byte offset of the first occurrence, or npos.
inline size_t find_text(std::string_view text, std::string_view pattern) {
  constexpr size_t kMaximumShortPatternBytes = 16;
  if (pattern.size() <= kMaximumShortPatternBytes || pattern.size() > text.size()) return text.find(pattern);
  const void* match = memmem(text.data(), text.size(), pattern.data(), pattern.size());
  return match == nullptr ? std::string_view::npos : static_cast<const char*>(match) - text.data();
}

// As absl::StrSplit(). delimiter is not empty.
inline auto split_text(std::string_view text, std::string_view delimiter) {
  struct Delimiter {
    std::string_view pattern;

    // NOLINTNEXTLINE(readability-identifier-naming): absl::StrSplit() requires this name.
    std::string_view Find(std::string_view text, size_t offset) const {
      text.remove_prefix(offset);
      return text.substr(std::min(find_text(text, pattern), text.size()), pattern.size());
    }
  };
  return absl::StrSplit(text, Delimiter{delimiter});
}

}  // namespace sidedb
