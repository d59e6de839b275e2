// The codes of a dictionary that pass a filter.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "storage/encoding/dictionary.h"

namespace sidedb {

class CodeSet {
 public:
  // The last code is for NULL.
  static constexpr uint32_t kCodeCount = Dictionary::kMaximumValueCount + 1;

  void add_code(uint32_t code) {
    words_[code / 32] |= uint32_t{1} << code % 32;
    end_code_ = std::max(end_code_, code + 1);
  }
  // Writes 1 for each of codes that is in the set, and 0 for the others. They are below kCodeCount.
  void test_codes(std::span<const uint32_t> codes, uint8_t* flags) const;

 private:
  // Two vectors of AVX-512.
  static constexpr uint32_t kCodesPerTable = 1024;

  // Returns the number of codes tested.
  size_t test_code_groups(std::span<const uint32_t> codes, uint8_t* flags) const;

  std::array<uint32_t, (kCodeCount + kCodesPerTable - 1) / kCodesPerTable * kCodesPerTable / 32> words_{};
  uint32_t end_code_ = 0;  // no greater code is in the set
};

}  // namespace sidedb
