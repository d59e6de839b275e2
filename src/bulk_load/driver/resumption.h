// Saves the progress of a load, and continues from that of an earlier run.
#pragma once

#include "bulk_load/driver/build_stage.h"

namespace sidedb {

// Requires context.plan.splits. Adopts the plan of context.earlier_checkpoint, and returns a stage with its finished
// tasks. Null, with the plan unchanged, if there is no checkpoint or a byte that those tasks have read has changed.
Task<Result<std::shared_ptr<BuildStage>>> resume_build_stage(LoadContext& context);

// Runs until the load has ended.
Task<> save_checkpoints(std::shared_ptr<LoadContext> context, std::shared_ptr<const BuildStage> stage);

}  // namespace sidedb
