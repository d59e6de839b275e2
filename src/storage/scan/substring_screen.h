// Finds the compressed strings that may contain a pattern, without decompressing them. See journal/scan-cpu.md.
#pragma once

#include <span>

#include "storage/encoding/symbol_table.h"

namespace sidedb {

// An occurrence lies inside one symbol, or begins in one symbol and continues in the next. Immutable.
class SubstringScreen {
 public:
  // Only this prefix of a longer pattern is searched.
  static constexpr size_t kMaximumPatternBytes = 16;

  // Bitmaps of the symbols that contain the pattern, that end with any proper prefix of it, and that can follow any.
  struct CodeSets {
    std::array<uint16_t, kSymbolCodeCount / 16> containing{}, beginning{}, continuing{};
  };

  // pattern is not empty.
  SubstringScreen(const SymbolTable& symbols, std::string_view pattern);

  // The first code index from codes.begin on at which an occurrence may begin, or codes.end. The codes must be followed
  // by 8 readable bytes.
  size_t find_candidate(const SymbolCodes& codes) const;
  // Whether the string of codes contains the searched prefix of the pattern.
  bool contains_pattern(const SymbolCodes& codes) const;
  // Writes contains_pattern() of each of strings to flags. Their cache misses overlap.
  void test_strings(std::span<const SymbolCodes> strings, uint8_t* flags) const;

 private:
  bool test_code_pair(const SymbolCodes& codes, size_t index) const;
  // Tests 32 codes at a time, with AVX-512. Returns a candidate, or an index near the end before which there is none.
  size_t skip_code_groups(const SymbolCodes& codes) const;
  // For up to 256 strings, with AVX-512 and without a branch on the codes. A string whose flag is 0 does not contain
  // the pattern.
  void flag_candidates(std::span<const SymbolCodes> strings, uint8_t* flags) const;

  // By code. Bit i means that the symbol ends with the pattern's first i + 1 bytes, or that it can follow those. The
  // highest bit means that the symbol contains the pattern, and is set in all continuations.
  std::array<uint16_t, kSymbolCodeCount> beginnings_;
  std::array<uint16_t, kSymbolCodeCount> continuations_;
  std::array<uint8_t, kSymbolCodeCount> symbol_sizes_;
  size_t pattern_bytes_;
  CodeSets code_sets_;
};

}  // namespace sidedb
