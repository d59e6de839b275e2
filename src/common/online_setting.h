#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <optional>

namespace sidedb {

// A field of Settings that `sidedb settings set` overrides while the node runs. Read it at each use, through a
// reference to the NodeConfig's Settings: a copy keeps the value that it had. Thread-safe, apart from assignments.
class OnlineSetting {
 public:
  // NOLINTBEGIN(google-explicit-constructor)
  OnlineSetting(uint64_t file_value = 0) : file_value_(file_value), value_(file_value) {}
  operator uint64_t() const { return value_.load(std::memory_order_relaxed); }
  // NOLINTEND(google-explicit-constructor)
  OnlineSetting(const OnlineSetting& other) { *this = other; }
  OnlineSetting& operator=(const OnlineSetting& other) {
    if (this == &other) return *this;
    file_value_ = other.file_value_;
    set_override(other);
    return *this;
  }

  template <typename Count, typename Period>
  auto operator*(std::chrono::duration<Count, Period> unit) const {
    return uint64_t{*this} * unit;
  }

  // nullopt restores the value of the cluster file.
  void set_override(std::optional<uint64_t> value) const {
    value_.store(value.value_or(file_value_), std::memory_order_relaxed);
  }

 private:
  uint64_t file_value_ = 0;
  mutable std::atomic<uint64_t> value_ = 0;
};

}  // namespace sidedb
