#include "sql/executor/set_operation_nodes.h"

#include "sql/executor/materialization.h"

namespace sidedb {
namespace {

class SetOperationNode : public PlanNode {
 public:
  SetOperationNode(PlanNodePointer left, PlanNodePointer right, std::vector<SortKey> columns,
                   SetOperationOptions options)
      : left_(std::move(left)), right_(std::move(right)), columns_(std::move(columns)), options_(std::move(options)) {
    for (const SortKey& column : columns_) layout_.slots.push_back(column.slot);
  }

  Task<Status> produce_rows(ExecutionContext& context, uint64_t expected_row_count,
                            RowConsumer consume_row) const override {
    return options_.set_operator == SetOperator::kUnion ? produce_union(context, expected_row_count, consume_row)
                                                        : filter_left_rows(context, expected_row_count, consume_row);
  }

 private:
  Task<Status> produce_union(ExecutionContext& context, uint64_t expected_row_count, RowConsumer consume_row) const {
    KeyTable produced_rows(columns_, context);
    std::unique_ptr<RowBuffer> new_rows;
    if (options_.working_table) new_rows = std::make_unique<RowBuffer>(layout_, context);
    Flow flow = Flow::kContinue;
    const auto produce_row = [&]() -> Task<Result<Flow>> {
      if (!options_.keeps_duplicates) {
        SIDEDB_CO_ASSIGN(const auto insertion, produced_rows.insert_current_key());
        if (!insertion.second) co_return Flow::kContinue;
      }
      if (new_rows) SIDEDB_CO_TRY(new_rows->append_current_row());
      SIDEDB_CO_ASSIGN(flow, co_await consume_row());
      co_return flow;
    };
    SIDEDB_CO_TRY(co_await left_->produce_rows(context, expected_row_count, produce_row));
    if (flow == Flow::kStop) co_return Ok{};
    if (!new_rows) co_return co_await right_->produce_rows(context, expected_row_count, produce_row);
    while (flow == Flow::kContinue && new_rows->get_row_count() > 0) {
      context.get_node_state<std::unique_ptr<RowBuffer>>(options_.working_table.get()) =
          std::exchange(new_rows, std::make_unique<RowBuffer>(layout_, context));
      if (context.count_memory_row()) SIDEDB_CO_TRY(co_await context.yield_and_check_interruption());
      context.frame.slots[options_.working_table->iteration_slot] = Value::make_integer(context.memory_row_count);
      SIDEDB_CO_TRY(co_await right_->produce_rows(context, expected_row_count, produce_row));
    }
    co_return Ok{};
  }

  Task<Status> filter_left_rows(ExecutionContext& context, uint64_t expected_row_count, RowConsumer consume_row) const {
    struct RowCounts {
      uint64_t left = 0;
      uint64_t right = 0;
    };
    KeyTable rows(columns_, context);
    std::vector<RowCounts> counts;
    const auto find_counts = [&]() -> Result<RowCounts*> {
      SIDEDB_ASSIGN(const auto insertion, rows.insert_current_key());
      if (insertion.second) counts.emplace_back();
      return &counts[insertion.first];
    };
    const auto count_right_row = [&]() -> Task<Result<Flow>> {
      SIDEDB_CO_ASSIGN(RowCounts* const row_counts, find_counts());
      ++row_counts->right;
      co_return Flow::kContinue;
    };
    const auto filter_left_row = [&]() -> Task<Result<Flow>> {
      SIDEDB_CO_ASSIGN(RowCounts* const row_counts, find_counts());
      const bool has_match = ++row_counts->left <= row_counts->right;
      if (has_match != (options_.set_operator == SetOperator::kIntersect)) co_return Flow::kContinue;
      if (row_counts->left > 1 && !options_.keeps_duplicates) co_return Flow::kContinue;
      co_return co_await consume_row();
    };
    SIDEDB_CO_TRY(co_await right_->produce_rows(context, kAllRows, count_right_row));
    co_return co_await left_->produce_rows(context, expected_row_count, filter_left_row);
  }

  PlanNodePointer left_;
  PlanNodePointer right_;
  std::vector<SortKey> columns_;
  SetOperationOptions options_;
  FrameLayout layout_;
};

class WorkingTableNode : public PlanNode {
 public:
  WorkingTableNode(std::shared_ptr<const WorkingTable> table, std::vector<size_t> slots)
      : table_(std::move(table)), slots_(std::move(slots)) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t /*expected_row_count*/,
                            RowConsumer consume_row) const override {
    const RowBuffer& rows = *context.get_node_state<std::unique_ptr<RowBuffer>>(table_.get());
    return produce_buffered_rows(rows, slots_, context, consume_row);
  }

 private:
  std::shared_ptr<const WorkingTable> table_;
  std::vector<size_t> slots_;
};

}  // namespace

PlanNodePointer make_set_operation_node(PlanNodePointer left, PlanNodePointer right, std::vector<SortKey> columns,
                                        SetOperationOptions options) {
  return std::make_unique<SetOperationNode>(std::move(left), std::move(right), std::move(columns), std::move(options));
}

PlanNodePointer make_working_table_node(std::shared_ptr<const WorkingTable> table, std::vector<size_t> slots) {
  return std::make_unique<WorkingTableNode>(std::move(table), std::move(slots));
}

}  // namespace sidedb
