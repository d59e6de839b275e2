// Publishes a load that an earlier driver has staged. See docs/staged-loads.md.
#pragma once

#include "bulk_load/driver/load_context.h"

namespace sidedb {

// options, with the settings of load that its checks depend on.
LoadOptions add_staged_options(LoadOptions options, const OpenLoad& load);

// Becomes the driver of context->staged_load, as soon as it has no other one. Then seals, checks and publishes it.
Task<Result<LoadResult>> run_staged_load(std::shared_ptr<LoadContext> context);

}  // namespace sidedb
