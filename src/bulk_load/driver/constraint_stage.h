// Has loaders check a sealed load's constraints against the rows at its seal. The primary checks later writes.
#pragma once

#include "bulk_load/driver/build_stage.h"

namespace sidedb {

// kLoadNotSealed if the load needs another seal first.
Task<Status> check_constraints(LoadContext& context, Lsn seal_lsn);

// If error is a violation, from a loader or the primary, adds the file and line of the records that take part in it.
Task<Error> locate_violation(BuildStage& build_stage, Error error);

}  // namespace sidedb
