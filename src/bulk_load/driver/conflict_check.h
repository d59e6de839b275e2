// The check of ConflictPolicy::kFail: no key of the load may exist at the seal. The primary checks later writes.
// A keep-newer load that shares its precedence with a later extract must have none of its keys; see extract_order.h.
// Nor may it have a key of a commit that may or may not precede its --since.
#pragma once

#include "bulk_load/driver/load_context.h"

namespace sidedb {

// kUniqueViolation names a conflicting key. catalog is the one in which the load was prepared.
Task<Status> check_for_conflicts(LoadContext& context, const Catalog& catalog, const LoadManifest& manifest,
                                 Lsn seal_lsn);

// Keeps the history at seal_lsn while check runs. kLoadNotSealed if what check reads is gone nevertheless.
Task<Status> run_check_at_seal(LoadContext& context, Lsn seal_lsn, Task<Status> check);

Error make_ambiguous_since_error(Lsn lower, Lsn upper);

// Adds to a kUniqueViolation what the other two policies would do.
Error add_policy_explanation(Error error);

}  // namespace sidedb
