// A memory budget that clients share, and that is enforced against the largest of them. See
// journal/statement-stalls.md.
#pragma once

#include <atomic>
#include <boost/intrusive/list.hpp>
#include <mutex>
#include <utility>

#include "common/result.h"

namespace sidedb {

class MemoryPool;

// The bytes that one client holds. It belongs to that client's coroutine, but any thread may revoke it. A revoked
// account is expected to release memory: until it has, check_status() and every addition fail.
class MemoryAccount : public boost::intrusive::list_base_hook<> {
 public:
  // An account reports to its pool in these steps, and nothing for the first. So a small one costs no synchronization,
  // and is never revoked.
  static constexpr uint64_t kStepBytes = uint64_t{64} << 10;

  // pool outlives the account.
  explicit MemoryAccount(MemoryPool& pool) : pool_(pool) {}
  MemoryAccount(const MemoryAccount&) = delete;
  ~MemoryAccount() { remove_bytes(size_bytes_); }

  // The bytes count even if the account is revoked, because the caller may have allocated them already.
  void add_bytes(uint64_t size_bytes) {
    size_bytes_ += size_bytes;
    if (size_bytes_ > reported_bytes_ + kStepBytes) [[unlikely]]
      report_size();
  }
  void remove_bytes(uint64_t size_bytes) {
    size_bytes_ -= size_bytes;
    if (size_bytes_ < reported_bytes_) [[unlikely]]
      report_size();
  }

  bool is_revoked() const { return is_revoked_.load(std::memory_order_relaxed); }
  // Thread-safe. The same, but first ends the revocation if the pool has room again.
  bool confirm_revocation();
  // kOutOfMemory if the account is revoked.
  Status check_status() const { return is_revoked() ? Status(make_revocation_error()) : Ok{}; }
  Error make_revocation_error() const;
  // Whether so much of the pool is in use that a burst of new work should be queued.
  bool is_pool_busy() const;

 private:
  friend MemoryPool;

  void report_size();

  MemoryPool& pool_;
  uint64_t size_bytes_ = 0;
  // Written under the pool's mutex.
  uint64_t reported_bytes_ = 0;
  uint64_t bytes_at_revocation_ = 0;
  uint64_t capacity_at_revocation_ = 0;  // the size of the pool at which the revocation ends
  std::atomic<bool> is_revoked_ = false;
};

// Whenever the accounts that are not revoked exceed the capacity, the largest is revoked. Thread-safe.
class MemoryPool {
 public:
  explicit MemoryPool(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  uint64_t get_size_bytes() const;
  // For memory outside the pool. Revokes the largest accounts until the revoked ones hold size_bytes, but none with
  // less than minimum_account_bytes. Returns whether they hold that much.
  bool reclaim_bytes(uint64_t size_bytes, uint64_t minimum_account_bytes);

 private:
  friend MemoryAccount;

  void set_account_size(MemoryAccount& account, uint64_t size_bytes);
  // These require mutex_.
  MemoryAccount& find_largest_unrevoked_account();
  void revoke_account(MemoryAccount& account, uint64_t capacity_bytes);
  void end_revocation_if_resolved(MemoryAccount& account);

  const uint64_t capacity_bytes_;
  mutable std::mutex mutex_;
  boost::intrusive::list<MemoryAccount> accounts_;  // those that have reported bytes
  uint64_t total_bytes_ = 0;
  uint64_t revoked_bytes_ = 0;        // the part of total_bytes_ that revoked accounts hold
  uint64_t small_account_bytes_ = 0;  // the part that small accounts hold
};

// Bytes of an account that are returned when the object is destroyed. The account outlives it.
class MemoryCharge {
 public:
  MemoryCharge() = default;
  MemoryCharge(MemoryCharge&& other) noexcept
      : account_(other.account_), size_bytes_(std::exchange(other.size_bytes_, 0)) {}
  MemoryCharge& operator=(MemoryCharge&& other) noexcept {
    std::swap(account_, other.account_);
    std::swap(size_bytes_, other.size_bytes_);
    return *this;
  }
  ~MemoryCharge() { release_bytes(); }

  uint64_t get_size_bytes() const { return size_bytes_; }
  // account is the same in every call. Returns its status.
  Status add_bytes(MemoryAccount& account, uint64_t size_bytes) {
    account_ = &account;
    size_bytes_ += size_bytes;
    account.add_bytes(size_bytes);
    return account.check_status();
  }
  Status set_bytes(MemoryAccount& account, uint64_t size_bytes) {
    if (size_bytes > size_bytes_) return add_bytes(account, size_bytes - size_bytes_);
    remove_bytes(size_bytes_ - size_bytes);
    return Ok{};
  }
  void remove_bytes(uint64_t size_bytes) {
    if (size_bytes == 0) return;
    size_bytes_ -= size_bytes;
    account_->remove_bytes(size_bytes);
  }
  void release_bytes() { remove_bytes(size_bytes_); }

 private:
  MemoryAccount* account_ = nullptr;
  uint64_t size_bytes_ = 0;
};

}  // namespace sidedb
