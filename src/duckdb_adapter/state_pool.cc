#include "duckdb_adapter/state_pool.h"

#include <atomic>

namespace sidedb {

StatePool::~StatePool() {
  for (const BlockList& list : lists_) {
    while (list.sentinel.next != &list.sentinel) {
      void* const block = list.sentinel.next + 1;
      if (destroy_block_) destroy_block_(block);
      free_block(block);
    }
  }
}

void* StatePool::allocate_block(size_t size_bytes) {
  static std::atomic<size_t> thread_count = 0;
  thread_local const size_t kThreadIndex = thread_count++;
  BlockList& list = lists_[kThreadIndex % lists_.size()];
  size_bytes += sizeof(BlockHeader);
  // With operator new, the pages can stay resident after another thread has freed the blocks.
  auto* const header = reinterpret_cast<BlockHeader*>(duckdb::Allocator::DefaultAllocate(nullptr, size_bytes));
  const std::scoped_lock lock(list.mutex);
  *header = {&list.sentinel, list.sentinel.next, &list.mutex, size_bytes};
  header->previous->next = header->next->previous = header;
  return header + 1;
}

void StatePool::free_block(void* block) {
  BlockHeader* const header = static_cast<BlockHeader*>(block) - 1;
  {
    const std::scoped_lock lock(*header->mutex);
    header->previous->next = header->next;
    header->next->previous = header->previous;
  }
  duckdb::Allocator::DefaultFree(nullptr, reinterpret_cast<duckdb::data_ptr_t>(header), header->size_bytes);
}

}  // namespace sidedb
