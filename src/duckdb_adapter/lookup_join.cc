// An optimizer rule for fragments: an inner join on one integer key uses a LookupTable instead of DuckDB's hash table
// if its build side is an exchange that is known to be small. Every fragment of a broadcast join builds the same table,
// so with many workers the builds cost more than the probes. See journal/lookup-join.md.
#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/execution/operator/join/physical_comparison_join.hpp>
#include <duckdb/execution/physical_plan_generator.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/storage/buffer_manager.hpp>
#include <numeric>

#include "duckdb_adapter/distribution/exchange_operators.h"
#include "duckdb_adapter/function_registry.h"
#include "duckdb_adapter/lookup_table.h"
#include "duckdb_adapter/query_state.h"
#include "storage/encoding/bit_unpacking.h"
#include "storage/encoding/vectorization.h"

namespace sidedb {
namespace {

using duckdb::DataChunk;
using duckdb::idx_t;
using duckdb::OperatorResultType;
using ColumnIndexes = duckdb::vector<idx_t>;

// A table cannot spill, so its memory is bounded by both of these, and it is used only while half of the memory is
// free.
constexpr uint64_t kMaximumLookupTableBytes = 32 << 20;
constexpr uint64_t kLookupMemoryDivisor = 16;
constexpr uint64_t kIndexBytesPerRow = 32;

// An empty projection map means all columns.
ColumnIndexes list_projected_columns(const ColumnIndexes& projection_map, const duckdb::LogicalOperator& input) {
  if (!projection_map.empty()) return projection_map;
  ColumnIndexes indexes(input.types.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  return indexes;
}

// Evaluates one side of the join condition.
class KeyEvaluator {
 public:
  KeyEvaluator(duckdb::ClientContext& context, const duckdb::Expression& key) : executor_(context, key) {
    keys_.Initialize(context, {key.return_type});
  }

  DataChunk& evaluate_keys(DataChunk& input) {
    keys_.Reset();
    executor_.Execute(input, keys_);
    return keys_;
  }

 private:
  duckdb::ExpressionExecutor executor_;
  DataChunk keys_;
};

class PhysicalLookupJoin final : public duckdb::PhysicalComparisonJoin {
 public:
  PhysicalLookupJoin(duckdb::PhysicalPlan& plan, duckdb::LogicalComparisonJoin& join, duckdb::BufferManager& buffers,
                     uint64_t table_bytes)
      : PhysicalComparisonJoin(plan, join, duckdb::PhysicalOperatorType::EXTENSION, std::move(join.conditions),
                               duckdb::JoinType::INNER, join.estimated_cardinality),
        probe_columns_(list_projected_columns(join.left_projection_map, *join.children[0])),
        build_columns_(list_projected_columns(join.right_projection_map, *join.children[1])),
        build_types_(types.begin() + std::ssize(probe_columns_), types.end()),
        buffers_(buffers),
        table_bytes_(table_bytes) {
    filter_pushdown = std::move(join.filter_pushdown);
    buffers_.ReserveMemory(table_bytes_);
  }
  ~PhysicalLookupJoin() override { buffers_.FreeReservedMemory(table_bytes_); }

  std::string GetName() const override { return "LOOKUP_JOIN"; }
  bool IsSink() const override { return true; }
  bool ParallelOperator() const override { return true; }

  duckdb::unique_ptr<duckdb::GlobalSinkState> GetGlobalSinkState(duckdb::ClientContext& context) const override {
    return duckdb::make_uniq<BuildState>(context, *this);
  }

  // The sink is not parallel, so it needs no local state.
  duckdb::SinkResultType Sink(duckdb::ExecutionContext& /*context*/, DataChunk& chunk,
                              duckdb::OperatorSinkInput& input) const override {
    auto& state = input.global_state.Cast<BuildState>();
    DataChunk& keys = state.key_evaluator.evaluate_keys(chunk);
    if (filter_pushdown) filter_pushdown->Sink(keys, *state.local_filter);
    DataChunk columns;
    if (!build_types_.empty()) columns.InitializeEmpty(build_types_);
    for (size_t i = 0; i < build_columns_.size(); ++i) columns.data[i].Reference(chunk.data[build_columns_[i]]);
    columns.SetCardinality(chunk);
    state.table.add_rows(keys.data[0], columns);
    return duckdb::SinkResultType::NEED_MORE_INPUT;
  }

  duckdb::SinkFinalizeType Finalize(duckdb::Pipeline& /*pipeline*/, duckdb::Event& /*event*/,
                                    duckdb::ClientContext& context,
                                    duckdb::OperatorSinkFinalizeInput& input) const override {
    auto& state = input.global_state.Cast<BuildState>();
    state.table.finish_table();
    if (state.table.is_empty()) return duckdb::SinkFinalizeType::NO_OUTPUT_POSSIBLE;
    if (filter_pushdown) {
      filter_pushdown->Combine(*state.global_filter, *state.local_filter);
      filter_pushdown->Finalize(context, nullptr, *state.global_filter, *this);
    }
    return duckdb::SinkFinalizeType::READY;
  }

  duckdb::unique_ptr<duckdb::OperatorState> GetOperatorState(duckdb::ExecutionContext& context) const override {
    return duckdb::make_uniq<ProbeState>(context.client, *conditions[0].left);
  }

  // Each call returns one match of each input row that has one left.
  OperatorResultType ExecuteInternal(duckdb::ExecutionContext& /*context*/, DataChunk& input, DataChunk& output,
                                     duckdb::GlobalOperatorState& /*shared_state*/,
                                     duckdb::OperatorState& thread_state) const override {
    const LookupTable& table = sink_state->Cast<BuildState>().table;
    if (table.is_empty()) return OperatorResultType::FINISHED;
    auto& state = thread_state.Cast<ProbeState>();
    if (state.match_count == 0) {
      state.match_count = input.size();
      table.find_rows(state.key_evaluator.evaluate_keys(input).data[0], state.get_build_rows());
      run_vectorized([&] { std::iota(state.input_rows.begin(), state.input_rows.end(), 0); });
    } else {
      for (uint32_t& row : state.get_build_rows()) row = table.get_next_row(row);
    }
    state.remove_unmatched_rows();
    if (state.match_count == 0) return OperatorResultType::NEED_MORE_INPUT;
    if (state.match_count == input.size()) {
      for (size_t i = 0; i < probe_columns_.size(); ++i) output.data[i].Reference(input.data[probe_columns_[i]]);
    } else {
      duckdb::SelectionVector selection(state.match_count);
      std::copy_n(state.input_rows.begin(), state.match_count, selection.data());
      for (size_t i = 0; i < probe_columns_.size(); ++i)
        output.data[i].Slice(input.data[probe_columns_[i]], selection, state.match_count);
    }
    for (size_t i = 0; i < build_columns_.size(); ++i)
      table.read_column(i, state.get_build_rows(), output.data[probe_columns_.size() + i]);
    output.SetCardinality(state.match_count);
    if (table.has_duplicate_keys()) return OperatorResultType::HAVE_MORE_OUTPUT;
    state.match_count = 0;
    return OperatorResultType::NEED_MORE_INPUT;
  }

 private:
  struct BuildState : duckdb::GlobalSinkState {
    BuildState(duckdb::ClientContext& context, const PhysicalLookupJoin& join)
        : key_evaluator(context, *join.conditions[0].right),
          table(duckdb::Allocator::DefaultAllocator(), join.build_types_) {
      if (!join.filter_pushdown) return;
      global_filter = join.filter_pushdown->GetGlobalState(context, join);
      local_filter = join.filter_pushdown->GetLocalState(*global_filter);
    }

    KeyEvaluator key_evaluator;
    LookupTable table;
    duckdb::unique_ptr<duckdb::JoinFilterGlobalState> global_filter;
    duckdb::unique_ptr<duckdb::JoinFilterLocalState> local_filter;
  };

  struct ProbeState : duckdb::CachingOperatorState {
    ProbeState(duckdb::ClientContext& context, const duckdb::Expression& key) : key_evaluator(context, key) {}

    std::span<uint32_t> get_build_rows() { return {build_rows.data(), match_count}; }
    void remove_unmatched_rows() {
      uint8_t flags[STANDARD_VECTOR_SIZE];
      run_vectorized([&flags, rows = get_build_rows()] {
        for (size_t i = 0; i < rows.size(); ++i) flags[i] = rows[i] != LookupTable::kNoRow;
      });
      if (std::memchr(flags, 0, match_count) == nullptr) return;
      compact_rows(input_rows.data(), flags, match_count);
      match_count = compact_rows(build_rows.data(), flags, match_count);
    }

    KeyEvaluator key_evaluator;
    // The pairs that the last call has returned; none if the next call gets new input.
    size_t match_count = 0;
    std::array<uint32_t, STANDARD_VECTOR_SIZE> input_rows;
    std::array<uint32_t, STANDARD_VECTOR_SIZE> build_rows;
  };

  ColumnIndexes probe_columns_;
  ColumnIndexes build_columns_;
  duckdb::vector<duckdb::LogicalType> build_types_;
  duckdb::BufferManager& buffers_;
  uint64_t table_bytes_;  // reserved in buffers_
};

// Its child is the original join, whose column bindings DuckDB resolves.
class LogicalLookupJoin final : public duckdb::LogicalExtensionOperator {
 public:
  LogicalLookupJoin(OperatorPointer join, uint64_t table_bytes) : table_bytes_(table_bytes) {
    SetEstimatedCardinality(join->estimated_cardinality);
    children.push_back(std::move(join));
  }

  std::string GetExtensionName() const override { return "lookup_join"; }
  duckdb::vector<duckdb::ColumnBinding> GetColumnBindings() override { return children[0]->GetColumnBindings(); }

  duckdb::PhysicalOperator& CreatePlan(duckdb::ClientContext& context,
                                       duckdb::PhysicalPlanGenerator& planner) override {
    auto& join = children[0]->Cast<duckdb::LogicalComparisonJoin>();
    duckdb::PhysicalOperator& result =
        planner.Make<PhysicalLookupJoin>(join, duckdb::BufferManager::GetBufferManager(context), table_bytes_);
    for (const OperatorPointer& input : join.children) result.children.push_back(planner.CreatePlan(*input));
    return result;
  }

 protected:
  void ResolveTypes() override { types = children[0]->types; }

 private:
  uint64_t table_bytes_;
};

// The memory of the join's table, or nullopt if it needs DuckDB's.
std::optional<uint64_t> estimate_table_bytes(duckdb::ClientContext& context, duckdb::LogicalComparisonJoin& join) {
  const LogicalExchangeReader* reader = find_exchange_reader(*join.children[1]);
  if (reader == nullptr || join.join_type != duckdb::JoinType::INNER || join.conditions.size() != 1 || join.predicate ||
      join.conditions[0].comparison != duckdb::ExpressionType::COMPARE_EQUAL ||
      !LookupTable::supports_key(join.conditions[0].right->return_type))
    return std::nullopt;
  const std::shared_ptr<ExchangeInputs>& inputs = QueryState::get_state(context).exchange_inputs;
  const std::optional<InputBound> bound = inputs ? inputs->get_bound(reader->get_reader()) : std::nullopt;
  if (!bound) return std::nullopt;
  uint64_t row_bytes = kIndexBytesPerRow;
  join.children[1]->ResolveOperatorTypes();
  for (const duckdb::LogicalType& type : join.children[1]->types) {
    if (type.IsNested()) return std::nullopt;
    row_bytes += duckdb::GetTypeIdSize(type.InternalType());
  }
  // The interner has a second copy of each string.
  return bound->row_count * row_bytes + 2 * bound->uncompressed_bytes;
}

void insert_lookup_joins(duckdb::OptimizerExtensionInput& input, OperatorPointer& plan) {
  for (OperatorPointer& child : plan->children) insert_lookup_joins(input, child);
  if (plan->type != duckdb::LogicalOperatorType::LOGICAL_COMPARISON_JOIN) return;
  const std::optional<uint64_t> size_bytes =
      estimate_table_bytes(input.context, plan->Cast<duckdb::LogicalComparisonJoin>());
  const auto& buffers = duckdb::BufferManager::GetBufferManager(input.context);
  if (!size_bytes || *size_bytes > std::min(kMaximumLookupTableBytes, buffers.GetMaxMemory() / kLookupMemoryDivisor) ||
      buffers.GetUsedMemory() > buffers.GetMaxMemory() / 2)
    return;
  plan = duckdb::make_uniq<LogicalLookupJoin>(std::move(plan), *size_bytes);
}

}  // namespace

void register_lookup_join_rule(duckdb::ExtensionLoader& loader) {
  duckdb::OptimizerExtension rule;
  rule.optimize_function = insert_lookup_joins;
  duckdb::DBConfig::GetConfig(loader.GetDatabaseInstance()).optimizer_extensions.push_back(rule);
}

}  // namespace sidedb
