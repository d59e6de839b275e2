// The operators at the two ends of an exchange between stages.
#pragma once

#include <absl/functional/function_ref.h>

#include <duckdb/main/config.hpp>
#include <duckdb/planner/operator/logical_extension_operator.hpp>

#include "duckdb_adapter/distribution/exchange_buffer.h"
#include "duckdb_adapter/distribution/exchange_inputs.h"

namespace sidedb {

using OperatorPointer = duckdb::unique_ptr<duckdb::LogicalOperator>;
using BoundExpressions = duckdb::vector<duckdb::unique_ptr<duckdb::Expression>>;

// Takes the place of a subplan that became a stage, and has its column bindings. It returns the rows that arrive in
// the ExchangeInputs of its connection.
class LogicalExchangeReader final : public duckdb::LogicalExtensionOperator {
 public:
  LogicalExchangeReader(ReaderId reader, uint32_t stage_index, duckdb::vector<duckdb::ColumnBinding> bindings,
                        duckdb::vector<duckdb::LogicalType> column_types)
      : reader_(reader),
        stage_index_(stage_index),
        bindings_(std::move(bindings)),
        column_types_(std::move(column_types)) {}

  ReaderId get_reader() const { return reader_; }
  uint32_t get_stage_index() const { return stage_index_; }

  std::string GetExtensionName() const override;
  std::string GetName() const override { return "EXCHANGE"; }
  duckdb::InsertionOrderPreservingMap<std::string> ParamsToString() const override;
  duckdb::vector<duckdb::ColumnBinding> GetColumnBindings() override { return bindings_; }
  void Serialize(duckdb::Serializer& serializer) const override;
  duckdb::PhysicalOperator& CreatePlan(duckdb::ClientContext& context, duckdb::PhysicalPlanGenerator& planner) override;

 protected:
  void ResolveTypes() override { types = column_types_; }

 private:
  ReaderId reader_;
  uint32_t stage_index_;
  duckdb::vector<duckdb::ColumnBinding> bindings_;
  duckdb::vector<duckdb::LogicalType> column_types_;
};

void visit_in_preorder(duckdb::LogicalOperator& plan, absl::FunctionRef<void(duckdb::LogicalOperator&)> visit);

// Null if plan is another operator.
const LogicalExchangeReader* find_exchange_reader(const duckdb::LogicalOperator& plan);

struct StagePlan {
  OperatorPointer operators;
  BoundExpressions keys;      // of the hash that chooses a row's bucket
  uint32_t bucket_count = 0;  // 0 if the output is not partitioned
  bool ends_in_partial_aggregate = false;
};

// Returns a plan without rows, of one INTEGER column, that adds the rows of stage to output. output must outlive its
// execution.
OperatorPointer add_exchange_writer(StagePlan stage, ExchangeBuffer& output);

// Lets DuckDB deserialize readers.
void register_exchange_operators(duckdb::DBConfig& config);

}  // namespace sidedb
