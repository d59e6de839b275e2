// Makes a built load durable on every replica, seals it and publishes it.
#pragma once

#include "bulk_load/driver/build_stage.h"

namespace sidedb {

// Runs build_stage, and runs it again for objects that are lost. Waits without a limit for page servers and for
// conflicting transactions. A dry run ends after the conflict check, with the load still open.
Task<Result<LoadResult>> build_and_publish(LoadContext& context, BuildStage& build_stage);

}  // namespace sidedb
