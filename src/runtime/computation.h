// Synchronous work on behalf of a client: it leaves its event loop if it takes long, its large allocations count as
// the client's memory, and it can be told to stop.
#pragma once

#include <optional>

#include "runtime/detachable_section.h"
#include "runtime/memory_account.h"

namespace sidedb {

// The limits of one client's computations. Only interrupt() and clear_interrupt() belong to the event loop; the rest
// belongs to the client's coroutine.
class ComputationControl {
 public:
  explicit ComputationControl(MemoryPool& pool) : memory_(pool) {}

  MemoryAccount& get_memory() { return memory_; }
  // Does nothing if the client is interrupted already.
  void interrupt(const Error& error);
  // No computation of the client is running.
  void clear_interrupt() { is_interrupted_.store(false, std::memory_order_relaxed); }
  bool is_interrupted() const { return is_interrupted_.load(std::memory_order_acquire); }
  // The error of the interrupt, or of the memory account.
  Status check_status() const { return is_interrupted() ? Status(interrupt_error_) : memory_.check_status(); }

 private:
  std::atomic<bool> is_interrupted_ = false;
  MemoryAccount memory_;
  Error interrupt_error_;
};

// A DetachableSection in which the calling thread computes for control. Of nested objects, the outermost counts.
class [[nodiscard]] Computation {
 public:
  explicit Computation(ComputationControl& control) : control_(control) {
    if (current == nullptr) current = this;
  }
  Computation(const Computation&) = delete;
  ~Computation() {
    if (current != this) return;
    current = nullptr;
    if (allocated_bytes_ > 0 || has_overdraft_permit_) [[unlikely]]
      release_memory();
  }

  // The bytes of large blocks that the computation has allocated and not freed. They count until it ends.
  uint64_t get_allocated_bytes() const { return allocated_bytes_; }

  // Whether the calling thread's computation, if it has one, should end with the error of check_current().
  static bool should_stop() {
    return current != nullptr && (current->control_.is_interrupted() || current->control_.get_memory().is_revoked());
  }
  static Status check_current() { return current != nullptr ? current->control_.check_status() : Ok{}; }

  // For the allocator, before it allocates a large block. An allocation cannot fail, so computations whose accounts are
  // revoked wait here, and run to their next should_stop() one at a time.
  static void count_allocation(size_t size_bytes) {
    if (current != nullptr) [[unlikely]]
      current->add_allocation(size_bytes);
  }
  static bool has_counted_allocations() { return current != nullptr && current->allocated_bytes_ > 0; }
  // Requires has_counted_allocations().
  static void count_deallocation(size_t size_bytes);

 private:
  static inline constinit thread_local Computation* current = nullptr;

  void add_allocation(size_t size_bytes);
  void release_memory();

  const DetachableSection section_;
  ComputationControl& control_;
  uint64_t allocated_bytes_ = 0;
  bool has_overdraft_permit_ = false;
};

}  // namespace sidedb
