#include "storage/segment/key_filter.h"

#include <algorithm>
#include <array>

#include "storage/segment/segment_metadata.h"

namespace sidedb {
namespace {

constexpr size_t kBloomBlockBits = 512;
constexpr int kBloomProbeCount = 6;
constexpr size_t kPrefetchedKeyCount = 32;

using BloomBits = std::array<uint64_t, kBloomProbeCount>;

uint64_t compute_fingerprint(std::string_view key) {
  return key.size() == sizeof(uint64_t) ? get_sort_prefix(key) : compute_checksum(key);
}

BloomBits find_bloom_bits(uint64_t fingerprint, size_t filter_bytes) {
  uint64_t hash = compute_checksum({reinterpret_cast<const char*>(&fingerprint), sizeof fingerprint});
  const uint64_t block = (hash >> 32) * (filter_bytes * 8 / kBloomBlockBits) >> 32;
  BloomBits bits;
  for (uint64_t& bit : bits) {
    hash *= 0x9e3779b97f4a7c15;
    bit = block * kBloomBlockBits + (hash >> 55);
  }
  return bits;
}

bool get_bit(const std::string& bits, uint64_t index) { return (bits[index / 8] >> index % 8 & 1) != 0; }
void set_bit(std::string& bits, uint64_t index) { bits[index / 8] |= static_cast<char>(1 << index % 8); }

void add_fingerprint(std::string& bits, uint64_t fingerprint) {
  for (const uint64_t bit : find_bloom_bits(fingerprint, bits.size())) set_bit(bits, bit);
}

bool has_bloom_bits(const std::string& bits, const BloomBits& indexes) {
  return std::ranges::all_of(indexes, [&](uint64_t index) { return get_bit(bits, index); });
}

// Calls visit(index in keys, bits of that key), after the filter's blocks of a few keys have been prefetched.
void visit_bloom_bits(const std::string& bits, std::span<const std::string_view> keys, auto visit) {
  std::array<BloomBits, kPrefetchedKeyCount> indexes;
  for (size_t begin = 0; begin < keys.size(); begin += kPrefetchedKeyCount) {
    const size_t count = std::min(kPrefetchedKeyCount, keys.size() - begin);
    for (size_t i = 0; i < count; ++i) {
      indexes[i] = find_bloom_bits(compute_fingerprint(keys[begin + i]), bits.size());
      // The string is not aligned, so a block spans two cache lines.
      const char* const block = &bits[indexes[i][0] / kBloomBlockBits * (kBloomBlockBits / 8)];
      __builtin_prefetch(block);
      __builtin_prefetch(block + kBloomBlockBits / 8 - 1);
    }
    for (size_t i = 0; i < count; ++i) visit(begin + i, indexes[i]);
  }
}

uint64_t count_bloom_bits(uint64_t key_count) {
  return (key_count * kBloomBitsPerKey / kBloomBlockBits + 1) * kBloomBlockBits;
}

}  // namespace

KeyFilter KeyFilter::make_bloom_filter(uint64_t key_count) {
  return {Type::kBloom, 0, std::string(count_bloom_bits(key_count) / 8, '\0')};
}

void KeyFilter::add_bloom_keys(std::span<const std::string_view> keys) {
  visit_bloom_bits(bits, keys, [&](size_t /*position*/, const BloomBits& indexes) {
    for (const uint64_t index : indexes) set_bit(bits, index);
  });
}

void KeyFilter::test_bloom_keys(std::span<const std::string_view> keys, std::span<bool> output) const {
  visit_bloom_bits(
      bits, keys, [&](size_t position, const BloomBits& indexes) { output[position] = has_bloom_bits(bits, indexes); });
}

bool KeyFilter::may_contain(std::string_view key) const {
  if (type == Type::kBitmap) {
    const uint64_t index = get_sort_prefix(key) - first_word;
    return key.size() == sizeof(uint64_t) && index < bits.size() * 8 && get_bit(bits, index);
  }
  if (type != Type::kBloom || bits.size() * 8 < kBloomBlockBits) return true;
  return has_bloom_bits(bits, find_bloom_bits(compute_fingerprint(key), bits.size()));
}

void KeyFilterBuilder::add_key(std::string_view key) {
  fingerprints_.push_back(compute_fingerprint(key));
  has_only_word_keys_ &= key.size() == sizeof(uint64_t);
}

KeyFilter KeyFilterBuilder::build_filter() const {
  if (fingerprints_.empty()) return {};
  const uint64_t word_extent = fingerprints_.back() - fingerprints_.front();
  if (has_only_word_keys_ && word_extent < count_bloom_bits(fingerprints_.size())) {
    if (word_extent + 1 == fingerprints_.size()) return {};  // consecutive keys: the segment's key range is exact
    KeyFilter filter{KeyFilter::Type::kBitmap, fingerprints_.front(), std::string(word_extent / 8 + 1, '\0')};
    for (const uint64_t word : fingerprints_) set_bit(filter.bits, word - filter.first_word);
    return filter;
  }
  KeyFilter filter = KeyFilter::make_bloom_filter(fingerprints_.size());
  for (const uint64_t fingerprint : fingerprints_) add_fingerprint(filter.bits, fingerprint);
  return filter;
}

}  // namespace sidedb
