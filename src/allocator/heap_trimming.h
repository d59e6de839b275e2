// Keeps freed heap memory from raising the resident size of a node above its budget. See journal/memory-bounds.md.
#pragma once

#include <cstdint>

namespace sidedb {

// Starts a thread that returns free heap pages to the operating system whenever the process's anonymous resident
// memory approaches limit_bytes. Further below, they stay mapped, which saves page faults. Call it at most once.
void start_heap_trimming(uint64_t limit_bytes);

}  // namespace sidedb
