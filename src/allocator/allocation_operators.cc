// Replaces operator new and operator delete with the heap of huge_page_heap.h, behind a per-thread cache of
// recently freed blocks. See journal/transaction-path.md. The standard library's array and nothrow forms call these.
#include <array>
#include <new>

#include "allocator/huge_page_heap.h"
#include "runtime/environment.h"
#include "runtime/loop_threads.h"

namespace sidedb {
namespace {

constexpr size_t kSizeClassBytes = 16;
constexpr size_t kMaximumCachedBlockBytes = 2048;
constexpr size_t kCachedBytesPerSizeClass = 8192;

// Last in, first out. mimalloc reuses a freed block only after the other free blocks of its page, by when the block has
// left the processor's cache.
struct FreeList {
  struct Block {
    Block* next;
  };
  Block* first = nullptr;
  size_t size_bytes = 0;
};

// Only executors fill theirs. One whose thread ends before the process calls free_cached_blocks(), so no destructor is
// needed.
constinit thread_local std::array<FreeList, kMaximumCachedBlockBytes / kSizeClassBytes + 1> free_lists;

void free_cached_blocks() {
  for (FreeList& list : free_lists) {
    while (list.first != nullptr) free_heap_block(std::exchange(list.first, list.first->next));
    list.size_bytes = 0;
  }
  release_thread_pages();
}

const bool kHasRegisteredCache = (release_thread_cache = free_cached_blocks) != nullptr;

size_t round_up_to_size_class(size_t size) { return (size + kSizeClassBytes - 1) / kSizeClassBytes * kSizeClassBytes; }

}  // namespace
}  // namespace sidedb

void* operator new(size_t size) {
  using namespace sidedb;
  if (size > kMaximumCachedBlockBytes) return allocate_heap_block(size);
  size = round_up_to_size_class(size);
  FreeList& list = free_lists[size / kSizeClassBytes];
  if (list.first == nullptr) return allocate_heap_block(size);
  list.size_bytes -= size;
  return std::exchange(list.first, list.first->next);
}

void operator delete(void* block, size_t size) noexcept {
  using namespace sidedb;
  if (size == 0 || size > kMaximumCachedBlockBytes || block == nullptr || Executor::current == nullptr) {
    return free_heap_block(block);
  }
  size = round_up_to_size_class(size);
  FreeList& list = free_lists[size / kSizeClassBytes];
  if (list.size_bytes >= kCachedBytesPerSizeClass) return free_heap_block(block);
  list.size_bytes += size;
  list.first = new (block) FreeList::Block{list.first};
}

void operator delete(void* block) noexcept { sidedb::free_heap_block(block); }
void* operator new(size_t size, std::align_val_t alignment) {
  return sidedb::allocate_aligned_heap_block(size, static_cast<size_t>(alignment));
}
void operator delete(void* block, std::align_val_t /*alignment*/) noexcept { sidedb::free_heap_block(block); }
