// After ALTER SEQUENCE, a transaction draws values from a private state of the sequence. The states that a rollback
// may restore advance with it, so that they do not repeat those values.
#pragma once

#include <absl/numeric/int128.h>

#include "catalog/sequence_change.h"
#include "primary/sequence_allocator.h"

namespace sidedb {

// The number of values that restored must skip so that its next one is beyond value.
inline uint64_t count_values_to_skip(const Sequence& restored, int64_t value) {
  const absl::int128 distance = absl::int128(value) - restored.start;
  const bool is_after_start = (distance > 0) == (restored.increment > 0);
  // Rounding up keeps a later change of the increment from reaching value.
  const absl::int128 used_count =
      distance / restored.increment + (is_after_start && distance % restored.increment != 0 ? 2 : 1);
  return static_cast<uint64_t>(
      std::clamp<absl::int128>(used_count - restored.reserved_count, 0, count_unreserved_values(restored)));
}

}  // namespace sidedb
