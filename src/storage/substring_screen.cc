#include "storage/substring_screen.h"

namespace sidedb {
namespace {

// Only this prefix of a longer pattern is searched.
constexpr size_t kMaximumPatternBytes = 16;
constexpr uint32_t kContainsBit = 1 << 15;
constexpr size_t kCodeMask = kSymbolCodeCount - 1;

}  // namespace

SubstringScreen::SubstringScreen(const SymbolTable& symbols, std::string_view pattern) {
  pattern = pattern.substr(0, kMaximumPatternBytes);
  std::array<uint32_t, 256> positions{};  // of each byte in pattern
  for (size_t i = 0; i < pattern.size(); ++i) positions[static_cast<uint8_t>(pattern[i])] |= 1 << i;
  const uint32_t last_position = 1 << (pattern.size() - 1);
  const uint64_t later_positions = UINT64_MAX << pattern.size();
  for (size_t code = 0; code < kSymbolCodeCount; ++code) {
    const auto [words, size] = symbols.get_symbol(code);
    const auto bytes = std::bit_cast<std::array<uint8_t, kMaximumSymbolBytes>>(words);
    uint32_t prefixes = 0;
    uint32_t earlier_prefixes = 0;
    uint64_t continued_prefixes = UINT64_MAX;
    for (size_t i = 0; i < size; ++i) {
      earlier_prefixes |= prefixes = (prefixes << 1 | 1) & positions[bytes[i]];
      continued_prefixes &= (positions[bytes[i]] | later_positions) >> (i + 1);
    }
    beginnings_[code] = (prefixes & (last_position - 1)) | ((earlier_prefixes & last_position) != 0 ? kContainsBit : 0);
    continuations_[code] = continued_prefixes | kContainsBit;
  }
}

size_t SubstringScreen::find_candidate(SymbolCodes codes) const {
  const auto test_pair = [this](uint64_t pair) {
    return beginnings_[pair & kCodeMask] & continuations_[pair >> kSymbolCodeBits & kCodeMask];
  };
  for (size_t index = codes.begin; index < codes.end; index += 4) {
    // Five codes.
    const uint64_t group = load_fixed<uint64_t>(codes.data + index * 3 / 2) >> index % 2 * 4;
    if ((test_pair(group) | test_pair(group >> kSymbolCodeBits) | test_pair(group >> 2 * kSymbolCodeBits) |
         test_pair(group >> 3 * kSymbolCodeBits)) == 0) [[likely]] {
      continue;
    }
    size_t offset = 0;
    while (test_pair(group >> offset * kSymbolCodeBits) == 0) ++offset;
    return std::min(index + offset, codes.end);
  }
  return codes.end;
}

}  // namespace sidedb
