// The effect of a PutSequence, for the catalog and for a transaction's private copy of a sequence.
#pragma once

#include "catalog/catalog_change.h"

namespace sidedb {

// nullopt if no value is reserved.
inline std::optional<int64_t> get_last_reserved_value(const Sequence& sequence) {
  if (sequence.reserved_count == 0) return std::nullopt;
  return static_cast<int64_t>(sequence.start + sequence.increment * (sequence.reserved_count - 1));
}

inline void apply_sequence_change(Sequence& stored, const PutSequence& change) {
  Sequence position = change.part == SequencePart::kAllButPosition ? stored : change.sequence;
  // A new increment applies from the last reserved value.
  if (position.increment != change.sequence.increment && position.reserved_count > 1) {
    position.start = *get_last_reserved_value(position);
    position.reserved_count = 1;
  }
  if (change.part != SequencePart::kPosition) stored = change.sequence;
  stored.start = position.start;
  stored.reserved_count = position.reserved_count;
}

}  // namespace sidedb
