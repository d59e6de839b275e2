// Finds the dictionary codes of whole values.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string_view>
#include <vector>

#include "common/bytes.h"

namespace sidedb {

// It does not own the values. Not thread-safe.
class ValueIndex {
 public:
  void add_value(std::string_view value, uint32_t code) {
    codes_.emplace(value, code);
    short_values_.resize(size_t{1} << kShortValueHashBits);
  }

  std::optional<uint32_t> find_code(std::string_view value) {
    if (value.size() < 2 || value.size() > 16 || short_values_.empty()) return find_uncached_code(value);
    const auto [head, tail] = load_short_value(value);
    ShortValue& entry =
        short_values_[(head * 0x9e3779b97f4a7c15 + tail * 0xc2b2ae3d27d4eb4f) >> (64 - kShortValueHashBits)];
    if (((entry.head ^ head) | (entry.tail ^ tail) | (entry.size ^ value.size())) != 0) [[unlikely]] {
      const std::optional<uint32_t> code = find_uncached_code(value);
      if (!code) return std::nullopt;
      entry = {head, tail, static_cast<uint32_t>(value.size()), *code};
    }
    return entry.code;
  }

 private:
  static constexpr size_t kShortValueHashBits = 9;

  struct ShortValue {
    uint64_t head = 0;
    uint64_t tail = 0;
    uint32_t size = 0;
    uint32_t code = 0;
  };

  template <typename Word>
  static std::pair<uint64_t, uint64_t> load_end_words(std::string_view value) {
    return {load_fixed<Word>(value.data()), load_fixed<Word>(value.data() + value.size() - sizeof(Word))};
  }

  // Two overlapping words that, with its size, identify a value of 2 to 16 bytes.
  static std::pair<uint64_t, uint64_t> load_short_value(std::string_view value) {
    if (value.size() >= 8) return load_end_words<uint64_t>(value);
    return value.size() >= 4 ? load_end_words<uint32_t>(value) : load_end_words<uint16_t>(value);
  }

  std::optional<uint32_t> find_uncached_code(std::string_view value) const {
    const auto found = codes_.find(value);
    return found == codes_.end() ? std::nullopt : std::optional(found->second);
  }

  absl::flat_hash_map<std::string_view, uint32_t> codes_;
  std::vector<ShortValue> short_values_;  // a direct-mapped cache of codes_
};

}  // namespace sidedb
