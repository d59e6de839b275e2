// The check of ConflictPolicy::kFail: no key of the load may exist at the seal. The primary checks later writes.
// A keep-newer load must have no key of the versions that it conflicts with; see catalog/extract_order.h.
#pragma once

#include "bulk_load/driver/load_context.h"

namespace sidedb {

// kUniqueViolation names a conflicting key. prepared_catalog is the one in which the load was prepared.
Task<Status> check_for_conflicts(LoadContext& context, const Catalog& prepared_catalog, const LoadManifest& manifest,
                                 Lsn seal_lsn);

// Keeps the history at seal_lsn while check runs. kLoadNotSealed if what check reads is gone nevertheless.
Task<Status> run_check_at_seal(LoadContext& context, Lsn seal_lsn, Task<Status> check);

// Adds to a kUniqueViolation what the other two policies would do.
Error add_policy_explanation(Error error);
// For a load with BeginLoad::snapshot_lsn.
Error make_concurrent_write_error(const Table& table);

}  // namespace sidedb
