// Admission by bytes, with fair shares. See journal/memory-bounds.md.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>

namespace sidedb {

// Bounds the bytes that several holders, such as loads or transactions, keep in memory. It never waits. Thread-safe.
class MemoryQuota {
 public:
  struct Releaser {
    uint64_t holder = 0;
    uint64_t size_bytes = 0;
    void operator()(MemoryQuota* quota) const { quota->release_bytes(holder, size_bytes); }
  };
  // Returns its bytes when it is destroyed. It must not outlive the quota.
  using Reservation = std::unique_ptr<MemoryQuota, Releaser>;

  explicit MemoryQuota(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Returns null unless size_bytes, which is not 0, fits the capacity. There are two exceptions. An unused quota grants
  // any size. And so that earlier holders cannot exclude a later one, a holder that stays within an equal share of the
  // capacity may raise the total to twice the capacity.
  Reservation try_reserve_bytes(uint64_t holder, uint64_t size_bytes);

 private:
  void release_bytes(uint64_t holder, uint64_t size_bytes);

  const uint64_t capacity_bytes_;
  std::mutex mutex_;
  uint64_t total_bytes_ = 0;
  std::map<uint64_t, uint64_t> bytes_by_holder_;
};

}  // namespace sidedb
