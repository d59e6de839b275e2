// Applies deferred runs to a scan batch of the other runs. See journal/bug-scan-after-large-update.md.
#pragma once

#include "storage/scan/batch_selection.h"
#include "storage/scan/stripe_reader.h"

namespace sidedb {

// Removes the keys of the deferred runs from selections, and returns the rows that those keys have at request.lsn. plan
// is that of request in the view's other runs and its memtables; all its stripes are merged, and none is skipped. The
// result is nullopt if the keys or their rows are too many for one batch. Blocks.
Result<std::optional<std::vector<std::string>>> resolve_deferred_rows(const ShardView& deferred_runs,
                                                                      const ScanRequest& request, const ScanPlan& plan,
                                                                      BatchSelection& selections, StripeReader& reader,
                                                                      BatchSelection::KeyLoader load_keys);

}  // namespace sidedb
