// Printing a number of 100,000 digits takes long, and an array or a row can have hundreds of them. The printing
// functions cannot fail, so they rely on this class to end early.
#pragma once

#include <optional>
#include <utility>

#include "common/interruption.h"

namespace sidedb {

// While it exists and check_interruption() fails, the calling thread prints a placeholder for each long number. So
// whatever was printed must be discarded if get_status() fails.
class [[nodiscard]] InterruptiblePrinting {
 public:
  InterruptiblePrinting() : previous_(std::exchange(current, this)) {}
  InterruptiblePrinting(const InterruptiblePrinting&) = delete;
  ~InterruptiblePrinting() { current = previous_; }

  Status get_status() const { return error_ ? Status(*error_) : Ok{}; }

  static bool should_skip_number() {
    if (current == nullptr) return false;
    if (const Status status = check_interruption(); !status) current->error_ = status.get_error();
    return current->error_.has_value();
  }

 private:
  static inline constinit thread_local InterruptiblePrinting* current = nullptr;

  InterruptiblePrinting* const previous_;
  std::optional<Error> error_;
};

// Returns the Result of compute, unless it may have a placeholder.
template <typename Compute>
std::invoke_result_t<Compute> compute_interruptibly(Compute compute) {
  InterruptiblePrinting printing;
  auto result = compute();
  if (const Status status = printing.get_status(); !status) result = status.get_error();
  return result;
}

}  // namespace sidedb
