// Hands out sequence values from ranges that are reserved in the log. A reservation is only appended, never awaited:
// like any other read, a value must not leave the primary before its reservation is durable.
#pragma once

#include <array>

#include "primary/sequencer.h"
#include "protocol/primary_messages.h"

namespace sidedb {

struct SequenceValue {
  int64_t value = 0;
  Lsn reservation_lsn;
};

// The number of values that follow the reserved ones.
uint64_t count_unreserved_values(const Sequence& sequence);
// The first value that is not reserved; kSequenceLimitExceeded if fewer than count are left.
Result<int64_t> get_first_unreserved_value(const Sequence& sequence, uint64_t count);
// The state after setval(); kNumericValueOutOfRange if value is outside the sequence's bounds.
Result<Sequence> restart_sequence(Sequence sequence, int64_t value, bool is_called);

// Thread-safe. A sequence that the catalog does not have is kUndefinedTable.
class SequenceAllocator {
 public:
  explicit SequenceAllocator(Sequencer& sequencer) : sequencer_(sequencer) {}

  Result<SequenceValue> take_next_value(SequenceId sequence);
  // Its position is after the last value that was handed out or, after a restart or a load, that may have been.
  Result<Sequence> get_state(SequenceId sequence);
  // For a caller outside the primary.
  Result<ProposalResult> reserve_values(const ReserveSequenceValues& request);
  Status set_value(SequenceId sequence, int64_t value, bool is_called);
  // As set_value() with is_called, but value may be outside the sequence's limits.
  Status set_last_value(SequenceId sequence, int64_t value);
  // Gives the reserved values back that were not handed out, so that a change of the definition leaves no gap.
  Status release_unused_values(SequenceId sequence);
  // Called after a transaction has committed changes, which may have replaced or dropped sequences.
  void discard_outdated_ranges(std::span<const CatalogChange> changes);

 private:
  struct Range {
    int64_t next_value = 0;
    int64_t increment = 0;
    uint64_t remaining_count = 0;
    Lsn reservation_lsn;
  };
  struct Ranges {
    Range current;
    Range next;
    uint64_t last_reserved_count = 0;
  };
  struct alignas(64) Stripe {
    SpinningMutex mutex;
    std::map<SequenceId, Ranges> sequences;
  };

  Stripe& get_stripe(SequenceId sequence) { return stripes_[sequence.value % stripes_.size()]; }
  Result<Sequence> get_sequence(SequenceId id) const;
  Status store_position(Sequence state);
  // These need the stripe's mutex.
  // The stored state without the values at its end that ranges still has.
  Result<Sequence> get_used_state(SequenceId id, const Ranges& ranges) const;
  Result<Range> reserve_range(const Sequence& sequence, uint64_t count);
  Status reserve_next_range(SequenceId id, Ranges& ranges);

  Sequencer& sequencer_;
  std::array<Stripe, 32> stripes_;
};

}  // namespace sidedb
