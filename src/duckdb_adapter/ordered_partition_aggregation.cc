// An optimizer rule for order-dependent aggregates over a whole window partition that has ORDER BY.
//
// DuckDB would buffer each partition and sort it again, with a 16-bit partition number, so that partitions get each
// other's values. The rows are already sorted, so this adds them to one state, in their order.
#include <duckdb/common/types/column/column_data_collection.hpp>
#include <duckdb/execution/execution_context.hpp>
#include <duckdb/main/config.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/expression/bound_window_expression.hpp>

#include "duckdb_adapter/function_registry.h"

namespace sidedb {
namespace {

using duckdb::AggregateInputData;
using duckdb::data_ptr_t;
using duckdb::idx_t;
using duckdb::Vector;

struct WrappedAggregate final : duckdb::FunctionData {
  WrappedAggregate(duckdb::AggregateFunction aggregate, std::shared_ptr<FunctionData> aggregate_bind_data)
      : function(std::move(aggregate)), bind_data(std::move(aggregate_bind_data)) {}

  duckdb::unique_ptr<FunctionData> Copy() const override { return duckdb::make_uniq<WrappedAggregate>(*this); }
  bool Equals(const FunctionData& other_data) const override {
    const auto& other = other_data.Cast<WrappedAggregate>();
    return function == other.function && FunctionData::Equals(bind_data.get(), other.bind_data.get());
  }

  duckdb::AggregateFunction function;
  std::shared_ptr<FunctionData> bind_data;
};

// Belongs to one thread, which asks for the rows of a partition consecutively.
class PartitionAggregator {
 public:
  PartitionAggregator(const WrappedAggregate& aggregate, const duckdb::WindowPartitionInput& input,
                      duckdb::Allocator& allocator)
      : aggregate_(aggregate), arena_(allocator), state_(aggregate.function.state_size(aggregate.function)) {
    input.inputs->InitializeScan(scan_state_, input.column_ids);
    input.inputs->InitializeScanChunk(scan_state_, chunk_);
    selected_rows_.InitializeEmpty(chunk_.GetTypes());
    std::fill_n(duckdb::FlatVector::GetData<data_ptr_t>(state_addresses_), STANDARD_VECTOR_SIZE, state_.data());
    aggregate_.function.initialize(aggregate_.function, state_.data());
  }
  PartitionAggregator(const PartitionAggregator&) = delete;
  ~PartitionAggregator() { destroy_state(); }

  // The result has one element.
  const Vector& compute_value(const duckdb::WindowPartitionInput& input, duckdb::FrameBounds partition) {
    if (value_ && partition.start == partition_start_) return *value_;
    for (idx_t row = partition.start; row < partition.end; row = scan_state_.next_row_index) {
      if (input.context.client.interrupted) throw duckdb::InterruptException();
      input.inputs->Seek(row, scan_state_, chunk_);
      add_rows(input.filter_mask, row, std::min(partition.end, scan_state_.next_row_index));
    }
    partition_start_ = partition.start;
    value_.emplace(aggregate_.function.return_type, idx_t{1});
    aggregate_.function.finalize(state_addresses_, input_data_, *value_, 1, 0);
    destroy_state();
    arena_.Reset();
    aggregate_.function.initialize(aggregate_.function, state_.data());
    return *value_;
  }

 private:
  // The rows are in chunk_.
  void add_rows(const duckdb::ValidityMask& filter, idx_t begin_row, idx_t end_row) {
    idx_t row_count = 0;
    for (idx_t row = begin_row; row < end_row; ++row) {
      if (filter.RowIsValid(row)) selection_.set_index(row_count++, row - scan_state_.current_row_index);
    }
    if (row_count == 0) return;
    selected_rows_.Slice(chunk_, selection_, row_count);
    aggregate_.function.update(selected_rows_.data.data(), input_data_, selected_rows_.ColumnCount(), state_addresses_,
                               row_count);
  }

