#include "duckdb_adapter/state_pool.h"

#include <atomic>

#include "duckdb_adapter/query_resources.h"

namespace sidedb {
namespace {

constexpr uint64_t kReservationBytes = uint64_t{64} << 10;

// The allocator rounds a size up by at most a quarter.
uint64_t estimate_allocated_bytes(uint64_t size_bytes) { return size_bytes + size_bytes / 4; }

}  // namespace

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
  const std::scoped_lock lock(list.mutex);
  const uint64_t counted_bytes = list.counted_bytes + estimate_allocated_bytes(size_bytes);
  while (list.reservations.size() < counted_bytes / kReservationBytes)
    list.reservations.push_back(reserve_state_memory(kReservationBytes));
  // With operator new, the pages can stay resident after another thread has freed the blocks.
  auto* const header = reinterpret_cast<BlockHeader*>(duckdb::Allocator::DefaultAllocate(nullptr, size_bytes));
  list.counted_bytes = counted_bytes;
  *header = {&list.sentinel, list.sentinel.next, &list, size_bytes};
  header->previous->next = header->next->previous = header;
  return header + 1;
}

void StatePool::free_block(void* block) {
  BlockHeader* const header = static_cast<BlockHeader*>(block) - 1;
  {
    BlockList& list = *header->list;
    const std::scoped_lock lock(list.mutex);
    list.counted_bytes -= estimate_allocated_bytes(header->size_bytes);
    // One more stays, so that a state which is replaced again and again does not reserve each time.
    while (list.reservations.size() > list.counted_bytes / kReservationBytes + 1) list.reservations.pop_back();
    header->previous->next = header->next;
    header->next->previous = header->previous;
  }
  duckdb::Allocator::DefaultFree(nullptr, reinterpret_cast<duckdb::data_ptr_t>(header), header->size_bytes);
}

}  // namespace sidedb
