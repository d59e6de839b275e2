#include "runtime/memory_quota.h"

namespace sidedb {

MemoryQuota::Reservation MemoryQuota::try_reserve_bytes(uint64_t holder, uint64_t size_bytes) {
  const std::scoped_lock lock(mutex_);
  const auto entry = bytes_by_holder_.try_emplace(holder).first;
  const bool is_within_share = entry->second + size_bytes <= capacity_bytes_ / bytes_by_holder_.size();
  if (total_bytes_ > 0 && total_bytes_ + size_bytes > capacity_bytes_ * (is_within_share ? 2 : 1)) {
    if (entry->second == 0) bytes_by_holder_.erase(entry);
    return nullptr;
  }
  entry->second += size_bytes;
  total_bytes_ += size_bytes;
  return Reservation(this, Releaser{holder, size_bytes});
}

void MemoryQuota::release_bytes(uint64_t holder, uint64_t size_bytes) {
  const std::scoped_lock lock(mutex_);
  total_bytes_ -= size_bytes;
  const auto entry = bytes_by_holder_.find(holder);
  entry->second -= size_bytes;
  if (entry->second == 0) bytes_by_holder_.erase(entry);
}

}  // namespace sidedb
