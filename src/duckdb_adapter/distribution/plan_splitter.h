// Divides DuckDB's optimized plan into stages. journal/distributed-queries.md has the reasons.
#pragma once

#include "duckdb_adapter/distribution/stage_builder.h"

namespace sidedb {

// Replaces the parts of plan that should run in fragments with exchange readers. request has a dispatcher; it and
// routines are those of binder's context. The result has no stages if the query stays on this worker.
DistributedPlan split_plan(duckdb::Binder& binder, OperatorPointer& plan, QueryRequest& request,
                           std::span<const Routine> routines);

}  // namespace sidedb
