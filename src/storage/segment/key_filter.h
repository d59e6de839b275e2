// An approximate set of a segment's keys. Stored: see common/serialization.h before changing it.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace sidedb {

constexpr size_t kBloomBitsPerKey = 10;

struct KeyFilter {
  enum class Type : uint8_t {
    kNone,    // contains every key
    kBitmap,  // exact: one bit per 8-byte key from first_word on
    kBloom,   // about 1% false positives; a lookup reads one 64-byte block
  };

  Type type = Type::kNone;
  uint64_t first_word = 0;
  std::string bits;

  bool may_contain(std::string_view key) const;

  // An empty filter of type kBloom for key_count keys, which add_bloom_keys() adds in any order.
  static KeyFilter make_bloom_filter(uint64_t key_count);
  // These two overlap the memory accesses of the keys. output is parallel to keys.
  void add_bloom_keys(std::span<const std::string_view> keys);
  void test_bloom_keys(std::span<const std::string_view> keys, std::span<bool> output) const;
};

class KeyFilterBuilder {
 public:
  // Keys must strictly ascend.
  void add_key(std::string_view key);
  // Returns the smaller of a bitmap and a Bloom filter.
  KeyFilter build_filter() const;

 private:
  std::vector<uint64_t> fingerprints_;
  bool has_only_word_keys_ = true;
};

}  // namespace sidedb
