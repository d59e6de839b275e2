// Decompresses strings that are stored as 12-bit codes of symbols. Every string decompresses independently.
//
// Codes 0 to 255 stand for single bytes, so there is no escape code; the others stand for symbols of 2 to 16 bytes. The
// comparison with FSST is in journal/string-compression.md.
#pragma once

#include <array>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "common/bytes.h"

namespace sidedb {

constexpr size_t kSymbolCodeBits = 12;
constexpr size_t kSymbolCodeCount = size_t{1} << kSymbolCodeBits;
constexpr size_t kSingleByteCodeCount = 256;
constexpr size_t kMaximumSymbolBytes = 16;

// The bytes of a symbol, padded with zeros.
using SymbolBytes = std::array<uint64_t, kMaximumSymbolBytes / sizeof(uint64_t)>;

// The codes [begin, end) of a packed code array, which must be followed by a readable byte.
struct SymbolCodes {
  const char* data;
  size_t begin;
  size_t end;

  // The code is in the low kSymbolCodeBits.
  size_t load_code(size_t index) const { return load_fixed<uint16_t>(data + index * 3 / 2) >> index % 2 * 4; }
};

// A column encoder may read this many bytes beyond a coded string.
constexpr size_t kCodedStringPadding = 32;

// A string's codes as unaligned 16-bit integers: the form in which it is handed to a segment builder.
struct CodedString {
  explicit CodedString(std::string_view bytes) : data(bytes.data()), end(bytes.size() / sizeof(uint16_t)) {}
  size_t get_code_count() const { return end; }
  size_t load_code(size_t index) const { return load_fixed<uint16_t>(data + index * sizeof(uint16_t)); }

  const char* data;
  size_t begin = 0;
  size_t end;
};

// Immutable. A code without a symbol decompresses to unspecified bytes.
class SymbolTable {
 public:
  // symbols[i] has code kSingleByteCodeCount + i. Returns null if there are too many or one is too long.
  static std::shared_ptr<const SymbolTable> create_table(std::span<const std::string_view> symbols);

  // The symbol's padded bytes and its size.
  std::pair<const SymbolBytes&, size_t> get_symbol(size_t code) const {
    code &= sizes_.size() - 1;
    return {symbols_[code], sizes_[code]};
  }

  // In these two, codes is a SymbolCodes or a CodedString.
  size_t get_decompressed_size(const auto codes) const {
    size_t size = 0;
    for (size_t index = codes.begin; index < codes.end; ++index)
      size += sizes_[codes.load_code(index) & (sizes_.size() - 1)];
    return size;
  }

  // Returns the end of the decompressed bytes. It may overwrite kMaximumSymbolBytes beyond that end.
  char* decompress_codes(const auto codes, char* output) const {
    // Local copies, since the stores to output could alias the members.
    const SymbolBytes* const symbols = symbols_.data();
    const uint8_t* const sizes = sizes_.data();
    const size_t code_mask = sizes_.size() - 1;
    for (size_t index = codes.begin; index < codes.end; ++index) {
      const size_t code = codes.load_code(index) & code_mask;
      const size_t size = sizes[code];
      store_fixed(output, symbols[code]);
      output += size;
    }
    return output;
  }

 private:
  // Indexed by code. Their size is a power of two.
  std::vector<SymbolBytes> symbols_;
  std::vector<uint8_t> sizes_;
};

}  // namespace sidedb