  void destroy_state() {
    if (aggregate_.function.destructor != nullptr) aggregate_.function.destructor(state_addresses_, input_data_, 1);
  }

  const WrappedAggregate aggregate_;
  duckdb::ArenaAllocator arena_;
  AggregateInputData input_data_{aggregate_.bind_data.get(), arena_};
  std::vector<duckdb::data_t> state_;
  Vector state_addresses_{duckdb::LogicalType::POINTER};  // each is that of state_
  duckdb::ColumnDataScanState scan_state_;
  duckdb::DataChunk chunk_;
  duckdb::SelectionVector selection_{STANDARD_VECTOR_SIZE};
  duckdb::DataChunk selected_rows_;
  idx_t partition_start_ = 0;  // of value_
  std::optional<Vector> value_;
};

using AggregatorPointer = std::unique_ptr<PartitionAggregator>;

void evaluate_row(AggregateInputData& data, const duckdb::WindowPartitionInput& input,
                  duckdb::const_data_ptr_t /*global_state*/, data_ptr_t thread_state, const duckdb::SubFrames& frames,
                  Vector& result, idx_t result_index) {
  auto& aggregator = *reinterpret_cast<AggregatorPointer*>(thread_state);
  if (!aggregator) {
    aggregator = std::make_unique<PartitionAggregator>(data.bind_data->Cast<WrappedAggregate>(), input,
                                                       data.allocator.GetAllocator());
  }
  duckdb::VectorOperations::Copy(aggregator->compute_value(input, frames[0]), result, 1, 0, result_index);
}

bool is_ordered_partition_aggregate(const duckdb::BoundWindowExpression& call) {
  return call.aggregate && call.aggregate->order_dependent == duckdb::AggregateOrderDependent::ORDER_DEPENDENT &&
         !call.children.empty() && !call.orders.empty() && call.start == duckdb::WindowBoundary::UNBOUNDED_PRECEDING &&
         call.end == duckdb::WindowBoundary::UNBOUNDED_FOLLOWING &&
         call.exclude_clause == duckdb::WindowExcludeMode::NO_OTHER;
}

// DuckDB uses the `window` callback for a whole partition only if the function has no other.
void wrap_aggregate(duckdb::BoundWindowExpression& call) {
  duckdb::AggregateFunction& function = *call.aggregate;
  call.bind_info = duckdb::make_uniq<WrappedAggregate>(function, std::move(call.bind_info));
  function.state_size = duckdb::AggregateFunction::StateSize<AggregatorPointer>;
  function.initialize = [](const duckdb::AggregateFunction&, data_ptr_t state) { new (state) AggregatorPointer(); };
  function.update = nullptr;
  function.simple_update = nullptr;
  function.combine = nullptr;
  function.finalize = nullptr;
  function.window_init = nullptr;
  function.window = evaluate_row;
  function.destructor = [](Vector& states, AggregateInputData&, idx_t state_count) {
    for (AggregatorPointer* state : std::span(reinterpret_cast<AggregatorPointer**>(states.GetData()), state_count))
      std::destroy_at(state);
  };
}

void wrap_aggregates(duckdb::OptimizerExtensionInput& input, duckdb::unique_ptr<duckdb::LogicalOperator>& plan) {
  for (auto& child : plan->children) wrap_aggregates(input, child);
  if (plan->type != duckdb::LogicalOperatorType::LOGICAL_WINDOW) return;
  for (const auto& expression : plan->expressions) {
    auto& call = expression->Cast<duckdb::BoundWindowExpression>();
    if (is_ordered_partition_aggregate(call)) wrap_aggregate(call);
  }
}

}  // namespace

void register_ordered_partition_rule(duckdb::ExtensionLoader& loader) {
  duckdb::OptimizerExtension rule;
  rule.optimize_function = wrap_aggregates;
  duckdb::DBConfig::GetConfig(loader.GetDatabaseInstance()).optimizer_extensions.push_back(rule);
}

}  // namespace sidedb
