#include "common/bytes.h"

// libpg_query links an older xxHash under the same symbol names.
#define XXH_INLINE_ALL
#include <xxhash.h>

namespace sidedb {

uint64_t compute_checksum(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace sidedb
