#include "runtime/memory_pressure.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>

namespace sidedb {
namespace {

// An eviction frees blocks but rarely whole pages, so it stops growth instead of lowering the resident size. Shrinking
// until the excess is gone would therefore empty the cache.
constexpr uint64_t kCacheBytesPerExcessByte = 4;

}  // namespace

uint64_t read_anonymous_resident_bytes() {
  uint64_t total_pages = 0;
  uint64_t resident_pages = 0;
  uint64_t file_pages = 0;
  std::ifstream("/proc/self/statm") >> total_pages >> resident_pages >> file_pages;
  return (resident_pages - file_pages) * sysconf(_SC_PAGESIZE);
}

uint64_t compute_cache_capacity(const Settings& settings, uint64_t resident_bytes) {
  const uint64_t threshold_bytes = compute_pressure_threshold(settings.cache_bytes + settings.memory_bytes);
  const uint64_t excess_bytes = resident_bytes - std::min(resident_bytes, threshold_bytes);
  return settings.cache_bytes - std::min(settings.cache_bytes / 2, excess_bytes * kCacheBytesPerExcessByte);
}

}  // namespace sidedb
