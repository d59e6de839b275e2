#include "duckdb_adapter/distribution/chunk_codec.h"

#include <absl/container/fixed_array.h>
#include <lz4.h>

#include "duckdb_adapter/errors.h"
#include "storage/encoding/vectorization.h"

namespace sidedb {
namespace {

using duckdb::PhysicalType;
using ColumnFormat = duckdb::RecursiveUnifiedVectorFormat;
using IntegerArray = absl::FixedArray<int64_t, STANDARD_VECTOR_SIZE>;

constexpr size_t kMinimumCompressedBytes = 1024;
// Lets integers of any width be stored and loaded as whole words.
constexpr size_t kPaddingBytes = sizeof(uint64_t);

[[noreturn]] void throw_malformed_segment() {
  throw_error({ErrorCode::kDataCorrupted, "rows that scan workers exchange are malformed or fail their checksum"});
}

// Calls function with an integer of the size of type's values, and with the number of those in a value.
template <typename Function>
void visit_fixed_size(PhysicalType type, Function function) {
  switch (const size_t size_bytes = duckdb::GetTypeIdSize(type)) {
    case 1:
      return function(uint8_t{}, 1);
    case 2:
      return function(int16_t{}, 1);
    case 4:
      return function(int32_t{}, 1);
    default:
      return function(int64_t{}, size_bytes / sizeof(int64_t));
  }
}

template <typename Getter>
void append_differences(std::string& output, std::span<const uint32_t> indexes, Getter get_value) {
  if (indexes.empty()) return;
  IntegerArray storage(indexes.size());
  int64_t* const values = storage.data();
  const auto [minimum, maximum] = run_vectorized([=] {
    for (size_t i = 0; i < indexes.size(); ++i) values[i] = get_value(indexes[i]);
    int64_t least = INT64_MAX;
    int64_t greatest = INT64_MIN;
    for (size_t i = 0; i < indexes.size(); ++i) {
      least = std::min(least, values[i]);
      greatest = std::max(greatest, values[i]);
    }
    return std::pair(least, greatest);
  });
  const size_t width = (std::bit_width(static_cast<uint64_t>(maximum) - static_cast<uint64_t>(minimum)) + 7) / 8;
  append_varint(output, encode_zigzag(minimum));
  output.push_back(static_cast<char>(width));
  if (width == 0) return;
  const size_t begin = output.size();
  output.resize(begin + width * storage.size() + kPaddingBytes);
  char* destination = &output[begin];
  for (const int64_t value : storage) {
    store_fixed(destination, static_cast<uint64_t>(value) - static_cast<uint64_t>(minimum));
    destination += width;
  }
  output.resize(output.size() - kPaddingBytes);
}

// Calls set_value(row, value) for the valid rows from offset on. The bytes of input are followed by padding.
template <typename Setter>
void read_differences(ByteReader& input, const duckdb::ValidityMask& validity, size_t offset, size_t row_count,
                      size_t valid_count, Setter set_value) {
  if (valid_count == 0) return;
  const auto minimum = static_cast<uint64_t>(decode_zigzag(input.read_varint()));
  const size_t width = input.read_fixed<uint8_t>();
  const char* source = input.read_bytes(width * valid_count).data();
  if (input.has_failed() || width > sizeof(uint64_t)) throw_malformed_segment();
  const uint64_t mask = width == sizeof(uint64_t) ? UINT64_MAX : (uint64_t{1} << 8 * width) - 1;
  const auto read_row = [&](size_t row) {
    set_value(row, minimum + (load_fixed<uint64_t>(source) & mask));
    source += width;
  };
  if (valid_count == row_count) {
    for (size_t row = offset; row < offset + row_count; ++row) read_row(row);
    return;
  }
  for (size_t row = offset; row < offset + row_count; ++row) {
    if (validity.RowIsValid(row)) read_row(row);
  }
}

// Appends the number of NULLs, and a bitmap of them if there are any. Returns the other rows' indexes in format.data.
std::span<const uint32_t> append_nulls(std::string& output, const duckdb::UnifiedVectorFormat& format,
                                       std::span<const uint32_t> rows, std::span<uint32_t> storage) {
  if (format.validity.AllValid()) {
    output.push_back(0);
    if (!format.sel->IsSet()) return rows;
    std::ranges::transform(rows, storage.begin(), [&](uint32_t row) { return format.sel->get_index(row); });
    return storage;
  }
  std::string bitmap((rows.size() + 7) / 8, '\0');
  size_t valid_count = 0;
  for (size_t i = 0; i < rows.size(); ++i) {
    storage[valid_count] = format.sel->get_index(rows[i]);
    const bool is_valid = format.validity.RowIsValid(storage[valid_count]);
    bitmap[i / 8] = static_cast<char>(bitmap[i / 8] | !is_valid << i % 8);
    valid_count += is_valid;
  }
  append_varint(output, rows.size() - valid_count);
  if (valid_count < rows.size()) output += bitmap;
  return storage.first(valid_count);
}

// Returns the number of valid rows.
size_t read_nulls(ByteReader& input, duckdb::ValidityMask& validity, size_t offset, size_t row_count) {
  if (input.read_varint() == 0) return row_count;
  const std::string_view bitmap = input.read_bytes((row_count + 7) / 8);
  if (input.has_failed()) throw_malformed_segment();
  size_t valid_count = row_count;
  for (size_t i = 0; i < row_count; ++i) {
    if ((bitmap[i / 8] >> i % 8 & 1) == 0) continue;
    validity.SetInvalid(offset + i);
    --valid_count;
  }
  return valid_count;
}

void append_vector(std::string& output, const ColumnFormat& column, std::span<const uint32_t> rows) {
  absl::FixedArray<uint32_t, STANDARD_VECTOR_SIZE> storage(rows.size());
  const std::span<const uint32_t> indexes = append_nulls(output, column.unified, rows, storage);
  const PhysicalType type = column.logical_type.InternalType();
  if (type == PhysicalType::STRUCT) {
    for (const ColumnFormat& field : column.children) append_vector(output, field, rows);
  } else if (type == PhysicalType::VARCHAR) {
    const auto* strings = reinterpret_cast<const duckdb::string_t*>(column.unified.data);
    append_differences(output, indexes, [&](uint32_t index) { return strings[index].GetSize(); });
    for (const uint32_t index : indexes) output.append(strings[index].GetData(), strings[index].GetSize());
  } else if (type == PhysicalType::LIST) {
    const auto* lists = reinterpret_cast<const duckdb::list_entry_t*>(column.unified.data);
    append_differences(output, indexes, [&](uint32_t index) { return lists[index].length; });
    std::vector<uint32_t> entries;
    for (const uint32_t index : indexes) {
      for (size_t i = 0; i < lists[index].length; ++i) entries.push_back(lists[index].offset + i);
    }
    append_vector(output, column.children[0], entries);
  } else {
    visit_fixed_size(type, [&]<typename Word>(Word, size_t word_count) {
      for (size_t i = 0; i < word_count; ++i) {
        const Word* words = reinterpret_cast<const Word*>(column.unified.data) + i;
        append_differences(output, indexes, [=](uint32_t index) { return words[index * word_count]; });
      }
    });
  }
}

bool has_strings(const duckdb::LogicalType& type) {
  if (type.InternalType() != PhysicalType::STRUCT) return !duckdb::TypeIsConstantSize(type.InternalType());
  return std::ranges::any_of(duckdb::StructType::GetChildTypes(type),
                             [](const auto& field) { return has_strings(field.second); });
}

// DuckDB's constructor calls memcpy() for an inlined string. text is followed by kPaddingBytes.
duckdb::string_t make_string(std::string_view text) {
  const size_t size = text.size();
  if (size == 0 || size > duckdb::string_t::INLINE_LENGTH) return {text.data(), static_cast<uint32_t>(size)};
  constexpr size_t kPrefixBytes = duckdb::string_t::PREFIX_BYTES;
  const auto load_bytes = [&](size_t offset, size_t byte_count) {
    return load_fixed<uint64_t>(text.data() + offset) & ((uint64_t{1} << 4 * byte_count << 4 * byte_count) - 1);
  };
  const size_t prefix_bytes = std::min(size, kPrefixBytes);
  return std::bit_cast<duckdb::string_t>(
      std::array{size | load_bytes(0, prefix_bytes) << 32, load_bytes(prefix_bytes, size - prefix_bytes)});
}

struct SegmentOwner final : duckdb::VectorBuffer {
  explicit SegmentOwner(SegmentBytes segment)
      : VectorBuffer(duckdb::VectorBufferType::OPAQUE_BUFFER), bytes(std::move(segment)) {}

