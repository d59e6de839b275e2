// The effect of a PutSequence, for the catalog and for a transaction's private copy of a sequence.
#pragma once

#include "catalog/catalog_change.h"

namespace sidedb {

inline void apply_sequence_change(Sequence& stored, const PutSequence& change) {
  Sequence position = change.part == SequencePart::kAllButPosition ? stored : change.sequence;
  // A new increment applies from the last reserved value.
  if (position.increment != change.sequence.increment && position.reserved_count > 1) {
    position.start = static_cast<int64_t>(position.start + position.increment * (position.reserved_count - 1));
    position.reserved_count = 1;
  }
  if (change.part != SequencePart::kPosition) stored = change.sequence;
  stored.start = position.start;
  stored.reserved_count = position.reserved_count;
}

}  // namespace sidedb
