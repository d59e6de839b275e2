// Encodes the chunks of one column of one segment, and collects the dictionary that they share.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "storage/column_chunk.h"
#include "storage/segment_metadata.h"
#include "storage/symbol_encoder.h"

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
  // If shared_symbols is not null, all byte strings are coded strings of it.
  explicit ColumnEncoder(DictionaryPointer shared_symbols)
      : has_chosen_encoding_(shared_symbols != nullptr), shared_symbols_(std::move(shared_symbols)) {}

  // Samples the byte strings of cells until there are enough to choose their encoding. Until then they are stored
  // plain.
  void extend_sample(std::span<const Cell> cells);

  // Appends a chunk without its checksum, or nothing if all cells are absent. Extends the kinds and bounds in
  // statistics.
  void append_chunk(std::span<const Cell> cells, EncoderScratch& scratch, std::string& output,
                    ColumnStatistics& statistics);

  // Empty if no chunk needs a dictionary.
  std::string serialize_dictionary() const;

 private:
  struct ShortValue {
    uint64_t head = 0;
    uint64_t tail = 0;
    uint32_t size = 0;
    uint32_t code = 0;
  };

  std::optional<uint32_t> find_code(std::string_view value);
  BytesEncoding append_byte_strings(std::span<const Cell> cells, EncoderScratch& scratch, std::string& output,
                                    ColumnStatistics& statistics);
  BytesEncoding append_coded_strings(std::span<const Cell> cells, EncoderScratch& scratch, std::string& output,
                                     ColumnStatistics& statistics) const;
  bool assign_codes(std::span<const Cell> cells, std::span<int64_t> codes);

  std::vector<std::string> sample_;
  size_t sample_bytes_ = 0;
  bool has_chosen_encoding_ = false;
  bool uses_dictionary_ = false;
  bool is_dictionary_full_ = false;
  std::deque<std::string> value_storage_;
  std::vector<std::string_view> values_;  // indexed by code
  absl::flat_hash_map<std::string_view, uint32_t> codes_;
  std::vector<ShortValue> short_values_;  // a direct-mapped cache of codes_
  size_t dictionary_bytes_ = 0;
  std::unique_ptr<SymbolEncoder> symbol_encoder_;
  DictionaryPointer shared_symbols_;
};

}  // namespace sidedb
