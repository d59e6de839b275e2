// The only file that is compiled for AVX2. It must not instantiate code that other files share.
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <cstddef>
#include <cstdint>

namespace sidedb {

uint64_t compute_checksum_with_avx2(const char* data, size_t size, uint64_t seed) {
  return XXH3_64bits_withSeed(data, size, seed);
}

}  // namespace sidedb
