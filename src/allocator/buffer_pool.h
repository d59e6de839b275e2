// One process-wide pool for buffers of 64 KiB to 512 KiB. mimalloc would keep a 4 MiB page for each of their twelve
// size classes in each thread; see journal/memory-bounds.md. Thread-safe and lock-free, so that a preempted bulk thread
// delays no other.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

namespace sidedb {

class BufferPool {
 public:
  static constexpr size_t kRegionBytes = size_t{4} << 30;
  static constexpr size_t kUnitBytes = size_t{32} << 10;  // buffers are aligned to it

  static bool is_pooled_size(size_t size) { return size > (size_t{64} << 10) && size <= (size_t{512} << 10); }

  // region is kRegionBytes of anonymous memory, aligned to a huge page. report_first_use is called when a page gets its
  // first buffer, or the first since it was released.
  void set_region(char* region, void (*report_first_use)() = [] {}) {
    region_ = region;
    report_first_use_ = report_first_use;
  }
  // Takes the lowest free address. Null if the pool is full. Requires a region, and is_pooled_size(size).
  void* allocate_buffer(size_t size);
  bool contains_address(const void* address) const {
    return reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(region_) < kRegionBytes &&
           region_ != nullptr;
  }
  size_t get_buffer_bytes(const void* buffer) const {
    return unit_counts_[(static_cast<const char*>(buffer) - region_) / kUnitBytes] * kUnitBytes;
  }
  void free_buffer(void* buffer);
  // Returns the huge pages without a buffer to the operating system. For one thread at a time.
  void release_free_pages();
  // Makes the first access to the page_count huge pages after each one that has been used.
  void prefault_pages(size_t page_count);

 private:
  static constexpr size_t kUnitsPerPage = 64;
  static constexpr size_t kPageBytes = kUnitsPerPage * kUnitBytes;
  static constexpr size_t kPageCount = kRegionBytes / kPageBytes;

  char* region_ = nullptr;
  void (*report_first_use_)() = nullptr;
  std::array<std::atomic<uint64_t>, kPageCount> used_units_{};    // a bit for each unit of a page
  std::array<std::atomic<bool>, kPageCount> is_page_resident_{};  // because of a buffer
  std::array<std::atomic<bool>, kPageCount> is_page_prefaulted_{};
  std::array<uint8_t, kPageCount * kUnitsPerPage> unit_counts_{};  // of the buffer that starts at each unit
};

}  // namespace sidedb
