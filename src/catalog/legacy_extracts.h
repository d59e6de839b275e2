// The effect of the keep-newer loads of release 0.3.0, which chose a load's precedence at its begin. Its logs are
// replayed with this code, so it must not change. See extract_order.h for later cluster versions.
#pragma once

#include "catalog/catalog.h"

namespace sidedb {

// kInsufficientResources if another open load must end first.
Result<Lsn> choose_legacy_precedence(const Catalog& catalog, const BeginLoad& begin);

// Adds load, which is being published, to Catalog::legacy_extracts, and evicts the lowest positions.
void record_legacy_extract(Catalog& catalog, const OpenLoad& load);

// No extract that was evicted from Catalog::legacy_extracts has a greater position.
Lsn get_evicted_legacy_lsn(const Catalog& catalog);

}  // namespace sidedb
