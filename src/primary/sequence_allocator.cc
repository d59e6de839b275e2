#include "primary/sequence_allocator.h"

#include <absl/numeric/int128.h>
#include "catalog/sequence_change.h"

namespace sidedb {
namespace {

// Each range is twice as large as the one before. The unused part of two ranges is lost in a failover.
constexpr uint64_t kFirstRangeCount = 32;
constexpr uint64_t kMaximumRangeCount = 65536;

absl::int128 compute_first_unreserved_value(const Sequence& sequence) {
  return absl::int128(sequence.start) + absl::int128(sequence.increment) * sequence.reserved_count;
}

}  // namespace

uint64_t count_unreserved_values(const Sequence& sequence) {
  const absl::int128 first = compute_first_unreserved_value(sequence);
  if (first < sequence.minimum || first > sequence.maximum) return 0;
  const absl::int128 limit = sequence.increment > 0 ? sequence.maximum : sequence.minimum;
  return static_cast<uint64_t>(
      std::min<absl::int128>((limit - first) / sequence.increment + 1, std::numeric_limits<uint64_t>::max()));
}

Result<int64_t> get_first_unreserved_value(const Sequence& sequence, uint64_t count) {
  if (count_unreserved_values(sequence) < std::max<uint64_t>(count, 1)) {
    const bool is_ascending = sequence.increment > 0;
    return make_error(ErrorCode::kSequenceLimitExceeded, "nextval: reached {} value of sequence \"{}\" ({})",
                      is_ascending ? "maximum" : "minimum", sequence.name,
                      is_ascending ? sequence.maximum : sequence.minimum);
  }
  return static_cast<int64_t>(compute_first_unreserved_value(sequence));
}

Result<Sequence> restart_sequence(Sequence sequence, int64_t value, bool is_called) {
  if (value < sequence.minimum || value > sequence.maximum) {
    return make_error(ErrorCode::kNumericValueOutOfRange,
                      "setval: value {} is out of bounds for sequence \"{}\" ({}..{})", value, sequence.name,
                      sequence.minimum, sequence.maximum);
  }
  sequence.start = value;
  sequence.reserved_count = is_called ? 1 : 0;
  return sequence;
}

Result<SequenceValue> SequenceAllocator::take_next_value(SequenceId sequence) {
  Stripe& stripe = get_stripe(sequence);
  const std::scoped_lock lock(stripe.mutex);
  Ranges& ranges = stripe.sequences[sequence];
  Range& range = ranges.current;
  if (ranges.next.remaining_count == 0 && range.remaining_count <= ranges.last_reserved_count / 2) {
    const Status status = reserve_next_range(sequence, ranges);
    if (!status && range.remaining_count == 0) {
      stripe.sequences.erase(sequence);
      return status.get_error();
    }
  }
  if (range.remaining_count == 0) range = std::exchange(ranges.next, {});
  const SequenceValue result{range.next_value, range.reservation_lsn};
  if (--range.remaining_count > 0) range.next_value += range.increment;
  return result;
}

Result<ProposalResult> SequenceAllocator::reserve_values(const ReserveSequenceValues& request) {
  const std::scoped_lock lock(get_stripe(request.sequence).mutex);
  SIDEDB_ASSIGN(const Sequence sequence, get_sequence(request.sequence));
  SIDEDB_ASSIGN(const Range range, reserve_range(sequence, request.count));
  return ProposalResult{range.reservation_lsn, range.next_value, range.increment};
}

Status SequenceAllocator::set_value(SequenceId sequence, int64_t value, bool is_called) {
  SIDEDB_ASSIGN(Sequence state, get_sequence(sequence));
  SIDEDB_ASSIGN(state, restart_sequence(std::move(state), value, is_called));
  return store_position(std::move(state));
}

Status SequenceAllocator::set_last_value(SequenceId sequence, int64_t value) {
  SIDEDB_ASSIGN(Sequence state, get_sequence(sequence));
  state.start = value;
  state.reserved_count = 1;
  return store_position(std::move(state));
}

Status SequenceAllocator::store_position(Sequence state) {
  Stripe& stripe = get_stripe(state.id);
  const std::scoped_lock lock(stripe.mutex);
  stripe.sequences.erase(state.id);
  SIDEDB_TRY(sequencer_.append_changes({PutSequence{std::move(state), SequencePart::kPosition}}));
  return Ok{};
}

Result<Sequence> SequenceAllocator::get_used_state(SequenceId id, const Ranges& ranges) const {
  SIDEDB_ASSIGN(Sequence state, get_sequence(id));
  for (const Range& range : {ranges.next, ranges.current}) {
    // A load may have reserved later values.
    const absl::int128 end = absl::int128(range.next_value) + absl::int128(range.increment) * range.remaining_count;
    if (range.increment == state.increment && range.remaining_count <= state.reserved_count &&
        end == compute_first_unreserved_value(state))
      state.reserved_count -= range.remaining_count;
  }
  return state;
}

Result<Sequence> SequenceAllocator::get_state(SequenceId sequence) {
  Stripe& stripe = get_stripe(sequence);
  const std::scoped_lock lock(stripe.mutex);
  const auto entry = stripe.sequences.find(sequence);
  return get_used_state(sequence, entry == stripe.sequences.end() ? Ranges{} : entry->second);
}

Status SequenceAllocator::release_unused_values(SequenceId sequence) {
  Stripe& stripe = get_stripe(sequence);
  const std::scoped_lock lock(stripe.mutex);
  const auto entry = stripe.sequences.extract(sequence);
  if (!entry) return Ok{};
  SIDEDB_ASSIGN(Sequence state, get_used_state(sequence, entry.mapped()));
  SIDEDB_TRY(sequencer_.append_changes({PutSequence{std::move(state), SequencePart::kPosition}}));
  return Ok{};
}

void SequenceAllocator::discard_outdated_ranges(std::span<const CatalogChange> changes) {
  for (Stripe& stripe : stripes_) {
    const std::scoped_lock lock(stripe.mutex);
    const CatalogPointer catalog = sequencer_.get_catalog().catalog;
    std::erase_if(stripe.sequences, [&](const auto& ranges) { return !catalog->sequences.contains(ranges.first); });
    for (const CatalogChange& change : changes) {
      if (const auto* put = std::get_if<PutSequence>(&change)) stripe.sequences.erase(put->sequence.id);
    }
  }
}

Result<Sequence> SequenceAllocator::get_sequence(SequenceId id) const {
  const CatalogPointer catalog = sequencer_.get_catalog().catalog;
  const auto found = catalog->sequences.find(id);
  if (found == catalog->sequences.end())
    return make_error(ErrorCode::kUndefinedTable, "sequence {} does not exist", id);
  return found->second;
}

Result<SequenceAllocator::Range> SequenceAllocator::reserve_range(const Sequence& sequence, uint64_t count) {
  SIDEDB_ASSIGN(const int64_t first_value, get_first_unreserved_value(sequence, count));
  SIDEDB_ASSIGN(const Lsn lsn, sequencer_.append_changes({ReserveSequenceValues{sequence.id, count}}));
  return Range{first_value, sequence.increment, count, lsn};
}

Status SequenceAllocator::reserve_next_range(SequenceId id, Ranges& ranges) {
  SIDEDB_ASSIGN(const Sequence sequence, get_sequence(id));
  const uint64_t count = std::clamp(2 * ranges.last_reserved_count, kFirstRangeCount, kMaximumRangeCount);
  SIDEDB_ASSIGN(ranges.next, reserve_range(sequence, std::min(count, count_unreserved_values(sequence))));
  ranges.last_reserved_count = count;
  return Ok{};
}

}  // namespace sidedb
