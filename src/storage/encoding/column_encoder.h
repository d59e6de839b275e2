// Encodes the chunks of one column of one segment, and collects the dictionary that they share.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "storage/encoding/column_cells.h"
#include "storage/encoding/column_chunk.h"
#include "storage/encoding/symbol_encoder.h"
#include "storage/encoding/value_index.h"
#include "storage/segment/segment_metadata.h"

namespace sidedb {

// Working memory that the encoders of one thread share.
struct EncoderScratch {
  std::vector<int64_t> integers;
  std::vector<std::string_view> strings;
  std::string codes;
  std::vector<uint16_t> unpacked_codes;
};

class ColumnEncoder {
 public:
  ColumnEncoder() = default;
  // If shared has symbols, all byte strings are coded strings of it, each followed by kCodedStringPadding readable
  // bytes. Otherwise its values start the column's dictionary, and value i has the id i + 1.
  explicit ColumnEncoder(DictionaryPointer shared);

  // The column adopts these symbols instead of training its own, if they suit its sample.
  void suggest_symbols(DictionaryPointer symbols) { suggested_symbols_ = std::move(symbols); }
  // Returns the id of the dictionary's first value; the others follow. A cell with an id needs no hash lookup.
  uint32_t assign_value_ids(const Dictionary& dictionary);

  // Samples the byte strings of cells until there are enough to choose their encoding. Until then they are stored
  // plain.
  void extend_sample(const CellRange& cells);

  // Appends a chunk without its checksum, or nothing if all cells are absent. Extends the kinds and bounds in
  // statistics.
  void append_chunk(const CellRange& cells, EncoderScratch& scratch, std::string& output, ColumnStatistics& statistics);

  // Empty if no chunk needs a dictionary.
  std::string serialize_dictionary() const;

 private:
  static constexpr uint32_t kUnknownCode = UINT32_MAX;

  std::optional<uint32_t> find_code(std::string_view value);
  BytesEncoding append_byte_strings(const CellRange& cells, EncoderScratch& scratch, std::string& output,
                                    ColumnStatistics& statistics);
  BytesEncoding append_coded_strings(const CellRange& cells, EncoderScratch& scratch, std::string& output,
                                     ColumnStatistics& statistics) const;
  bool assign_codes(const CellRange& cells, std::span<int64_t> codes);

  std::vector<std::string> sample_;
  size_t sample_bytes_ = 0;
  bool has_chosen_encoding_ = false;
  bool uses_dictionary_ = false;
  bool is_dictionary_full_ = false;
  std::deque<std::string> value_storage_;
  std::vector<std::string_view> values_;  // indexed by code
  std::vector<uint64_t> sort_prefixes_;   // of values_
  ValueIndex value_index_;
  absl::flat_hash_map<uint64_t, uint32_t> first_value_ids_;  // by Dictionary::get_id()
  std::vector<uint32_t> codes_by_value_id_{kUnknownCode};
  size_t dictionary_bytes_ = 0;
  std::unique_ptr<SymbolEncoder> symbol_encoder_;
  DictionaryPointer shared_symbols_;
  DictionaryPointer suggested_symbols_;
};

}  // namespace sidedb
