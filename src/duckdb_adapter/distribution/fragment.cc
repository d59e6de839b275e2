#include "duckdb_adapter/distribution/fragment.h"

#include <absl/cleanup/cleanup.h>

#include <duckdb/parser/statement/logical_plan_statement.hpp>
#include <duckdb/planner/operator/logical_dummy_scan.hpp>

#include "duckdb_adapter/distribution/stage_plan.h"
#include "duckdb_adapter/query_connection.h"

namespace sidedb {
namespace {

class DuckdbFragment final : public PlanFragment {
 public:
  DuckdbFragment(duckdb::DuckDB& database, FragmentRequest fragment)
      : fragment_(std::move(fragment)), connection_(database, request_, routines_) {
    connection_.set_exchange_inputs(fragment_.inputs);
    request_.spills_early = fragment_.spills_early;
    request_.tables = fragment_.tables;
    request_.scan_ranges = std::move(fragment_.scan_ranges);
    // A fragment's rows are used only once it has finished, so it need not look for NaNs in advance.
    request_.add_decimal_scan = [](const std::shared_ptr<DecimalScan>&) {};
  }

  Status run_to_completion() override {
    const absl::Cleanup free_memory = [this] { connection_.close_connection(); };
    return connection_.run_call([this]() -> Status {
      // The optimizer gets a placeholder with the same result type, so that only the engine's own rules see the plan.
      auto placeholder = duckdb::make_uniq<duckdb::LogicalDummyScan>(0);
      placeholder->ResolveOperatorTypes();
      connection_.get_state().rewrite_plan = [this](duckdb::Binder& binder, OperatorPointer& plan) {
        StagePlan stage = decode_stage_plan(binder, *fragment_.plan, request_, routines_);
        plan = add_exchange_writer(std::move(stage), *fragment_.output);
      };
      connection_.execute_pending(*connection_.get_context().PendingQuery(
          duckdb::make_uniq<duckdb::LogicalPlanStatement>(std::move(placeholder)), /*allow_stream_result=*/false));
      return Ok{};
    });
  }

  void interrupt(const Error& error) override { connection_.interrupt(error); }

 private:
  FragmentRequest fragment_;
  QueryRequest request_;
  std::vector<Routine> routines_;
  QueryConnection connection_;
};

}  // namespace

std::unique_ptr<PlanFragment> create_duckdb_fragment(duckdb::DuckDB& database, FragmentRequest request) {
  return std::make_unique<DuckdbFragment>(database, std::move(request));
}

}  // namespace sidedb
