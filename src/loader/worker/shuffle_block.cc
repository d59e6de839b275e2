#include "loader/worker/shuffle_block.h"

#include <absl/strings/resize_and_overwrite.h>
#include <lz4.h>

#include "common/varint_writer.h"
#include "loader/worker/columnar_entries.h"

namespace sidedb {
namespace {

// The columnar form of a smaller block would be mostly headers.
constexpr size_t kMinimumColumnarBytes = 2048;

struct BlockContents {
  uint64_t entry_bytes;
  uint64_t columnar_bytes;
  std::string_view payload;
};

std::optional<BlockContents> parse_block(std::string_view block) {
  ByteReader reader(block);
  const auto stored_checksum = reader.read_fixed<uint64_t>();
  const bool has_valid_checksum = stored_checksum == compute_checksum(reader.get_remaining());
  const uint64_t size = reader.read_varint();
  const uint64_t columnar_bytes = reader.read_varint();
  if (!has_valid_checksum || reader.has_failed() || columnar_bytes > size || size > LZ4_MAX_INPUT_SIZE)
    return std::nullopt;
  return BlockContents{size, columnar_bytes, reader.get_remaining()};
}

std::optional<std::string> decompress_payload(std::string_view payload, size_t size) {
  if (payload.size() == size) return std::string(payload);
  std::string bytes;
  absl::StringResizeAndOverwrite(bytes, size, [&](char* data, size_t) {
    return std::max(LZ4_decompress_safe(payload.data(), data, static_cast<int>(payload.size()), static_cast<int>(size)),
                    0);
  });
  if (bytes.size() != size) return std::nullopt;
  return bytes;
}

}  // namespace

[[gnu::flatten]] void append_shuffle_entry(std::string& output, const ShuffleEntry& entry) {
  const size_t begin = output.size();
  const size_t maximum_size = begin + entry.key.size() + entry.row.size() + 4 * kMaximumVarintBytes;
  if (maximum_size > output.capacity()) output.reserve(std::max(maximum_size, 2 * begin));
  absl::StringResizeAndOverwrite(output, maximum_size, [&](char* data, size_t) {
    char* const end = write_length_prefixed(write_length_prefixed(data + begin, entry.key), entry.row);
    return write_varint(write_varint(end, entry.origin.split), entry.origin.line_offset) - data;
  });
}

void append_shuffle_block(std::string& output, std::string_view entries, ShuffleEncoding encoding) {
  SIDEDB_CHECK(entries.size() <= LZ4_MAX_INPUT_SIZE);
  const size_t checksum_offset = output.size();
  append_fixed(output, uint64_t{0});
  append_varint(output, entries.size());
  std::optional<std::string> columnar;
  if (encoding == ShuffleEncoding::kCompressed && entries.size() >= kMinimumColumnarBytes)
    columnar = encode_columnar_entries(entries);
  if (columnar && columnar->size() >= entries.size()) columnar.reset();
  append_varint(output, columnar ? columnar->size() : 0);
  if (columnar) entries = *columnar;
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

std::string_view compress_shuffle_block(std::string_view block, std::string& buffer) {
  const std::optional<BlockContents> contents = parse_block(block);
  if (!contents || contents->payload.size() != contents->entry_bytes) return block;
  buffer.clear();
  append_shuffle_block(buffer, contents->payload, ShuffleEncoding::kCompressed);
  return buffer;
}

Result<std::string> decode_shuffle_block(std::string_view block) {
  std::string buffer;
  SIDEDB_ASSIGN(const std::string_view entries, read_shuffle_block(block, buffer));
  return buffer.empty() ? std::string(entries) : std::move(buffer);
}

Result<std::string_view> read_shuffle_block(std::string_view block, std::string& buffer) {
  if (const std::optional<BlockContents> contents = parse_block(block)) {
    const auto [entry_bytes, columnar_bytes, payload] = *contents;
    if (columnar_bytes == 0 && payload.size() == entry_bytes) return payload;
    std::optional<std::string> bytes = decompress_payload(payload, columnar_bytes != 0 ? columnar_bytes : entry_bytes);
    if (bytes && columnar_bytes != 0) bytes = decode_columnar_entries(*bytes, entry_bytes);
    if (bytes) return std::string_view(buffer = *std::move(bytes));
  }
  return make_error(ErrorCode::kDataCorrupted, "a shuffle block of {} bytes is corrupt", block.size());
}

}  // namespace sidedb
