// After ALTER SEQUENCE, a transaction draws values from a private state of the sequence. The states that a rollback
// may restore advance with it, so that they do not repeat those values.
#pragma once

#include <absl/numeric/int128.h>

#include "catalog/sequence_change.h"
#include "primary/sequence_allocator.h"

namespace sidedb {

// The number of values that restored must skip when value is drawn from current. It is zero if RESTART or setval() has
// moved current to another position, because the rollback undoes that move.
inline uint64_t count_values_to_skip(const Sequence& restored, const Sequence& current, int64_t value) {
  const auto count_values_through = [&](int64_t last_value) -> absl::int128 {
    const absl::int128 distance = absl::int128(last_value) - restored.start;
    const bool is_after_start = (distance > 0) == (restored.increment > 0);
    // Rounding up keeps a later change of the increment from reaching last_value.
    return distance / restored.increment + (is_after_start && distance % restored.increment != 0 ? 2 : 1);
  };
  const std::optional<int64_t> previous_value = get_last_reserved_value(current);
  const bool has_same_position = previous_value ? count_values_through(*previous_value) == restored.reserved_count
                                                : restored.reserved_count == 0 && restored.start == value;
  if (!has_same_position) return 0;
  return static_cast<uint64_t>(std::clamp<absl::int128>(count_values_through(value) - restored.reserved_count, 0,
                                                        count_unreserved_values(restored)));
}

}  // namespace sidedb
