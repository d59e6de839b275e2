// The RPCs that the primary offers on its RPC address. A standby answers kNotPrimary.
#pragma once

#include "catalog/catalog_change.h"

namespace sidedb {

struct ProposalResult {
  Lsn lsn;
  int64_t first_sequence_value = 0;  // ReserveSequenceValues: the first of the reserved values
  int64_t sequence_increment = 0;    // ReserveSequenceValues: the difference between them
};

// Commits one catalog change and answers once it is durable; errors are those of Catalog::apply(). A PublishLoad first
// waits for the transactions that it conflicts with (kLockNotAvailable, naming them, if they persist), and for a kFail
// load checks the keys written since the seal (kUniqueViolation). Repeating a publish returns the first result.
struct ProposeChange {
  static constexpr std::string_view kMethod = "primary.propose_change";
  using Response = ProposalResult;
  CatalogChange change;
  Lsn controller_epoch;     // if set, the change is kPreconditionFailed unless this is the current epoch
  Lsn checked_members_lsn;  // if set, the change is kPreconditionFailed if a member has changed after this position
};

}  // namespace sidedb
