// Finds the compressed strings that may contain a pattern, without decompressing them. See journal/scan-cpu.md.
#pragma once

#include "storage/encoding/symbol_table.h"

namespace sidedb {

// An occurrence lies inside one symbol, or begins in one symbol and continues in the next. Immutable.
class SubstringScreen {
 public:
  // Only this prefix of a longer pattern is searched.
  static constexpr size_t kMaximumPatternBytes = 16;

  // pattern is not empty.
  SubstringScreen(const SymbolTable& symbols, std::string_view pattern);

  // The first code index from codes.begin on at which an occurrence may begin, or codes.end. The codes must be followed
  // by 8 readable bytes.
  size_t find_candidate(SymbolCodes codes) const;
  // Whether the string of codes contains the searched prefix of the pattern.
  bool contains_pattern(SymbolCodes codes) const;

 private:
  using CodeSet = std::array<uint16_t, kSymbolCodeCount / 16>;  // a bitmap

  bool test_code_pair(SymbolCodes codes, size_t index) const;
  // Tests 32 codes at a time, with AVX-512. Returns a candidate, or an index near the end before which there is none.
  size_t skip_code_groups(SymbolCodes codes) const;

  // By code. Bit i means that the symbol ends with the pattern's first i + 1 bytes, or that it can follow those. The
  // highest bit means that the symbol contains the pattern, and is set in all continuations.
  std::array<uint16_t, kSymbolCodeCount> beginnings_;
  std::array<uint16_t, kSymbolCodeCount> continuations_;
  std::array<uint8_t, kSymbolCodeCount> symbol_sizes_;
  size_t pattern_bytes_;
  // The symbols that contain the pattern, that end with any proper prefix of it, and that can follow any.
  CodeSet containing_codes_{};
  CodeSet beginning_codes_{};
  CodeSet continuing_codes_{};
};

}  // namespace sidedb
