// mimalloc's heap, on transparent huge pages. See journal/transaction-path.md. Thread-safe.
#pragma once

#include <cstddef>

namespace sidedb {

void* allocate_heap_block(size_t size);
void* allocate_aligned_heap_block(size_t size, size_t alignment);
// block may be null.
void free_heap_block(void* block);
// Lets other threads reuse the calling thread's pages that have no block in use.
void release_thread_pages();
// Returns free pages to the operating system. Blocks. For one thread at a time.
void release_free_heap_pages();

// After this call, freed pages stay mapped for a minute, unless release_free_heap_pages() is called.
void delay_heap_purging();

// The first access to a huge page can stall its thread for milliseconds. After this call, a thread of its own makes
// that access, for initial_bytes at once and then a few pages ahead of the allocations, and freed pages stay mapped for
// a minute. Call it at most once.
void start_heap_prefaulting(size_t initial_bytes);

// For a process that allocates in bursts and frees the memory in between: later first accesses map ordinary pages.
// With huge pages a refresh took up to twice the CPU time; see journal/shared-symbols.md.
void disable_huge_pages();

}  // namespace sidedb
