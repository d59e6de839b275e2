// The part of EXPLAIN that describes the stages.
#pragma once

#include "duckdb_adapter/distribution/stage_builder.h"

namespace sidedb {

// Whole lines. execution is null if the stages have not run.
std::string format_stages(const DistributedPlan& plan, const StageExecution* execution);

}  // namespace sidedb
