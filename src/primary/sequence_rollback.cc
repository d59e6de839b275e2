#include "primary/sequence_rollback.h"

namespace sidedb {
namespace {

// Unlike a new position, a draw rarely needs a log record.
constexpr uint64_t kMaximumDrawCount = 1024;
// Beyond the committed limit, a position includes one further value for this many, to save log records.
constexpr int kMarginDivisor = 16;

// The position to store for value, which is beyond the last value of committed.
int64_t add_reservation_margin(const Sequence& committed, const Sequence& private_state, int64_t value) {
  const int64_t limit = committed.increment > 0 ? committed.maximum : committed.minimum;
  // The distance from the limit includes earlier margins, but reserved_count starts anew at each stored position.
  const uint64_t maximum_count = std::min(private_state.reserved_count, count_unreserved_values(private_state) - 1);
  const absl::int128 margin_count =
      std::clamp<absl::int128>((absl::int128(value) - limit) / private_state.increment, 0, maximum_count) /
      kMarginDivisor;
  return static_cast<int64_t>(value + margin_count * private_state.increment);
}

}  // namespace

Status advance_committed_sequence(SequenceAllocator& allocator, const Sequence& private_state, int64_t value) {
  Result<Sequence> state = allocator.get_state(private_state.id);
  if (!state) return Ok{};
  const uint64_t count = count_values_to_skip(*state, value);
  state->reserved_count += count;
  if (is_beyond_reserved_values(*state, value))
    return allocator.set_last_value(state->id, add_reservation_margin(*state, private_state, value));
  if (count == 0) return Ok{};
  const int64_t last_value = *get_last_reserved_value(*state);
  if (count > kMaximumDrawCount) return allocator.set_last_value(state->id, last_value);
  // The allocator may first return older values, which it reserved before a load did.
  while (true) {
    SIDEDB_ASSIGN(const SequenceValue next, allocator.take_next_value(state->id));
    if (state->increment > 0 ? next.value >= last_value : next.value <= last_value) return Ok{};
  }
}

}  // namespace sidedb
