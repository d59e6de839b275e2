#include "runtime/memory_account.h"

#include <algorithm>

namespace sidedb {
namespace {

// Revoked accounts need time to release their bytes. Meanwhile larger accounts may exceed the capacity by this
// fraction of it, and smaller ones are affected only if they exceed it among themselves.
constexpr uint64_t kOverdraftDivisor = 4;
constexpr uint64_t kBusyDivisor = 8;
constexpr uint64_t kSmallAccountBytes = uint64_t{1} << 20;

}  // namespace

void MemoryAccount::report_size() { pool_.set_account_size(*this, size_bytes_ - size_bytes_ % kStepBytes); }

bool MemoryAccount::confirm_revocation() {
  if (!is_revoked()) return false;
  const std::scoped_lock lock(pool_.mutex_);
  pool_.end_revocation_if_resolved(*this);
  return is_revoked();
}

bool MemoryAccount::is_pool_busy() const { return pool_.get_size_bytes() > pool_.capacity_bytes_ / kBusyDivisor; }

Error MemoryAccount::make_revocation_error() const {
  const std::scoped_lock lock(pool_.mutex_);
  Error error = make_error(ErrorCode::kOutOfMemory,
                           "the statements, cursors and buffers of all sessions exceed memory_bytes ({}); this session "
                           "is among the largest, with {} bytes",
                           pool_.capacity_bytes_, bytes_at_revocation_);
  error.hint = "Retry it later, use smaller statements, or run queries of many rows on the scan endpoint.";
  return error;
}

uint64_t MemoryPool::get_size_bytes() const {
  const std::scoped_lock lock(mutex_);
  return total_bytes_;
}

bool MemoryPool::reclaim_bytes(uint64_t size_bytes, uint64_t minimum_account_bytes) {
  const std::scoped_lock lock(mutex_);
  if (size_bytes > total_bytes_) return false;
  while (revoked_bytes_ < size_bytes) {
    MemoryAccount& account = find_largest_unrevoked_account();
    if (account.reported_bytes_ < std::max(minimum_account_bytes, kSmallAccountBytes)) return false;
    revoke_account(account, total_bytes_ - size_bytes);
  }
  return true;
}

void MemoryPool::set_account_size(MemoryAccount& account, uint64_t size_bytes) {
  const std::scoped_lock lock(mutex_);
  const uint64_t previous_bytes = std::exchange(account.reported_bytes_, size_bytes);
  total_bytes_ += size_bytes - previous_bytes;
  if (previous_bytes <= kSmallAccountBytes) small_account_bytes_ -= previous_bytes;
  if (size_bytes <= kSmallAccountBytes) small_account_bytes_ += size_bytes;
  if (account.is_revoked()) revoked_bytes_ += size_bytes - previous_bytes;
  if (previous_bytes == 0) accounts_.push_back(account);
  if (size_bytes == 0) accounts_.erase(accounts_.iterator_to(account));
  if (size_bytes < previous_bytes) return end_revocation_if_resolved(account);
  while (total_bytes_ - revoked_bytes_ > capacity_bytes_)
    revoke_account(find_largest_unrevoked_account(), capacity_bytes_);
  const uint64_t counted_bytes = size_bytes > kSmallAccountBytes ? total_bytes_ : small_account_bytes_;
  if (counted_bytes - std::min(counted_bytes, capacity_bytes_) > capacity_bytes_ / kOverdraftDivisor &&
      !account.is_revoked())
    revoke_account(account, capacity_bytes_);
}

MemoryAccount& MemoryPool::find_largest_unrevoked_account() {
  return *std::ranges::max_element(
      accounts_, {}, [](const MemoryAccount& account) { return account.is_revoked() ? 0 : account.reported_bytes_; });
}

void MemoryPool::revoke_account(MemoryAccount& account, uint64_t capacity_bytes) {
  account.capacity_at_revocation_ = capacity_bytes;
  account.is_revoked_ = true;
  account.bytes_at_revocation_ = account.reported_bytes_;
  revoked_bytes_ += account.reported_bytes_;
}

void MemoryPool::end_revocation_if_resolved(MemoryAccount& account) {
  if (!account.is_revoked()) return;
  if (total_bytes_ > account.capacity_at_revocation_ && account.reported_bytes_ > account.bytes_at_revocation_ / 2)
    return;
  account.is_revoked_ = false;
  revoked_bytes_ -= account.reported_bytes_;
}

}  // namespace sidedb
