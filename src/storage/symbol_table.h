// String compression with a static table of symbols (FSST). Every string decompresses independently.
#pragma once

#include <array>
#include <memory>
#include <span>
#include <string>
#include <vector>

namespace sidedb {

class SymbolEncoder {
 public:
  // Returns null if sample is too small or compresses too little.
  static std::unique_ptr<SymbolEncoder> train_symbols(std::span<const std::string_view> sample);
  ~SymbolEncoder();

  std::vector<std::string> get_symbols() const;
  // Replaces codes with the concatenated codes of values, and sets the code count of each value.
  void compress_values(std::span<const std::string_view> values, std::string& codes, std::span<int64_t> code_counts);

 private:
  void* encoder_ = nullptr;
};

class SymbolTable {
 public:
  static constexpr size_t kMaximumSymbolBytes = 8;

  // Returns null if there are too many symbols or one is too long.
  static std::shared_ptr<const SymbolTable> create_table(std::span<const std::string_view> symbols);

  // output needs kMaximumSymbolBytes per code. Returns the end of the decompressed bytes.
  char* decompress_codes(std::string_view codes, char* output) const;

 private:
  std::array<uint64_t, 256> symbols_{};
  std::array<uint8_t, 256> sizes_{};
};

}  // namespace sidedb
