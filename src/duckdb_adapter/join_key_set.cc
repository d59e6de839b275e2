#include "duckdb_adapter/join_key_set.h"

#include <algorithm>
#include <bit>

#include "storage/scan/cell_filter.h"

namespace sidedb {
namespace {

// Bounds the memory, which DuckDB's limit does not count, to about a third of the hash table's.
constexpr size_t kMaximumKeyCount = 4 << 20;
constexpr uint64_t kBitmapBitAllowance = 1 << 20;
constexpr uint64_t kMaximumBitmapBitsPerKey = 128;
constexpr size_t kBloomKeysPerWord = 4;

}  // namespace

void JoinKeySet::add_keys(std::span<const int64_t> keys) {
  const std::scoped_lock lock(mutex_);
  has_too_many_keys_ |= keys_.size() + keys.size() > kMaximumKeyCount;
  if (has_too_many_keys_) {
    keys_ = std::vector<int64_t>();
  } else {
    keys_.insert(keys_.end(), keys.begin(), keys.end());
  }
}

auto JoinKeySet::visit_locator(auto visit) const {
  const uint64_t last_word = words_.size() - 1;
  if (is_bitmap_) {
    // The last word has no bit set, and stands for all keys outside the bitmap.
    return visit([last_word, minimum = minimum_key_](uint64_t key) {
      return std::pair(std::min((key - minimum) / 64, last_word), uint64_t{1} << (key - minimum) % 64);
    });
  }
  return visit([last_word](uint64_t key) {
    const auto product = static_cast<unsigned __int128>(key) * 0x9e3779b97f4a7c15;
    const auto hash = static_cast<uint64_t>(product ^ product >> 64);
    return std::pair(hash >> 32 & last_word,
                     uint64_t{1} << hash % 64 | uint64_t{1} << (hash >> 6) % 64 | uint64_t{1} << (hash >> 12) % 64);
  });
}

void JoinKeySet::complete_set() {
  const std::scoped_lock lock(mutex_);
  if (has_too_many_keys_ || is_complete()) return;
  const auto [minimum, maximum] = keys_.empty() ? std::ranges::minmax_result<int64_t>() : std::ranges::minmax(keys_);
  minimum_key_ = minimum;
  const uint64_t extent = static_cast<uint64_t>(maximum) - minimum_key_;
  is_bitmap_ = extent <= kBitmapBitAllowance + keys_.size() * kMaximumBitmapBitsPerKey;
  words_.resize(is_bitmap_ ? extent / 64 + 2 : std::bit_ceil(keys_.size() / kBloomKeysPerWord + 64));
  visit_locator([&](auto locate_key) {
    for (const int64_t key : std::exchange(keys_, {})) {
      const auto [word, bits] = locate_key(key);
      words_[word] |= bits;
    }
  });
  is_complete_.store(true, std::memory_order_release);
}

size_t JoinKeySet::filter_rows(const DecodedColumn& cells, std::span<uint32_t> rows) const {
  if (!cells.has_kind(CellKind::kInteger)) return rows.size();
  return visit_locator([&](auto locate_key) {
    const auto has_key = [=, words = words_.data(), keys = cells.integers.data()](size_t i) {
      const auto [word, bits] = locate_key(keys[i]);
      return (words[word] & bits) == bits;
    };
    if (cells.has_only_kind(CellKind::kInteger)) return retain_rows(rows, has_key);
    return retain_rows(
        rows, [=, kinds = cells.kinds.data()](size_t i) { return has_key(i) | (kinds[i] != CellKind::kInteger); });
  });
}

}  // namespace sidedb
