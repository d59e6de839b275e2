// The serialized form of a stage's plan, Stage::plan.
#pragma once

#include "duckdb_adapter/distribution/aggregate_phases.h"
#include "duckdb_adapter/distribution/exchange_operators.h"
#include "duckdb_adapter/query_engine.h"
#include "duckdb_adapter/routine.h"

namespace sidedb {

// What the expressions of all stages of a query depend on.
struct PlanEnvironment {
  std::string time_zone;
  int32_t extra_float_digits = 0;
  bool reads_exact_numerics = false;
  std::vector<std::string> routines;
  bool has_iso_intervals = false;
};

// Returns nullopt if a routine cannot be sent to another worker.
std::optional<PlanEnvironment> encode_plan_environment(const QueryRequest& request, std::span<const Routine> routines);

// conversions are those of all stages so far. No table index of plan reaches table_index_end.
std::string encode_stage_plan(duckdb::ClientContext& context, const StagePlan& plan, const PlanEnvironment& environment,
                              std::span<const StateConversion> conversions, uint64_t table_index_end);

// request and routines are those of the QueryState of binder's context; this fills them in. Afterwards binder generates
// unused table indexes. The state conversions have been applied to the result.
StagePlan decode_stage_plan(duckdb::Binder& binder, std::string_view bytes, QueryRequest& request,
                            std::vector<Routine>& routines);

}  // namespace sidedb
