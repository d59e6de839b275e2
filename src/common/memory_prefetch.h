// Starts loading memory into the processor's cache, so that several misses overlap. The addresses need not be valid.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace sidedb {

inline void prefetch_bytes(const void* bytes, size_t size) {
  constexpr uintptr_t kCacheLineBytes = 64;
  const auto begin = reinterpret_cast<uintptr_t>(bytes);
  for (uintptr_t line = begin & ~(kCacheLineBytes - 1); line < begin + size; line += kCacheLineBytes) {
    // GCC removes a loop that has only __builtin_prefetch().
    asm volatile("prefetcht0 (%0)" : : "r"(line));
  }
}

template <typename T>
void prefetch_object(const T* object) {
  prefetch_bytes(object, sizeof(T));
}

// The start of the storage of a vector or string, whether or not it is in use.
template <typename Buffer>
void prefetch_buffer(const Buffer& buffer) {
  constexpr size_t kMaximumBytes = 512;
  prefetch_bytes(buffer.data(), std::min(buffer.capacity() * sizeof *buffer.data(), kMaximumBytes));
}

// The elements of a flat hash table, unless it is large.
template <typename Table>
void prefetch_small_table(const Table& table) {
  constexpr size_t kMaximumCapacity = 32;
  if (table.capacity() > kMaximumCapacity) return;
  for (const auto& element : table) prefetch_object(&element);
}

}  // namespace sidedb
