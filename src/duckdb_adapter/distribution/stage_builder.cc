#include "duckdb_adapter/distribution/stage_builder.h"

#include <absl/cleanup/cleanup.h>

#include <duckdb/planner/logical_operator_visitor.hpp>
#include <duckdb/planner/operator/logical_get.hpp>
#include <duckdb/planner/operator/logical_set_operation.hpp>
#include <ranges>

#include "duckdb_adapter/table_scan.h"

namespace sidedb {
namespace {

using duckdb::LogicalOperator;
using enum duckdb::LogicalOperatorType;

// Their rows are a function of their inputs' rows, in whichever order those arrive.
constexpr duckdb::LogicalOperatorType kDeterministicOperators[] = {
    LOGICAL_GET,           LOGICAL_PROJECTION, LOGICAL_FILTER,     LOGICAL_COMPARISON_JOIN, LOGICAL_ANY_JOIN,
    LOGICAL_CROSS_PRODUCT, LOGICAL_UNNEST,     LOGICAL_DUMMY_SCAN, LOGICAL_EMPTY_RESULT,    LOGICAL_EXPRESSION_GET,
    LOGICAL_CHUNK_GET,     LOGICAL_UNION,      LOGICAL_EXCEPT,     LOGICAL_INTERSECT,       LOGICAL_EXTENSION_OPERATOR};
constexpr duckdb::LogicalOperatorType kOrderDependentOperators[] = {
    LOGICAL_AGGREGATE_AND_GROUP_BY, LOGICAL_WINDOW, LOGICAL_LIMIT, LOGICAL_ORDER_BY, LOGICAL_TOP_N, LOGICAL_DISTINCT};

constexpr uint64_t kAssumedValueBytes = 4;

bool has_volatile_expression(LogicalOperator& plan) {
  bool is_volatile = false;
  duckdb::LogicalOperatorVisitor::EnumerateExpressions(
      plan, [&](duckdb::unique_ptr<duckdb::Expression>* expression) { is_volatile |= (*expression)->IsVolatile(); });
  return is_volatile;
}

StageInputs list_inputs(LogicalOperator& plan) {
  StageInputs inputs;
  visit_in_preorder(plan, [&](const LogicalOperator& each) {
    if (const LogicalExchangeReader* reader = find_exchange_reader(each))
      inputs[reader->get_reader()] = reader->get_stage_index();
  });
  return inputs;
}

}  // namespace

bool can_become_stage(LogicalOperator& plan) {
  const bool is_listed = std::ranges::count(kDeterministicOperators, plan.type) > 0 ||
                         std::ranges::count(kOrderDependentOperators, plan.type) > 0;
  return is_listed &&
         std::ranges::all_of(plan.children, [](const OperatorPointer& child) { return can_become_stage(*child); });
}

bool is_table_scan(const LogicalOperator& plan) {
  return plan.type == LOGICAL_GET && plan.Cast<duckdb::LogicalGet>().function.name == kTableScanFunction;
}

void StageBuilder::divide_table_scans(LogicalOperator& plan, Stage& stage) const {
  visit_in_preorder(plan, [&](LogicalOperator& each) {
    if (!is_table_scan(each)) return;
    auto& scan = each.Cast<duckdb::LogicalGet>();
    const ScanTarget target = get_scan_target(scan);
    auto table = std::ranges::find(stage.divided_tables, target.table->id, &ScannedTable::table);
    if (table == stage.divided_tables.end()) table = stage.divided_tables.insert(table, {target.table->id});
    table->ranges.push_back(target.range);
    scan.parameters.push_back(duckdb::Value::BIGINT(table - stage.divided_tables.begin()));
  });
}

bool StageBuilder::is_deterministic(LogicalOperator& plan) const {
  if (const LogicalExchangeReader* reader = find_exchange_reader(plan)) {
    // An output that is not partitioned is kept by the coordinator, and never computed again.
    const Stage& input = result_.stages[reader->get_stage_index()];
    return input.bucket_count == 0 || input.is_deterministic;
  }
  return std::ranges::count(kDeterministicOperators, plan.type) > 0 && !has_volatile_expression(plan) &&
         std::ranges::all_of(plan.children, [this](const OperatorPointer& child) { return is_deterministic(*child); });
}

void StageBuilder::cut_stage(OperatorPointer& plan, Division division, StageOutput output) {
  plan->ResolveOperatorTypes();
  const uint64_t row_count = plan->EstimateCardinality(binder_.context);
  auto reader =
      duckdb::make_uniq<LogicalExchangeReader>(expected_bytes_.size(), result_.stages.size(), plan->GetColumnBindings(),
                                               output.partial_types.empty() ? plan->types : output.partial_types);
  reader->SetEstimatedCardinality(row_count);
  // With several threads, those that wait for rows would not notice that the consumer has enough.
  expected_bytes_.push_back(output.row_limit != UINT64_MAX ? 0 : row_count * plan->types.size() * kAssumedValueBytes);

  Stage stage{.inputs = list_inputs(*plan),
              .bucket_count = output.keys.empty() ? 0 : bucket_count_,
              .row_limit = output.row_limit};
  visit_in_preorder(*plan, [&](const LogicalOperator& each) { stage.reads_tables |= is_table_scan(each); });
  stage.is_deterministic = output.is_reduced ? !has_volatile_expression(*plan) && is_deterministic(*plan->children[0])
                                             : is_deterministic(*plan);
  stage.is_streamed = division == Division::kByKeyRange && stage.bucket_count == 0 && !output.is_reduced;
  {
    const auto add_decimal_scan = request_.add_decimal_scan;
    const absl::Cleanup restore_request = [&] { request_.add_decimal_scan = add_decimal_scan; };
    request_.add_decimal_scan = [&](const std::shared_ptr<DecimalScan>& scan) {
      add_decimal_scan(result_.decimal_scans.emplace_back(scan));
    };
    report_decimal_scans(binder_.context, *plan);
  }
  if (division == Division::kByKeyRange) divide_table_scans(*plan, stage);
  if (is_explain_) result_.stage_texts.push_back(plan->ToString());
  const StagePlan stage_plan{std::exchange(plan, std::move(reader)), std::move(output.keys), stage.bucket_count,
                             !output.partial_types.empty()};
  stage.plan = std::make_shared<std::string>(
      encode_stage_plan(binder_.context, stage_plan, environment_, conversions_, binder_.GenerateTableIndex()));
  for (const size_t input : std::views::values(stage.inputs)) result_.stages[input].is_streamed = false;
  result_.stages.push_back(std::move(stage));
}

OperatorPointer StageBuilder::copy_reader(LogicalOperator& reader, duckdb::vector<duckdb::ColumnBinding> bindings) {
  const LogicalExchangeReader& original = *find_exchange_reader(reader);
  reader.ResolveOperatorTypes();
  auto copy = duckdb::make_uniq<LogicalExchangeReader>(expected_bytes_.size(), original.get_stage_index(),
                                                       std::move(bindings), reader.types);
  copy->SetEstimatedCardinality(reader.estimated_cardinality);
  expected_bytes_.push_back(expected_bytes_[original.get_reader()]);
  result_.stages[original.get_stage_index()].is_streamed = false;
  return copy;
}

DistributedPlan StageBuilder::finish_plan(LogicalOperator& root) && {
  apply_state_conversions(root, conversions_);
  result_.root_inputs = list_inputs(root);
  for (const ReaderId reader : std::views::keys(result_.root_inputs))
    result_.root_queues->add_reader(reader, expected_bytes_[reader]);
  return std::move(result_);
}

}  // namespace sidedb
