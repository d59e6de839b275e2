#include "storage/encoding/column_chunk.h"

#include <algorithm>

#include "storage/encoding/bit_unpacking.h"
#include "storage/encoding/chunk_checksum.h"
#include "storage/encoding/shared_symbols.h"
#include "storage/encoding/symbol_table.h"
#include "storage/encoding/vectorization.h"
#include "storage/scan/substring_screen.h"
#include "storage/segment/segment_metadata.h"

namespace sidedb {
namespace {

// Searching the codes of all rows at once costs less than testing more than one in this many rows.
constexpr size_t kSearchedRowsPerTestedRow = 5;

template <typename T>
void grow_array(std::vector<T>& array, size_t size) {
  if (array.size() < size) array.resize(size);
}

char* allocate_codes(size_t code_count, DecodedColumn& column) {
  column.buffer_capacity = code_count * sizeof(uint16_t) + kCodedStringPadding;
  column.buffer = std::make_unique_for_overwrite<char[]>(column.buffer_capacity);
  return column.buffer.get();
}

}  // namespace

ColumnChunk::ColumnChunk(int64_t constant) : kind_mask_(get_kind_bit(CellKind::kInteger)), integers_(constant) {}

std::optional<ColumnChunk> ColumnChunk::parse_bytes(std::string_view chunk, size_t row_count,
                                                    const Dictionary* dictionary) {
  ColumnChunk result;
  return result.assign_bytes(chunk, row_count, dictionary) ? std::optional(result) : std::nullopt;
}

void ColumnChunk::read_arrays(ByteReader& header_reader, ByteReader& bit_reader, size_t first_row, size_t row_count) {
  const auto header = header_reader.read_fixed<uint8_t>();
  kind_mask_ = header & 0xf;
  encoding_ = static_cast<BytesEncoding>(header >> 4);
  const auto read_array = [&] { return PackedIntegers(header_reader, bit_reader, first_row, row_count); };
  if (!std::has_single_bit(kind_mask_)) kinds_ = read_array();
  if (has_kind(CellKind::kInteger)) integers_ = read_array();
  if (has_kind(CellKind::kBytes)) codes_or_sizes_ = read_array();
}

bool ColumnChunk::assign_bytes(std::string_view chunk, size_t row_count, const Dictionary* dictionary) {
  if (chunk.empty()) return true;
  ByteReader reader(get_chunk_payload(chunk));
  read_arrays(reader, reader, 0, row_count);
  data_ = reader.get_remaining();
  return !reader.has_failed() && set_dictionary(dictionary);
}

bool ColumnChunk::assign_slice(ByteReader& layout, ByteReader& cells, size_t first_row, size_t row_count,
                               const Dictionary* dictionary) {
  read_arrays(layout, cells, first_row, row_count);
  if (has_kind(CellKind::kBytes) && encoding_ != BytesEncoding::kDictionary) {
    const uint64_t header = cells.read_varint();
    first_data_unit_ = header & 1;
    data_ = cells.read_bytes(header >> 1);
  }
  return !layout.has_failed() && !cells.has_failed() && set_dictionary(dictionary);
}

bool ColumnChunk::set_dictionary(const Dictionary* dictionary) {
  dictionary_ = dictionary;
  if (kind_mask_ == 0) return false;
  switch (encoding_) {
    case BytesEncoding::kPlain:
      return true;
    case BytesEncoding::kDictionary:
      if (dictionary != nullptr && !dictionary->get_values().empty()) return true;
      break;
    case BytesEncoding::kSymbols:
      if (dictionary != nullptr && dictionary->get_symbol_table() != nullptr) return true;
      break;
  }
  return false;
}

bool ColumnChunk::has_kind(CellKind kind) const { return (kind_mask_ & get_kind_bit(kind)) != 0; }

void ColumnChunk::decode_kinds(RowSelection rows, CellKind* output) const {
  if (std::has_single_bit(kind_mask_)) {
    std::memset(output, std::countr_zero(kind_mask_), rows.count);
    return;
  }
  uint32_t kinds[kMaximumPageRows];
  kinds_.decode_values(rows, kinds);
  // A kind outside kind_mask_ has no data, so it decodes as the first kind inside it.
  const uint32_t first_kind = std::countr_zero(kind_mask_);
  run_vectorized([&kinds, output, first_kind, kind_mask = uint32_t{kind_mask_}, row_count = rows.count] {
    for (size_t i = 0; i < row_count; ++i) {
      const uint32_t kind = kinds[i] & 3;
      output[i] = static_cast<CellKind>((kind_mask >> kind & 1) != 0 ? kind : first_kind);
    }
  });
}

bool ColumnChunk::decode_codes(RowSelection rows, uint32_t* output) const {
  codes_or_sizes_.decode_values(rows, output);
  const uint32_t maximum_code = run_vectorized([output, row_count = rows.count] {
    uint32_t maximum = 0;
    for (size_t i = 0; i < row_count; ++i) maximum = std::max(maximum, output[i]);
    return maximum;
  });
  return maximum_code < dictionary_->get_values().size();
}

size_t ColumnChunk::get_data_unit_count() const {
  return encoding_ == BytesEncoding::kSymbols ? data_.size() * 8 / kSymbolCodeBits : data_.size();
}

bool ColumnChunk::decode_offsets(size_t end_row, uint32_t* offsets) const {
  codes_or_sizes_.decode_values({nullptr, end_row}, offsets + 1);
  offsets[0] = first_data_unit_;
  return accumulate_values(offsets, end_row + 1) <= get_data_unit_count();
}

bool ColumnChunk::decode_strings(RowSelection rows, std::string_view* output, char*& buffer) const {
  uint32_t scratch[kMaximumPageRows + 1];
  if (encoding_ == BytesEncoding::kDictionary) {
    if (!decode_codes(rows, scratch)) return false;
    for (size_t i = 0; i < rows.count; ++i) output[i] = dictionary_->get_values()[scratch[i]];
    return true;
  }
  if (!decode_offsets(rows.get_row(rows.count - 1) + 1, scratch)) return false;
  const char* const data = data_.data();
  if (encoding_ == BytesEncoding::kPlain) {
    for (size_t i = 0; i < rows.count; ++i) {
      const size_t row = rows.get_row(i);
      output[i] = {data + scratch[row], data + scratch[row + 1]};
    }
    return true;
  }
  const SymbolTable& symbols = *dictionary_->get_symbol_table();
  char* end = buffer;
  for (size_t i = 0; i < rows.count; ++i) {
    const size_t row = rows.get_row(i);
    char* const begin = end;
    end = symbols.decompress_codes(SymbolCodes{data, scratch[row], scratch[row + 1]}, begin);
    output[i] = {begin, end};
  }
  buffer = end;
  return true;
}

const Dictionary* ColumnChunk::find_symbol_dictionary() const {
  const bool has_only_strings = (kind_mask_ & ~get_kind_bit(CellKind::kNull)) == get_kind_bit(CellKind::kBytes);
  return has_only_strings && encoding_ == BytesEncoding::kSymbols ? dictionary_ : nullptr;
}

// A NULL has no codes.
bool ColumnChunk::screen_strings(const SubstringScreen& screen, RowSelection rows, uint8_t* flags) const {
  uint32_t offsets[kMaximumPageRows + 1];
  const size_t end_row = rows.get_row(rows.count - 1) + 1;
  if (!decode_offsets(end_row, offsets)) return false;
  if (rows.count * kSearchedRowsPerTestedRow < end_row) {
    SymbolCodes strings[kMaximumPageRows / kSearchedRowsPerTestedRow];
    for (size_t i = 0; i < rows.count; ++i)
      strings[i] = {data_.data(), offsets[rows.get_row(i)], offsets[rows.get_row(i) + 1]};
    screen.test_strings({strings, rows.count}, flags);
    return true;
  }
  uint8_t row_flags[kMaximumPageRows];
  std::fill_n(row_flags, end_row, 0);
  for (size_t row = 0; row < end_row; ++row) {
    const size_t index = screen.find_candidate({data_.data(), offsets[row], offsets[end_row]});
    if (index == offsets[end_row]) break;
    while (offsets[row + 1] <= index) ++row;
    row_flags[row] = screen.contains_pattern({data_.data(), index, offsets[row + 1]});
  }
  for (size_t i = 0; i < rows.count; ++i) flags[i] = row_flags[rows.get_row(i)];
  return true;
}

std::optional<Cell> ColumnChunk::read_cell(size_t row, std::string& scratch) const {
  Cell cell{static_cast<CellKind>(std::countr_zero(kind_mask_))};
  if (!std::has_single_bit(kind_mask_)) {
    if (const auto kind = static_cast<CellKind>(kinds_.get_value(row) & 3); has_kind(kind)) cell.kind = kind;
  }
  if (cell.kind == CellKind::kInteger) cell.integer = integers_.get_value(row);
  if (cell.kind != CellKind::kBytes) return cell;
  const size_t code_or_size = static_cast<uint32_t>(codes_or_sizes_.get_value(row));
  if (encoding_ == BytesEncoding::kDictionary) {
    if (code_or_size >= dictionary_->get_values().size()) return std::nullopt;
    return Cell::make_bytes(dictionary_->get_values()[code_or_size]);
  }
  const size_t begin = size_t{first_data_unit_} + codes_or_sizes_.sum_values(row);
  if (begin + code_or_size > get_data_unit_count()) return std::nullopt;
  if (encoding_ == BytesEncoding::kPlain) return Cell::make_bytes(data_.substr(begin, code_or_size));
  const SymbolTable& symbols = *dictionary_->get_symbol_table();
  const SymbolCodes codes{data_.data(), begin, begin + code_or_size};
  scratch.resize(std::max(scratch.size(), symbols.get_decompressed_size(codes) + kMaximumSymbolBytes));
  return Cell::make_bytes({scratch.data(), symbols.decompress_codes(codes, scratch.data())});
}

void ColumnChunk::prepare_output(std::span<const Slice> slices, DecodedColumn& output) {
  size_t row_count = 0;
  size_t buffer_bytes = 0;
  bool has_strings = false;
  output.kind_mask = 0;
  output.dictionary = nullptr;
  for (const auto& [chunk, rows] : slices) {
    row_count += rows.count;
    output.kind_mask |= chunk->kind_mask_;
    if (!chunk->has_kind(CellKind::kBytes)) continue;
    if (chunk->encoding_ == BytesEncoding::kDictionary) {
      output.dictionary = chunk->dictionary_;
    } else {
      has_strings = true;
    }
    if (chunk->encoding_ == BytesEncoding::kSymbols) {
      buffer_bytes += chunk->get_data_unit_count() * kMaximumSymbolBytes;
    }
  }
  if (has_strings) output.dictionary = nullptr;
  grow_array(output.kinds, row_count);
  if (output.has_kind(CellKind::kInteger)) grow_array(output.integers, row_count);
  if (output.dictionary != nullptr) grow_array(output.codes, row_count);
  if (has_strings) grow_array(output.strings, row_count);
  if (buffer_bytes > output.buffer_capacity) {
    output.buffer_capacity = buffer_bytes + buffer_bytes / 4;
    output.buffer = std::make_unique_for_overwrite<char[]>(output.buffer_capacity);
  }
}

bool ColumnChunk::decode_coded_strings(size_t row_count, const CodedColumn& coded, DecodedColumn& output) const {
  if (encoding_ != BytesEncoding::kSymbols || dictionary_->get_id() != coded.dictionary->get_id() ||
      has_kind(CellKind::kInteger)) {
    return transcode_strings(row_count, *coded.encoder, output);
  }
  uint32_t offsets[kMaximumPageRows + 1];
  if (!decode_offsets(row_count, offsets)) return false;
  output = {.kinds = std::vector<CellKind>(row_count), .kind_mask = kind_mask_};
  decode_kinds({nullptr, row_count}, output.kinds.data());
  char* const codes = allocate_codes(offsets[row_count] + 1, output);
  for (size_t pair = 0; pair < (offsets[row_count] + 1) / 2; ++pair) {
    const auto bits = load_fixed<uint32_t>(data_.data() + pair * 3);
    store_fixed<uint32_t>(codes + pair * 4, (bits & 0xfff) | (bits << 4 & 0xfff0000));
  }
  output.strings.resize(row_count);
  for (size_t row = 0; row < row_count; ++row) {
    output.strings[row] = {codes + offsets[row] * sizeof(uint16_t), codes + offsets[row + 1] * sizeof(uint16_t)};
  }
  return true;
}

bool ColumnChunk::transcode_strings(size_t row_count, SymbolEncoder& encoder, DecodedColumn& output) const {
  DecodedColumn plain;
  const Slice slice{this, {nullptr, row_count}};
  if (!decode_slices({&slice, 1}, plain)) return false;
  output = {.kinds = plain.kinds, .kind_mask = plain.kind_mask, .integers = plain.integers};
  size_t plain_bytes = 0;
  for (size_t row = 0; row < row_count; ++row) plain_bytes += plain.get_cell(row).bytes.size();
  char* codes = allocate_codes(plain_bytes, output);
  output.strings.resize(row_count);
  for (size_t row = 0; row < row_count; ++row) {
    const std::string_view coded = encoder.encode_string(plain.get_cell(row).bytes);
    output.strings[row] = {codes, coded.copy(codes, coded.size())};
    codes += coded.size();
  }
  return true;
}

bool ColumnChunk::decode_slices(std::span<const Slice> slices, DecodedColumn& output) {
  prepare_output(slices, output);
  char* buffer = output.buffer.get();
  size_t position = 0;
  for (const auto& [chunk, rows] : slices) {
    if (rows.count == 0) continue;
    chunk->decode_kinds(rows, &output.kinds[position]);
    if (chunk->has_kind(CellKind::kInteger)) chunk->integers_.decode_values(rows, &output.integers[position]);
    if (chunk->has_kind(CellKind::kBytes)) {
      if (output.dictionary != nullptr ? !chunk->decode_codes(rows, &output.codes[position])
                                       : !chunk->decode_strings(rows, &output.strings[position], buffer)) {
        return false;
      }
    } else if (output.dictionary != nullptr) {
      std::fill_n(&output.codes[position], rows.count, 0);
    }
    position += rows.count;
  }
  return true;
}

}  // namespace sidedb
