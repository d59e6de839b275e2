// Makes a built load durable on every replica, seals it and publishes it.
#pragma once

#include "bulk_load/driver/build_stage.h"

namespace sidedb {

// Runs build_stage, and runs it again for objects that are lost. Waits without a limit for page servers and for
// conflicting transactions. A dry run, or a load that is to be staged, ends after the checks, with the load still open.
Task<Result<LoadResult>> build_and_publish(LoadContext& context, BuildStage& build_stage);
// The same for a staged load, whose lost objects cannot be built again.
Task<Result<LoadResult>> publish_manifest(LoadContext& context, LoadManifest manifest);

}  // namespace sidedb
