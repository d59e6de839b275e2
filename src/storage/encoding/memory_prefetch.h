// Loads bytes into the processor's cache ahead of their use.
#pragma once

#include <algorithm>
#include <string_view>

namespace sidedb {

// Prefetches the start of bytes; the processor's own prefetcher takes over in a longer range.
inline void prefetch_bytes(std::string_view bytes) {
  constexpr size_t kCacheLineBytes = 64;
  constexpr size_t kMaximumBytes = 2048;
  for (size_t offset = 0; offset < std::min(bytes.size(), kMaximumBytes); offset += kCacheLineBytes) {
    __builtin_prefetch(&bytes[offset]);
  }
}

}  // namespace sidedb