  SegmentBytes bytes;
};

}  // namespace

ChunkEncoder::ChunkEncoder(duckdb::DataChunk& chunk) : columns_(chunk.ColumnCount()) {
  for (size_t i = 0; i < columns_.size(); ++i) {
    // The fields of a flat STRUCT have the same row numbers as the STRUCT.
    if (chunk.data[i].GetType().IsNested()) chunk.data[i].Flatten(chunk.size());
    duckdb::Vector::RecursiveToUnifiedFormat(chunk.data[i], chunk.size(), columns_[i]);
  }
}

void ChunkEncoder::append_block(std::span<const uint32_t> rows, std::string& blocks) const {
  append_varint(blocks, rows.size());
  for (const ColumnFormat& column : columns_) append_vector(blocks, column, rows);
}

SegmentBytes build_segment(std::string_view blocks, std::span<const duckdb::LogicalType> types) {
  std::string compressed;
  if (blocks.size() >= kMinimumCompressedBytes && blocks.size() <= LZ4_MAX_INPUT_SIZE &&
      std::ranges::any_of(types, has_strings)) {
    compressed.resize(blocks.size());
    const auto size_bytes = static_cast<int>(blocks.size());
    // The result is 0 if the compressed form would be larger.
    compressed.resize(LZ4_compress_default(blocks.data(), compressed.data(), size_bytes, size_bytes));
  }
  const std::string_view payload = compressed.empty() ? blocks : compressed;
  auto segment = std::make_shared<std::string>();
  segment->reserve(2 * sizeof(uint64_t) + payload.size() + kPaddingBytes);
  segment->resize(sizeof(uint64_t));
  append_varint(*segment, compressed.empty() ? 0 : blocks.size());
  segment->append(payload).append(kPaddingBytes, '\0');
  store_fixed(segment->data(), compute_checksum(std::string_view(*segment).substr(sizeof(uint64_t))));
  return segment;
}

void SegmentDecoder::open_segment(SegmentBytes segment) {
  ByteReader reader(*segment);
  const auto checksum = reader.read_fixed<uint64_t>();
  if (checksum != compute_checksum(reader.get_remaining())) throw_malformed_segment();
  const uint64_t original_bytes = reader.read_varint();
  std::string_view blocks = reader.read_bytes(reader.get_remaining().size() - kPaddingBytes);
  if (reader.has_failed() || original_bytes > LZ4_MAX_INPUT_SIZE) throw_malformed_segment();
  if (original_bytes > 0) {
    auto original = std::make_shared<std::string>(original_bytes + kPaddingBytes, '\0');
    const auto size_bytes = static_cast<int>(original_bytes);
    if (LZ4_decompress_safe(blocks.data(), original->data(), static_cast<int>(blocks.size()), size_bytes) != size_bytes)
      throw_malformed_segment();
    blocks = std::string_view(*original).substr(0, original_bytes);
    segment = std::move(original);
  }
  blocks_ = ByteReader(blocks);
  owner_ = duckdb::make_buffer<SegmentOwner>(std::move(segment));
}

void SegmentDecoder::append_rows(duckdb::DataChunk& chunk) {
  while (!is_at_end()) {
    const size_t row_count = ByteReader(blocks_).read_varint();
    if (row_count > STANDARD_VECTOR_SIZE) throw_malformed_segment();
    if (chunk.size() + row_count > STANDARD_VECTOR_SIZE) return;
    blocks_.read_varint();
    for (duckdb::Vector& vector : chunk.data) decode_vector(vector, chunk.size(), row_count);
    if (blocks_.has_failed()) throw_malformed_segment();
    chunk.SetCardinality(chunk.size() + row_count);
  }
}

void SegmentDecoder::decode_vector(duckdb::Vector& vector, size_t offset, size_t row_count) {
  const PhysicalType type = vector.GetType().InternalType();
  if (type == PhysicalType::VARCHAR) return decode_strings(vector, offset, row_count);
  if (type == PhysicalType::LIST) return decode_lists(vector, offset, row_count);
  duckdb::ValidityMask& validity = duckdb::FlatVector::Validity(vector);
  const size_t valid_count = read_nulls(blocks_, validity, offset, row_count);
  if (type == PhysicalType::STRUCT) {
    for (const auto& field : duckdb::StructVector::GetEntries(vector)) decode_vector(*field, offset, row_count);
    return;
  }
  visit_fixed_size(type, [&]<typename Word>(Word, size_t word_count) {
    for (size_t i = 0; i < word_count; ++i) {
      Word* words = reinterpret_cast<Word*>(vector.GetData()) + i;
      read_differences(blocks_, validity, offset, row_count, valid_count,
                       [=](size_t row, uint64_t value) { words[row * word_count] = static_cast<Word>(value); });
    }
  });
}

void SegmentDecoder::decode_strings(duckdb::Vector& vector, size_t offset, size_t row_count) {
  duckdb::ValidityMask& validity = duckdb::FlatVector::Validity(vector);
  const size_t valid_count = read_nulls(blocks_, validity, offset, row_count);
  auto* strings = duckdb::FlatVector::GetData<duckdb::string_t>(vector);
  read_differences(blocks_, validity, offset, row_count, valid_count, [&](size_t row, uint64_t size_bytes) {
    strings[row] = make_string(blocks_.read_bytes(size_bytes));
  });
  duckdb::StringVector::AddBuffer(vector, owner_);
}

void SegmentDecoder::decode_lists(duckdb::Vector& vector, size_t offset, size_t row_count) {
  duckdb::ValidityMask& validity = duckdb::FlatVector::Validity(vector);
  const size_t valid_count = read_nulls(blocks_, validity, offset, row_count);
  auto* lists = duckdb::FlatVector::GetData<duckdb::list_entry_t>(vector);
  const size_t first_entry = duckdb::ListVector::GetListSize(vector);
  std::fill_n(lists + offset, row_count, duckdb::list_entry_t(first_entry, 0));
  size_t end_entry = first_entry;
  read_differences(blocks_, validity, offset, row_count, valid_count, [&](size_t row, uint64_t length) {
    lists[row] = {end_entry, length};
    end_entry += length;
  });
  duckdb::ListVector::Reserve(vector, end_entry);
  decode_vector(duckdb::ListVector::GetEntry(vector), first_entry, end_entry - first_entry);
  duckdb::ListVector::SetListSize(vector, end_entry);
}

}  // namespace sidedb
