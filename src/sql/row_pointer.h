// A shared, immutable, encoded row (common/row.h). Null means that the key has no row.
//
// Unlike a shared_ptr to a string, it takes one allocation, and knows the address and size of the bytes without reading
// them, so a lookup can prefetch a row instead of waiting for it.
#pragma once

#include <atomic>
#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <string_view>
#include <utility>

#include "common/memory_prefetch.h"

namespace sidedb {

// Copies may be used and destroyed on any thread.
class RowPointer {
 public:
  RowPointer(std::nullptr_t = nullptr) {}
  // Copies bytes. An empty row, such as that of an index entry, allocates nothing.
  explicit RowPointer(std::string_view bytes) : size_(bytes.size()) {
    if (bytes.empty()) return;
    const size_t block_bytes = sizeof(Header) + bytes.size();
    block_.reset(new (operator new(block_bytes)) Header{1, block_bytes}, /*add_ref=*/false);
    bytes.copy(get_data(), bytes.size());
  }
  RowPointer(const RowPointer&) = default;
  RowPointer(RowPointer&& other) noexcept
      : block_(std::move(other.block_)), size_(std::exchange(other.size_, kNullSize)) {}
  RowPointer& operator=(RowPointer other) noexcept {
    block_.swap(other.block_);
    size_ = other.size_;
    return *this;
  }

  explicit operator bool() const { return size_ != kNullSize; }
  // Empty for null.
  std::string_view operator*() const { return block_ ? std::string_view(get_data(), size_) : std::string_view(""); }
  // Compares the bytes.
  bool operator==(const RowPointer& other) const {
    return size_ == other.size_ && (block_ == other.block_ || **this == *other);
  }

  size_t get_memory_bytes() const { return block_ ? sizeof(Header) + size_ : 0; }
  void prefetch_start() const { prefetch_bytes(block_.get(), std::min(get_memory_bytes(), kMaximumPrefetchedBytes)); }

 private:
  static constexpr size_t kNullSize = SIZE_MAX;
  static constexpr size_t kMaximumPrefetchedBytes = 640;

  // The bytes follow it.
  struct Header {
    std::atomic<size_t> reference_count;
    size_t block_bytes;

    friend void intrusive_ptr_add_ref(Header* header) {
      header->reference_count.fetch_add(1, std::memory_order_relaxed);
    }
    friend void intrusive_ptr_release(Header* header) {
      if (header->reference_count.fetch_sub(1, std::memory_order_acq_rel) == 1)
        operator delete(header, header->block_bytes);
    }
  };

  char* get_data() const { return reinterpret_cast<char*>(block_.get() + 1); }

  boost::intrusive_ptr<Header> block_;
  size_t size_ = kNullSize;
};

}  // namespace sidedb
