// Decodes the cells of one column in one page. Format: docs/storage-format.md.
#pragma once

#include <optional>

#include "storage/encoding/decoded_column.h"
#include "storage/encoding/packed_integers.h"

namespace sidedb {

struct CodedColumn;
class SubstringScreen;
class SymbolEncoder;

// Stored.
enum class BytesEncoding : uint8_t { kPlain, kDictionary, kSymbols };

// A view of a chunk and its dictionary, which must outlive it. It does not verify the checksum, but no input makes it
// read out of bounds. A default-constructed chunk has only absent cells.
class ColumnChunk {
 public:
  ColumnChunk() = default;
  // Every cell is this integer.
  explicit ColumnChunk(int64_t constant);
  // chunk includes its checksum; an empty one has only absent cells. Returns nullopt if it is malformed.
  static std::optional<ColumnChunk> parse_bytes(std::string_view chunk, size_t row_count, const Dictionary* dictionary);
  // As parse_bytes(), into a default-constructed object, which saves a copy. Returns false if chunk is malformed.
  bool assign_bytes(std::string_view chunk, size_t row_count, const Dictionary* dictionary);
  // As assign_bytes(), for the rows of a row block, which start at first_row of its page. It reads the chunk's headers
  // from the page's layout, and the slices of its arrays and string data from the block's cells.
  bool assign_slice(ByteReader& layout, ByteReader& cells, size_t first_row, size_t row_count,
                    const Dictionary* dictionary);

  // The cell may point into scratch. Returns nullopt if the chunk is malformed.
  std::optional<Cell> read_cell(size_t row, std::string& scratch) const;

  // Null unless every cell is NULL or a string that is compressed with this dictionary's symbols.
  const Dictionary* find_symbol_dictionary() const;
  // Requires that dictionary. Sets one flag for each of rows, which is not empty: whether the cell contains the
  // screen's pattern. Returns false if the chunk is malformed.
  bool screen_strings(const SubstringScreen& screen, RowSelection rows, uint8_t* flags) const;

  // The rows to decode of one chunk.
  struct Slice {
    const ColumnChunk* chunk;
    RowSelection rows;
  };
  // Decodes slices, which must share their dictionary, one after the other. Returns false if a chunk is malformed.
  static bool decode_slices(std::span<const Slice> slices, DecodedColumn& output);
  // Decodes the first row_count rows, with coded strings in place of their byte strings.
  bool decode_coded_strings(size_t row_count, const CodedColumn& coded, DecodedColumn& output) const;

 private:
  void read_arrays(ByteReader& header_reader, ByteReader& bit_reader, size_t first_row, size_t row_count);
  // Returns false if the chunk's header is invalid, or needs what dictionary lacks.
  bool set_dictionary(const Dictionary* dictionary);
  bool transcode_strings(size_t row_count, SymbolEncoder& encoder, DecodedColumn& output) const;
  bool has_kind(CellKind kind) const;
  static void prepare_output(std::span<const Slice> slices, DecodedColumn& output);
  void decode_kinds(RowSelection rows, CellKind* output) const;
  bool decode_codes(RowSelection rows, uint32_t* output) const;
  bool decode_strings(RowSelection rows, std::string_view* output, char*& buffer) const;
  // The size of data_ in codes if it is compressed, and otherwise in bytes.
  size_t get_data_unit_count() const;
  // Writes the end_row + 1 first offsets of strings, in those units.
  bool decode_offsets(size_t end_row, uint32_t* offsets) const;

  uint8_t kind_mask_ = 1;
  BytesEncoding encoding_ = BytesEncoding::kPlain;
  uint8_t first_data_unit_ = 0;  // of row 0
  PackedIntegers kinds_;
  PackedIntegers integers_;
  PackedIntegers codes_or_sizes_;
  std::string_view data_;
  const Dictionary* dictionary_ = nullptr;
};

}  // namespace sidedb
