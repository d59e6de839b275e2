// The first 16 bytes of a key as an integer, which decides most comparisons without reading the key.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <string_view>

namespace sidedb {

// A key with a smaller prefix is smaller. Equal prefixes decide nothing.
struct KeyPrefix {
  uint64_t high = 0;
  uint64_t low = 0;

  explicit KeyPrefix(std::string_view key) {
    uint64_t words[2] = {};
    std::memcpy(words, key.data(), std::min(key.size(), sizeof words));
    high = __builtin_bswap64(words[0]);
    low = __builtin_bswap64(words[1]);
  }
  auto operator<=>(const KeyPrefix&) const = default;
};

}  // namespace sidedb
