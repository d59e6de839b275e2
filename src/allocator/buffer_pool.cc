#include "allocator/buffer_pool.h"

#include <sys/mman.h>

#include <bit>

namespace sidedb {
namespace {

uint64_t make_mask(size_t first_bit, size_t bit_count) { return ((uint64_t{1} << bit_count) - 1) << first_bit; }

// Has a bit at each position where run_length zero bits of used_bits start.
uint64_t find_free_runs(uint64_t used_bits, size_t run_length) {
  uint64_t starts = ~used_bits;
  for (size_t length = 1; length < run_length && starts != 0; ++length) starts &= starts >> 1;
  return starts;
}

}  // namespace

void* BufferPool::allocate_buffer(size_t size) {
  const size_t unit_count = (size + kUnitBytes - 1) / kUnitBytes;
  for (size_t page = 0; page < kPageCount; ++page) {
    uint64_t used_bits = used_units_[page].load(std::memory_order_relaxed);
    while (const uint64_t starts = find_free_runs(used_bits, unit_count)) {
      const size_t first_bit = std::countr_zero(starts);
      if (!used_units_[page].compare_exchange_weak(used_bits, used_bits | make_mask(first_bit, unit_count))) continue;
      if (!is_page_resident_[page].load(std::memory_order_relaxed)) {
        is_page_resident_[page] = true;
        report_first_use_();
      }
      const size_t unit = page * kUnitsPerPage + first_bit;
      unit_counts_[unit] = unit_count;
      return region_ + unit * kUnitBytes;
    }
  }
  return nullptr;
}

void BufferPool::free_buffer(void* buffer) {
  const size_t unit = (static_cast<char*>(buffer) - region_) / kUnitBytes;
  used_units_[unit / kUnitsPerPage] &= ~make_mask(unit % kUnitsPerPage, unit_counts_[unit]);
}

void BufferPool::release_free_pages() {
  for (size_t page = 0; page < kPageCount; ++page) {
    uint64_t no_bits = 0;
    if (!is_page_resident_[page] || !used_units_[page].compare_exchange_strong(no_bits, UINT64_MAX)) continue;
    madvise(region_ + page * kPageBytes, kPageBytes, MADV_DONTNEED);
    is_page_resident_[page] = false;
    is_page_prefaulted_[page] = false;
    used_units_[page] = 0;
  }
}

void BufferPool::prefault_pages(size_t page_count) {
  for (size_t page = 0, end_page = 0; page < kPageCount; ++page) {
    if (is_page_resident_[page]) {
      end_page = page + 1 + page_count;
    } else if (page < end_page && !is_page_prefaulted_[page].exchange(true)) {
      // A write access that changes nothing, even if the page has just got a buffer.
      std::atomic_ref(region_[page * kPageBytes]).fetch_add(0, std::memory_order_relaxed);
    }
  }
}

}  // namespace sidedb
