#include "loader/worker/shuffle_block.h"

#include <absl/strings/resize_and_overwrite.h>
#include <lz4.h>

namespace sidedb {

void append_shuffle_block(std::string& output, std::string_view entries, ShuffleEncoding encoding) {
  SIDEDB_CHECK(entries.size() <= LZ4_MAX_INPUT_SIZE);
  const size_t checksum_offset = output.size();
  append_fixed(output, uint64_t{0});
  append_varint(output, entries.size());
  const size_t header_end = output.size();
  const int size = static_cast<int>(entries.size());
  absl::StringResizeAndOverwrite(output, header_end + size, [&](char* data, size_t) {
    // LZ4 returns zero if its output does not fit.
    const int compressed_size = encoding == ShuffleEncoding::kCompressed && size > 0
                                    ? LZ4_compress_default(entries.data(), data + header_end, size, size - 1)
                                    : 0;
    return header_end + (compressed_size > 0 ? compressed_size : entries.copy(data + header_end, size));
  });
  store_fixed(output.data() + checksum_offset,
              compute_checksum(std::string_view(output).substr(checksum_offset + sizeof(uint64_t))));
}

Result<std::string> decode_shuffle_block(std::string_view block) {
  ByteReader reader(block);
  const auto stored_checksum = reader.read_fixed<uint64_t>();
  const bool has_valid_checksum = stored_checksum == compute_checksum(reader.get_remaining());
  const uint64_t size = reader.read_varint();
  const std::string_view payload = reader.get_remaining();
  if (has_valid_checksum && !reader.has_failed() && size <= LZ4_MAX_INPUT_SIZE) {
    if (payload.size() == size) return std::string(payload);
    std::string entries;
    absl::StringResizeAndOverwrite(entries, size, [&](char* data, size_t) {
      return std::max(
          LZ4_decompress_safe(payload.data(), data, static_cast<int>(payload.size()), static_cast<int>(size)), 0);
    });
    if (entries.size() == size) return entries;
  }
  return make_error(ErrorCode::kDataCorrupted, "a shuffle block of {} bytes is corrupt", block.size());
}

}  // namespace sidedb
