#include "storage/segment/row_blocks.h"

#include "storage/encoding/chunk_checksum.h"
#include "storage/encoding/symbol_table.h"
#include "storage/segment/frame.h"
#include "storage/segment/page.h"

namespace sidedb {
namespace {

// A block is padded to the next aligned offset if that takes at most this fraction of the alignment.
constexpr size_t kMaximumPaddingDivisor = 16;
// A block crosses an aligned offset rather than being smaller than this many times its overhead.
constexpr size_t kMinimumOverheadRatio = 4;
constexpr size_t kMaximumVarintBytes = 10;
// A slice of symbol codes starts at an even code. If its first row starts at an odd one, the previous block has this
// many of its bytes too.
constexpr size_t kRepeatedCodeBytes = 2;

// Reads a chunk's headers. In a chunk, the bits of row_count values follow each array's header; a page's layout is read
// with a row_count of zero. last_array receives the last array.
ChunkLayout read_chunk_layout(ColumnId column, ByteReader& reader, size_t row_count, PackedIntegers& last_array) {
  ChunkLayout layout{column, reader.read_fixed<uint8_t>()};
  const uint8_t kind_mask = layout.header & 0xf;
  const bool has_strings = (kind_mask & get_kind_bit(CellKind::kBytes)) != 0;
  const int array_count =
      !std::has_single_bit(kind_mask) + ((kind_mask & get_kind_bit(CellKind::kInteger)) != 0) + has_strings;
  for (int i = 0; i < array_count; ++i) {
    const std::string_view bytes = reader.get_remaining();
    last_array = PackedIntegers(reader, row_count);
    if (reader.has_failed()) return layout;
    const size_t header_bytes =
        bytes.size() - reader.get_remaining().size() - (row_count * last_array.get_width() + 7) / 8;
    layout.arrays.push_back({bytes.substr(0, header_bytes), last_array.get_width(), bytes.data() + header_bytes});
  }
  const auto encoding = static_cast<BytesEncoding>(layout.header >> 4);
  if (has_strings && encoding != BytesEncoding::kDictionary) {
    layout.data_unit_bits = encoding == BytesEncoding::kSymbols ? kSymbolCodeBits : 8;
  }
  return layout;
}

char* store_varint(char* output, uint64_t value) {
  for (; value >= 0x80; value >>= 7) *output++ = static_cast<char>(value | 0x80);
  *output++ = static_cast<char>(value);
  return output;
}

}  // namespace

void RowBlockEncoder::add_string_data(std::string_view data, uint32_t unit_bits, const PackedIntegers& sizes,
                                      size_t row_count) {
  parts_.push_back({data.data(), unit_bits, unit_offsets_.size()});
  unit_offsets_.resize(unit_offsets_.size() + row_count + 1);
  uint32_t* const offsets = &unit_offsets_[parts_.back().first_offset_index];
  uint64_t* const bit_offsets = bit_offsets_.data();
  sizes.decode_values({nullptr, row_count}, offsets + 1);
  for (size_t row = 1, offset = 0; row <= row_count; ++row) {
    offsets[row] = offset += offsets[row];
    bit_offsets[row] += offset * unit_bits;
  }
}

std::string RowBlockEncoder::add_parts(std::span<const ChunkLocation> chunks, std::string_view chunk_bytes,
                                       size_t row_count) {
  parts_.clear();
  unit_offsets_.clear();
  bit_offsets_.assign(row_count + 1, 0);
  uint64_t fixed_row_bits = chunks.front().size * 8 / row_count;
  std::string page_layout;
  append_varint(page_layout, chunks.size() - 1);
  for (ColumnId previous_column; const auto& [column, offset, size] : chunks.subspan(1)) {
    ByteReader reader(get_chunk_payload(chunk_bytes.substr(offset, size)));
    PackedIntegers last_array;
    const ChunkLayout layout = read_chunk_layout(column, reader, row_count, last_array);
    append_varint(page_layout, column.value - std::exchange(previous_column, column).value);
    page_layout.push_back(static_cast<char>(layout.header));
    for (const ChunkLayout::Array& array : layout.arrays) {
      page_layout += array.header;
      fixed_row_bits += array.width;
      if (array.width > 0) parts_.push_back({array.bits, array.width});
    }
    if (layout.data_unit_bits > 0)
      add_string_data(reader.get_remaining(), layout.data_unit_bits, last_array, row_count);
  }
  for (size_t row = 1; row <= row_count; ++row) bit_offsets_[row] += row * fixed_row_bits;
  return page_layout;
}

size_t RowBlockEncoder::estimate_block_bytes(size_t begin, size_t end) const {
  return overhead_bytes_ + (bit_offsets_[end] - bit_offsets_[begin]) / 8;
}

size_t RowBlockEncoder::write_frame(std::span<const std::string_view> keys, std::span<const VersionHeader> headers,
                                    size_t begin, size_t end) {
  key_bytes_.clear();
  append_key_chunk(keys.subspan(begin, end - begin), headers.subspan(begin, end - begin), key_bytes_);
  const size_t maximum_bytes = kFrameOverheadBytes + key_bytes_.size() + estimate_block_bytes(begin, end) +
                               (parts_.size() + 1) * 2 * kMaximumVarintBytes + alignment_bytes_;
  if (frame_.size() < maximum_bytes) frame_.resize(maximum_bytes);
  char* position = store_varint(frame_.data() + kFrameHeaderBytes, key_bytes_.size());
  position += key_bytes_.copy(position, key_bytes_.size());
  for (const auto& [bytes, unit_bits, first_offset_index] : parts_) {
    const bool is_array = first_offset_index == SIZE_MAX;
    const size_t first_unit = is_array ? begin : unit_offsets_[first_offset_index + begin];
    const size_t end_unit = is_array ? end : unit_offsets_[first_offset_index + end];
    const size_t skipped_unit_count = !is_array && unit_bits == kSymbolCodeBits ? first_unit % 2 : 0;
    const size_t offset = (first_unit - skipped_unit_count) * unit_bits / 8;
    const size_t size = (end_unit * unit_bits + 7) / 8 - offset;
    if (!is_array) position = store_varint(position, size << 1 | skipped_unit_count);
    std::memcpy(position, bytes + offset, size);
    position += size;
  }
  return position - frame_.data() + sizeof(uint64_t);
}

uint64_t compute_minimum_block_bytes(std::span<const std::string_view> keys) {
  constexpr uint64_t kWideKeyBytes = 128;
  constexpr uint64_t kWideKeysPerBlock = 32;
  uint64_t key_bytes = 0;
  for (const std::string_view key : keys) key_bytes += key.size();
  return key_bytes <= kWideKeyBytes * keys.size() ? 0 : kWideKeysPerBlock * key_bytes / keys.size();
}

std::string RowBlockEncoder::encode_blocks(std::span<const std::string_view> keys,
                                           std::span<const VersionHeader> headers,
                                           std::span<const ChunkLocation> chunks, std::string_view chunk_bytes,
                                           uint64_t file_offset, BlockVisitor visit) {
  const size_t row_count = keys.size();
  std::string page_layout = add_parts(chunks, chunk_bytes, row_count);
  const size_t minimum_bytes = compute_minimum_block_bytes(keys);
  const auto round_up_size = [&](size_t size) {
    return size + (alignment_bytes_ - (file_offset + size) % alignment_bytes_) % alignment_bytes_;
  };
  for (size_t begin = 0, end = 0; begin < row_count; begin = end) {
    const size_t efficient_bytes = std::min(estimate_block_bytes(begin, row_count),
                                            std::max(minimum_bytes, kMinimumOverheadRatio * overhead_bytes_));
    const size_t limit = round_up_size(std::max({estimate_block_bytes(begin, begin + 1), efficient_bytes, size_t{1}}));
    for (end = begin + 1; end < row_count && estimate_block_bytes(begin, end + 1) <= limit;) ++end;
    size_t size = write_frame(keys, headers, begin, end);
    while (size > limit && end > begin + 1) {
      end -= std::max<size_t>((end - begin) * (size - limit) / size, 1);
      size = write_frame(keys, headers, begin, end);
    }
    const size_t row_bytes = estimate_block_bytes(begin, end) - overhead_bytes_;
    overhead_bytes_ = (overhead_bytes_ * 3 + std::min(size - std::min(size, row_bytes), alignment_bytes_) + 3) / 4;
    if (const size_t padding_bytes = round_up_size(size) - size;
        padding_bytes <= alignment_bytes_ / kMaximumPaddingDivisor) {
      std::memset(&frame_[size - sizeof(uint64_t)], 0, padding_bytes);
      size += padding_bytes;
    }
    seal_frame(frame_.data(), size, file_offset);
    visit({frame_.data(), size}, end);
    file_offset += size;
  }
  return page_layout;
}

RowBlockPayload RowBlockPayload::parse_bytes(std::string_view payload) {
  ByteReader reader(payload);
  const std::string_view keys = reader.read_length_prefixed();
  if (keys.empty()) return {};
  return {{keys.data(), keys.size() + kChunkChecksumBytes}, reader.get_remaining()};
}

bool ChunkAssembler::reset_page(std::string_view layout) {
  chunks_.clear();
  first_parts_.clear();
  part_widths_.clear();
  slices_.clear();
  row_count_ = 0;
  ByteReader reader(layout);
  PackedIntegers last_array;
  ColumnId column;
  for (uint64_t count = reader.read_varint(); count > 0 && !reader.has_failed(); --count) {
    const ColumnId previous_column = column;
    column.value += reader.read_varint();
    if (column <= previous_column) return false;
    const ChunkLayout& chunk = chunks_.emplace_back(read_chunk_layout(column, reader, 0, last_array));
    first_parts_.push_back(part_widths_.size());
    for (const ChunkLayout::Array& array : chunk.arrays) {
      if (array.width > 0) part_widths_.push_back(array.width);
    }
    if (chunk.data_unit_bits > 0) part_widths_.push_back(0);
  }
  return !reader.has_failed() && reader.is_at_end();
}

bool ChunkAssembler::add_block(std::string_view cells, size_t end_row) {
  const size_t first_row = std::exchange(row_count_, end_row);
  slices_.resize(slices_.size() + part_widths_.size());
  std::string_view* slice = slices_.data() + slices_.size() - part_widths_.size();
  ByteReader reader(cells);
  for (const uint32_t width : part_widths_) {
    size_t repeated_bytes = first_row * width % 8 != 0;
    size_t size = (end_row * width + 7) / 8 - first_row * width / 8;
    if (width == 0) {
      const uint64_t header = reader.read_varint();
      repeated_bytes = header % 2 * kRepeatedCodeBytes;
      size = header >> 1;
    }
    const std::string_view bytes = reader.read_bytes(size);
    if (bytes.size() < repeated_bytes) return false;
    *slice++ = bytes.substr(repeated_bytes);
  }
  return !reader.has_failed();
}

void ChunkAssembler::append_part(size_t part, std::string& output) const {
  for (size_t i = part; i < slices_.size(); i += part_widths_.size()) output += slices_[i];
}

void ChunkAssembler::append_chunk(size_t index, std::string& output) const {
  const ChunkLayout& chunk = chunks_[index];
  size_t part = first_parts_[index];
  output.push_back(static_cast<char>(chunk.header));
  for (const ChunkLayout::Array& array : chunk.arrays) {
    output += array.header;
    if (array.width > 0) append_part(part++, output);
  }
  if (chunk.data_unit_bits > 0) append_part(part, output);
}

}  // namespace sidedb
