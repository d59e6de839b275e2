// The first 16 bytes of a key as an integer, which decides most comparisons without reading the key.
#pragma once

#include <cstdint>

#include "storage/segment/segment_metadata.h"

namespace sidedb {

// A key with a smaller prefix is smaller. Equal prefixes decide nothing.
struct KeyPrefix {
  uint64_t high = 0;
  uint64_t low = 0;

  explicit KeyPrefix(std::string_view key) {
    high = get_sort_prefix(key);
    if (key.size() > sizeof high) low = get_sort_prefix(key.substr(sizeof high));
  }
  // It compiles to a comparison without a branch.
  bool operator<(const KeyPrefix& other) const {
    return (static_cast<unsigned __int128>(high) << 64 | low) <
           (static_cast<unsigned __int128>(other.high) << 64 | other.low);
  }
  bool operator==(const KeyPrefix& other) const { return ((high ^ other.high) | (low ^ other.low)) == 0; }
};

}  // namespace sidedb
