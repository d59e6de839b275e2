// The integer keys of a hash join's build side, with which table scans drop the rows that cannot match.
#pragma once

#include <atomic>
#include <mutex>
#include <span>
#include <vector>

#include "storage/encoding/decoded_column.h"

namespace sidedb {

// Thread-safe. It is a bitmap if the keys are dense enough, and otherwise a Bloom filter.
class JoinKeySet {
 public:
  // With too many keys, the set never becomes complete.
  void add_keys(std::span<const int64_t> keys);
  // All keys have been added.
  void complete_set();

  bool is_complete() const { return is_complete_.load(std::memory_order_acquire); }
  // Requires is_complete(). cells has one cell per element of rows. Keeps at least the rows whose cell is one of the
  // keys or is not an integer, and returns their count.
  size_t filter_rows(const DecodedColumn& cells, std::span<uint32_t> rows) const;

 private:
  // Calls visit with a function from a key to the index of its word and its bits there.
  auto visit_locator(auto visit) const;

  std::mutex mutex_;
  std::vector<int64_t> keys_;  // until the set is complete
  bool has_too_many_keys_ = false;

  std::atomic<bool> is_complete_ = false;
  std::vector<uint64_t> words_;
  bool is_bitmap_ = false;
  uint64_t minimum_key_ = 0;
};

}  // namespace sidedb
