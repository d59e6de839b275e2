// Chooses symbols from a sample of strings, and compresses strings to the codes that SymbolTable decompresses.
#pragma once

#include <optional>
#include <string>

#include "storage/encoding/symbol_table.h"

namespace sidedb {

// Replaces packed_codes with codes at kSymbolCodeBits each. It may append to codes.
void pack_symbol_codes(std::vector<uint16_t>& codes, std::string& packed_codes);

// Not thread-safe. Training is deterministic.
class SymbolEncoder {
 public:
  static constexpr size_t kMinimumSampleBytes = 16 << 10;

  // Returns null if sample is too small or compresses too little.
  static std::unique_ptr<SymbolEncoder> train_symbols(std::span<const std::string_view> sample);

  // symbols are those of a Dictionary.
  static std::unique_ptr<SymbolEncoder> create_encoder(std::span<const std::string_view> symbols);
  // Returns null if sample is small compared with symbols, or if they do not halve its size.
  static std::unique_ptr<SymbolEncoder> adopt_symbols(std::span<const std::string_view> symbols,
                                                      std::span<const std::string_view> sample);
  SymbolEncoder();

  // The argument of SymbolTable::create_table(); valid as long as the encoder.
  std::vector<std::string_view> get_symbols() const;
  // Replaces packed_codes with the codes of all values, and sets the code count of each value.
  void compress_values(std::span<const std::string_view> values, std::string& packed_codes,
                       std::span<int64_t> code_counts);
  // Returns value as a CodedString, which is valid until the next call.
  std::string_view encode_string(std::string_view value);
  // Replaces each of values likewise. It is about twice as fast, because the tables stay in the CPU cache.
  void encode_strings(std::span<std::string_view> values);

 private:
  static constexpr size_t kSlotBits = 14;
  static constexpr size_t kSizeMaskBits = 13;

  struct Candidate;

  // Fills codes_, and sets the code count of each value.
  void encode_values(std::span<const std::string_view> values, std::span<int64_t> code_counts);
  uint16_t* encode_value(const char* input, size_t size, uint16_t* output) const;
  std::vector<Candidate> count_candidates(std::span<const std::string_view> sample,
                                          std::optional<uint32_t> minimum_pair_count);
  void add_symbol(const SymbolBytes& bytes, size_t size);
  void replace_symbols(std::vector<Candidate> candidates);

  size_t code_count_ = kSingleByteCodeCount;
  std::array<SymbolBytes, kSymbolCodeCount> symbols_{};
  std::array<uint8_t, kSymbolCodeCount> sizes_{};
  // A hash table of codes without collision handling: of two colliding symbols, only the better one is kept.
  std::array<uint16_t, size_t{1} << kSlotBits> slots_{};
  // By the hash of a prefix: bit (size - 1) is set if a symbol of that size may start with it.
  std::array<uint16_t, size_t{1} << kSizeMaskBits> size_masks_{};
  std::string padded_input_;
  std::vector<uint16_t> codes_;
  std::vector<int64_t> code_counts_;
};

}  // namespace sidedb
