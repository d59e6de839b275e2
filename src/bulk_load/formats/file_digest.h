// A hash of all bytes of a file that any number of readers compute in parts, wherever they divide it.
//
// The file is cut into blocks of kDigestBlockBytes. The digest of a range is the sum of the checksums of the blocks
// that begin in it, each seeded with its offset. So the digests of adjacent ranges add up to that of their union.
// Labels store such sums, so this is a stored format.
#pragma once

#include "runtime/file_system.h"

namespace sidedb {

constexpr uint64_t kDigestBlockBytes = 4096;

// The digest of [begin, end). bytes starts at begin, and continues to the end of the last block or of the data.
uint64_t compute_range_digest(std::string_view bytes, uint64_t begin, uint64_t end);

// Blocks. The data, and therefore its last block, ends at data_end.
Result<uint64_t> read_range_digest(File& file, uint64_t begin, uint64_t end, uint64_t data_end);

}  // namespace sidedb
