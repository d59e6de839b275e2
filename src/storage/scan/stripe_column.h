// The unit in which page servers and scan workers cache and exchange cells.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

namespace sidedb {

// The verified chunks of one column in the pages of one stripe.
struct StripeColumn {
  std::string bytes;
  std::vector<uint32_t> end_offsets;  // one per page
  std::optional<int64_t> constant;    // if set: the value of every cell, and there are no chunks

  // Empty if the column is absent from all rows of the page.
  std::string_view get_chunk(size_t page_in_stripe) const {
    const uint32_t begin = page_in_stripe == 0 ? 0 : end_offsets[page_in_stripe - 1];
    return std::string_view(bytes).substr(begin, end_offsets[page_in_stripe] - begin);
  }

  // Includes the overhead of a cache's entry.
  uint64_t get_memory_bytes() const {
    constexpr uint64_t kEntryOverheadBytes = 192;
    return bytes.size() + end_offsets.size() * sizeof(uint32_t) + kEntryOverheadBytes;
  }
};
using StripeColumnPointer = std::shared_ptr<const StripeColumn>;

}  // namespace sidedb
