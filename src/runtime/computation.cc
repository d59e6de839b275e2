#include "runtime/computation.h"

#include <algorithm>
#include <chrono>
#include <semaphore>

#include "common/interruption.h"

namespace sidedb {
namespace {

// Smaller allocations never wait, because their callers may hold a mutex.
constexpr size_t kMinimumWaitingBytes = size_t{256} << 10;
// Ends a wait that the holder of the permit depends on, such as one inside the initializer of a static variable.
constexpr std::chrono::seconds kOverdraftTimeout(10);

std::binary_semaphore overdraft_permit(1);

const bool kHasRegisteredCheck = (check_interruption = Computation::check_current) != nullptr;

}  // namespace

void ComputationControl::interrupt(const Error& error) {
  if (is_interrupted()) return;
  interrupt_error_ = error;
  is_interrupted_.store(true, std::memory_order_release);
}

void Computation::add_allocation(size_t size_bytes) {
  allocated_bytes_ += size_bytes;
  control_.get_memory().add_bytes(size_bytes);
  // A thread that cannot be detached must not block its loop.
  if (size_bytes >= kMinimumWaitingBytes && control_.get_memory().is_revoked() && !has_overdraft_permit_ &&
      DetachableSection::is_open()) {
    has_overdraft_permit_ = overdraft_permit.try_acquire_for(kOverdraftTimeout);
  }
}

void Computation::count_deallocation(size_t size_bytes) {
  size_bytes = std::min(size_bytes, current->allocated_bytes_);  // the block may be older than the computation
  current->allocated_bytes_ -= size_bytes;
  current->control_.get_memory().remove_bytes(size_bytes);
}

void Computation::release_memory() {
  control_.get_memory().remove_bytes(allocated_bytes_);
  if (has_overdraft_permit_) overdraft_permit.release();
}

}  // namespace sidedb
