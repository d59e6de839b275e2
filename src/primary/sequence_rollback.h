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

// Whether value follows the last reserved value of sequence, in the direction of its increment.
inline bool is_beyond_reserved_values(const Sequence& sequence, int64_t value) {
  const std::optional<int64_t> last_value = get_last_reserved_value(sequence);
  return last_value && (sequence.increment > 0 ? value > *last_value : value < *last_value);
}

// Marks value as used. If restored ends before value, its position becomes value even outside its limits: it is
// exhausted, and continues after value once ALTER SEQUENCE extends it.
inline void advance_past_value(Sequence& restored, int64_t value) {
  restored.reserved_count += count_values_to_skip(restored, value);
  if (!is_beyond_reserved_values(restored, value)) return;
  restored.start = value;
  restored.reserved_count = 1;
}

// The same for the committed state, if there is one. value is the next one of private_state.
Status advance_committed_sequence(SequenceAllocator& allocator, const Sequence& private_state, int64_t value);

}  // namespace sidedb
