#include "allocator/huge_page_heap.h"

#include <malloc.h>
#include <mimalloc.h>
#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <bitset>
#include <thread>

#include "allocator/buffer_pool.h"
#include "runtime/computation.h"

namespace sidedb {
namespace {

constexpr size_t kHugePageBytes = size_t{2} << 20;
// 15 GiB of address space. A larger heap continues on ordinary pages.
constexpr size_t kArenaPageCount = 7680;
constexpr size_t kArenaBytes = kArenaPageCount * kHugePageBytes;
constexpr size_t kKibibyte = 1024;
constexpr size_t kMappedBytes = kArenaBytes + BufferPool::kRegionBytes + kHugePageBytes;
constexpr size_t kMinimumCountedBytes = 4 * kKibibyte;  // as the memory of a Computation
constexpr size_t kPrefaultedPageCount = 3;
constexpr int kMinimumPurgeKibibytes = 64;
constexpr int kPurgeDelayMilliseconds = 60'000;

constinit std::array<std::atomic<bool>, kArenaPageCount> is_page_used{};
constinit std::atomic<uint32_t> used_page_count = 0;
constinit BufferPool buffer_pool;

void wake_prefault_thread() {
  ++used_page_count;
  used_page_count.notify_one();
}

// mimalloc does not ask for transparent huge pages itself, and Linux's default is to give them only on request.
char* create_arena() {
  mi_option_set_default(mi_option_minimal_purge_size, kHugePageBytes / kKibibyte);
  void* const arena =
      mmap(nullptr, kMappedBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (arena == MAP_FAILED) return nullptr;
  madvise(arena, kMappedBytes, MADV_HUGEPAGE);
  mi_manage_os_memory(arena, kArenaBytes, /*is_committed=*/true, /*is_pinned=*/false, /*is_zero=*/true,
                      /*numa_node=*/-1);
  char* const arena_end = static_cast<char*>(arena) + kArenaBytes;
  buffer_pool.set_region(arena_end + kHugePageBytes - std::bit_cast<uintptr_t>(arena_end) % kHugePageBytes,
                         wake_prefault_thread);
  return static_cast<char*>(arena);
}

// The first call comes from the initializer of a shared library, before those of the executable.
char* get_arena() {
  static char* const arena = create_arena();
  return arena;
}

// mimalloc fills the arena in ascending order, at one position for each class of sizes.
void prefault_pages(size_t initial_page_count) {
  pthread_setname_np(pthread_self(), "prefault");
  // At normal priority, a page that takes milliseconds to clear would delay a thread that wakes on the same core.
  const sched_param parameters{};
  pthread_setschedparam(pthread_self(), SCHED_IDLE, &parameters);
  std::bitset<kArenaPageCount> is_page_prefaulted;
  for (;;) {
    const uint32_t known_page_count = used_page_count;
    buffer_pool.prefault_pages(kPrefaultedPageCount);
    for (size_t page = 0, end_page = initial_page_count; page < kArenaPageCount; ++page) {
      if (is_page_used[page].load(std::memory_order_relaxed)) {
        end_page = std::max(end_page, page + 1 + kPrefaultedPageCount);
      } else if (page < end_page && !is_page_prefaulted[page]) {
        is_page_prefaulted[page] = true;
        // A write access that changes nothing, even if the page has just been allocated.
        std::atomic_ref(get_arena()[page * kHugePageBytes]).fetch_add(0, std::memory_order_relaxed);
      }
    }
    used_page_count.wait(known_page_count);
  }
}

void count_deallocation(void* block) {
  const size_t size = buffer_pool.contains_address(block) ? buffer_pool.get_buffer_bytes(block) : mi_usable_size(block);
  if (size >= kMinimumCountedBytes) Computation::count_deallocation(size);
}

void* try_allocate_buffer(size_t size) {
  return BufferPool::is_pooled_size(size) && get_arena() != nullptr ? buffer_pool.allocate_buffer(size) : nullptr;
}

}  // namespace

void* allocate_heap_block(size_t size) {
  if (size >= kMinimumCountedBytes) Computation::count_allocation(size);
  const auto arena_address = std::bit_cast<uintptr_t>(get_arena());
  if (void* const buffer = try_allocate_buffer(size)) [[unlikely]]
    return buffer;
  void* const block = mi_new(size);
  const size_t page = (std::bit_cast<uintptr_t>(block) - arena_address) / kHugePageBytes;
  if (page < kArenaPageCount && !is_page_used[page].load(std::memory_order_relaxed)) [[unlikely]] {
    is_page_used[page] = true;
    wake_prefault_thread();
  }
  return block;
}

void* allocate_aligned_heap_block(size_t size, size_t alignment) {
  if (size >= kMinimumCountedBytes) Computation::count_allocation(size);
  void* const buffer = alignment <= BufferPool::kUnitBytes ? try_allocate_buffer(size) : nullptr;
  return buffer != nullptr ? buffer : mi_new_aligned(size, alignment);
}

void free_heap_block(void* block) {
  if (Computation::has_counted_allocations()) [[unlikely]]
    count_deallocation(block);
  if (buffer_pool.contains_address(block)) [[unlikely]]
    return buffer_pool.free_buffer(block);
  mi_free(block);
}

void release_thread_pages() { mi_collect(/*force=*/false); }

void release_free_heap_pages() {
  mi_collect(/*force=*/true);
  buffer_pool.release_free_pages();
  malloc_trim(0);  // DuckDB and the C libraries use malloc()
}

void disable_huge_pages() {
  mi_option_set(mi_option_minimal_purge_size, kMinimumPurgeKibibytes);
  if (get_arena() != nullptr) madvise(get_arena(), kMappedBytes, MADV_NOHUGEPAGE);
}

void delay_heap_purging() { mi_option_set(mi_option_purge_delay, kPurgeDelayMilliseconds); }

void start_heap_prefaulting(size_t initial_bytes) {
  if (get_arena() == nullptr) return;
  delay_heap_purging();
  std::thread(prefault_pages, initial_bytes / kHugePageBytes).detach();
}

}  // namespace sidedb
