#include "bulk_load/formats/file_digest.h"

#include "bulk_load/formats/text_split.h"
#include "common/bytes.h"

namespace sidedb {
namespace {

constexpr uint64_t kReadBytes = uint64_t{256} << 10;

uint64_t align_to_digest_block(uint64_t offset) {
  return (offset + kDigestBlockBytes - 1) / kDigestBlockBytes * kDigestBlockBytes;
}

}  // namespace

uint64_t compute_range_digest(std::string_view bytes, uint64_t begin, uint64_t end) {
  uint64_t digest = 0;
  for (uint64_t offset = align_to_digest_block(begin); offset < end; offset += kDigestBlockBytes) {
    digest += compute_checksum(bytes.substr(offset - begin, kDigestBlockBytes), offset);
  }
  return digest;
}

Result<uint64_t> read_range_digest(File& file, uint64_t begin, uint64_t end, uint64_t data_end) {
  end = std::min(align_to_digest_block(end), data_end);
  uint64_t digest = 0;
  std::string bytes;
  for (uint64_t offset = align_to_digest_block(begin); offset < end; offset += kReadBytes) {
    bytes.clear();
    SIDEDB_TRY(append_file_bytes(bytes, file, offset, std::min(kReadBytes, end - offset)));
    digest += compute_range_digest(bytes, offset, offset + bytes.size());
  }
  return digest;
}

}  // namespace sidedb
