#include "common/bytes.h"

// libpg_query links an older xxHash under the same symbol names.
#define XXH_INLINE_ALL
#include <xxhash.h>

namespace sidedb {

// In checksum_avx2.cc.
uint64_t compute_checksum_with_avx2(const char* data, size_t size, uint64_t seed);

uint64_t compute_checksum(std::string_view bytes, uint64_t seed) {
  if (__builtin_cpu_supports("avx2")) return compute_checksum_with_avx2(bytes.data(), bytes.size(), seed);
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace sidedb
