// Cuts subplans out of a plan and makes stages of them. plan_splitter.h decides where.
#pragma once

#include "duckdb_adapter/distribution/stage_plan.h"
#include "duckdb_adapter/distribution/stages.h"

namespace sidedb {

struct DistributedPlan {
  std::vector<Stage> stages;
  StageInputs root_inputs;
  std::shared_ptr<ExchangeInputs> root_queues = std::make_shared<ExchangeInputs>();
  std::vector<std::string> stage_texts;  // only for EXPLAIN
  // Those of the stages. They have finished once all root_queues are complete.
  std::vector<std::shared_ptr<DecimalScan>> decimal_scans;
};

// How the fragments of a subplan divide its rows.
enum class Division : uint8_t { kNone, kByKeyRange, kByBucket };

struct StageOutput {
  BoundExpressions keys;  // whose hash partitions it; empty if each consumer reads all rows
  // If the subplan's last operator is the partial phase of an aggregation: its types, see divide_aggregate().
  duckdb::vector<duckdb::LogicalType> partial_types;
  // The last operator reduces the rows of each fragment, and the consumer repeats that over all fragments.
  bool is_reduced = false;
  uint64_t row_limit = UINT64_MAX;  // see Stage
};

// Whether plan can run apart from the operators above it.
bool can_become_stage(duckdb::LogicalOperator& plan);
bool is_table_scan(const duckdb::LogicalOperator& plan);

class StageBuilder {
 public:
  // binder and request, that of binder's context, must outlive the builder.
  StageBuilder(duckdb::Binder& binder, QueryRequest& request, PlanEnvironment environment, uint32_t bucket_count,
               bool is_explain)
      : binder_(binder),
        request_(request),
        environment_(std::move(environment)),
        bucket_count_(bucket_count),
        is_explain_(is_explain) {}

  // Replaces plan, which passes can_become_stage(), with a reader of the new stage.
  void cut_stage(OperatorPointer& plan, Division division, StageOutput output);
  // A further reader of the stage that reader reads, whose output is not partitioned.
  OperatorPointer copy_reader(duckdb::LogicalOperator& reader, duckdb::vector<duckdb::ColumnBinding> bindings);
  std::vector<StateConversion>& get_state_conversions() { return conversions_; }
  // root is what is left of the plan.
  DistributedPlan finish_plan(duckdb::LogicalOperator& root) &&;

 private:
  void divide_table_scans(duckdb::LogicalOperator& plan, Stage& stage) const;
  bool is_deterministic(duckdb::LogicalOperator& plan) const;

  duckdb::Binder& binder_;
  QueryRequest& request_;
  const PlanEnvironment environment_;
  const uint32_t bucket_count_;
  const bool is_explain_;
  DistributedPlan result_;
  std::vector<StateConversion> conversions_;
  std::vector<uint64_t> expected_bytes_;  // by ReaderId
};

}  // namespace sidedb
