#include "allocator/huge_page_heap.h"

#include <mimalloc.h>
#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <bitset>
#include <thread>

namespace sidedb {
namespace {

constexpr size_t kHugePageBytes = size_t{2} << 20;
// 15 GiB of address space. A larger heap continues on ordinary pages.
constexpr size_t kArenaPageCount = 7680;
constexpr size_t kArenaBytes = kArenaPageCount * kHugePageBytes;
constexpr size_t kPrefaultedPageCount = 3;
constexpr int kPurgeDelayMilliseconds = 60'000;

constinit std::array<std::atomic<bool>, kArenaPageCount> is_page_used{};
constinit std::atomic<uint32_t> used_page_count = 0;

// mimalloc does not ask for transparent huge pages itself, and Linux's default is to give them only on request.
char* create_arena() {
  constexpr size_t kKibibyte = 1024;
  mi_option_set_default(mi_option_minimal_purge_size, kHugePageBytes / kKibibyte);
  void* const arena =
      mmap(nullptr, kArenaBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (arena == MAP_FAILED) return nullptr;
  madvise(arena, kArenaBytes, MADV_HUGEPAGE);
  mi_manage_os_memory(arena, kArenaBytes, /*is_committed=*/true, /*is_pinned=*/false, /*is_zero=*/true,
                      /*numa_node=*/-1);
  return static_cast<char*>(arena);
}

// The first call comes from the initializer of a shared library, before those of the executable.
char* get_arena() {
  static char* const arena = create_arena();
  return arena;
}

// mimalloc fills the arena in ascending order, at one position for each class of sizes.
void prefault_pages() {
  pthread_setname_np(pthread_self(), "prefault");
  std::bitset<kArenaPageCount> is_page_prefaulted;
  for (;;) {
    const uint32_t known_page_count = used_page_count;
    for (size_t page = 0, end_page = 0; page < kArenaPageCount; ++page) {
      if (is_page_used[page].load(std::memory_order_relaxed)) {
        end_page = page + 1 + kPrefaultedPageCount;
      } else if (page < end_page && !is_page_prefaulted[page]) {
        is_page_prefaulted[page] = true;
        // A write access that changes nothing, even if the page has just been allocated.
        std::atomic_ref(get_arena()[page * kHugePageBytes]).fetch_add(0, std::memory_order_relaxed);
      }
    }
    used_page_count.wait(known_page_count);
  }
}

}  // namespace

void* allocate_heap_block(size_t size) {
  const auto arena_address = std::bit_cast<uintptr_t>(get_arena());
  void* const block = mi_new(size);
  const size_t page = (std::bit_cast<uintptr_t>(block) - arena_address) / kHugePageBytes;
  if (page < kArenaPageCount && !is_page_used[page].load(std::memory_order_relaxed)) [[unlikely]] {
    is_page_used[page] = true;
    ++used_page_count;
    used_page_count.notify_one();
  }
  return block;
}

void disable_huge_pages() {
  if (get_arena() != nullptr) madvise(get_arena(), kArenaBytes, MADV_NOHUGEPAGE);
}

void start_heap_prefaulting() {
  if (get_arena() == nullptr) return;
  mi_option_set(mi_option_purge_delay, kPurgeDelayMilliseconds);
  std::thread(prefault_pages).detach();
}

}  // namespace sidedb
