// The plan nodes that keep their input rows in memory for one execution.
#include <algorithm>

#include "sql/executor/row_buffer.h"

namespace sidedb {
namespace {

// Up to this many first rows are selected without sorting the others.
constexpr uint64_t kMaximumPartialSortRows = 1024;

class SortNode : public PlanNode {
 public:
  SortNode(PlanNodePointer input, std::vector<SortKey> keys, FrameLayout layout, size_t presorted_key_count)
      : input_(std::move(input)),
        keys_(std::move(keys)),
        layout_(std::move(layout)),
        presorted_key_count_(presorted_key_count) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t expected_row_count,
                            RowConsumer consume_row) const override {
    RowBuffer rows(layout_, context);
    const auto emit_run = [&] { return emit_sorted_rows(rows, context, expected_row_count, consume_row); };
    Flow flow = Flow::kContinue;
    if (presorted_key_count_ == 0) {
      SIDEDB_CO_TRY(co_await rows.append_all_rows(*input_, context));
    } else {
      SortedRuns runs({keys_.data(), presorted_key_count_}, layout_, context);
      const auto append_row = [&]() -> Task<Result<Flow>> {
        if (runs.check_run_end()) {
          SIDEDB_CO_ASSIGN(flow, co_await runs.finish_run(emit_run));
          rows.clear_rows();
        }
        SIDEDB_CO_TRY(rows.append_current_row());
        co_return flow;
      };
      SIDEDB_CO_TRY(co_await input_->produce_rows(context, estimate_run_input(expected_row_count), append_row));
    }
    if (flow == Flow::kContinue) SIDEDB_CO_TRY(co_await emit_run());
    co_return Ok{};
  }

 private:
  Task<Result<Flow>> emit_sorted_rows(RowBuffer& rows, ExecutionContext& context, uint64_t expected_row_count,
                                      RowConsumer consume_row) const {
    const RowOrder order(rows, keys_);
    std::vector<size_t> row_indexes = order.list_row_indexes();
    size_t sorted_count = 0;
    if (!keys_.empty() && expected_row_count <= std::min(kMaximumPartialSortRows, row_indexes.size() / 4)) {
      sorted_count = expected_row_count;
      SIDEDB_CO_TRY(order.sort_first_rows(row_indexes, sorted_count, context));
    }
    for (size_t i = 0; i < row_indexes.size(); ++i) {
      if (i == sorted_count) SIDEDB_CO_TRY(co_await order.sort_rows(std::span(row_indexes).subspan(i), context));
      if (context.count_memory_row()) SIDEDB_CO_TRY(co_await context.yield_and_check_interruption());
      rows.move_row_to_frame(row_indexes[i]);
      SIDEDB_CO_ASSIGN(const Flow flow, co_await consume_row());
      if (flow == Flow::kStop) co_return flow;
    }
    co_return Flow::kContinue;
  }

  PlanNodePointer input_;
  std::vector<SortKey> keys_;
  FrameLayout layout_;
  size_t presorted_key_count_;
};

class DistinctNode : public PlanNode {
 public:
  DistinctNode(PlanNodePointer input, std::vector<SortKey> keys) : input_(std::move(input)), keys_(std::move(keys)) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t expected_row_count,
                            RowConsumer consume_row) const override {
    KeyTable produced_keys(keys_, context);
    const auto filter_row = [&]() -> Task<Result<Flow>> {
      SIDEDB_CO_ASSIGN(const auto insertion, produced_keys.insert_current_key());
      if (!insertion.second) co_return Flow::kContinue;
      co_return co_await consume_row();
    };
    co_return co_await input_->produce_rows(context, expected_row_count, filter_row);
  }

 private:
  PlanNodePointer input_;
  std::vector<SortKey> keys_;
};

class RestoringNode : public PlanNode {
 public:
  RestoringNode(PlanNodePointer input, FrameLayout layout) : input_(std::move(input)), layout_(std::move(layout)) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t expected_row_count,
                            RowConsumer consume_row) const override {
    RowBuffer saved_row(layout_, context);
    const auto consume_and_restore_row = [&]() -> Task<Result<Flow>> {
      SIDEDB_CO_TRY(saved_row.append_current_row());
      const Result<Flow> flow = co_await consume_row();
      saved_row.move_row_to_frame(0);
      saved_row.clear_rows();
      co_return flow;
    };
    co_return co_await input_->produce_rows(context, expected_row_count, consume_and_restore_row);
  }

 private:
  PlanNodePointer input_;
  FrameLayout layout_;
};

}  // namespace

PlanNodePointer make_sort_node(PlanNodePointer input, std::vector<SortKey> keys, FrameLayout layout,
                               size_t presorted_key_count) {
  return std::make_unique<SortNode>(std::move(input), std::move(keys), std::move(layout), presorted_key_count);
}

PlanNodePointer make_distinct_node(PlanNodePointer input, std::vector<SortKey> keys) {
  return std::make_unique<DistinctNode>(std::move(input), std::move(keys));
}

PlanNodePointer make_restoring_node(PlanNodePointer input, FrameLayout layout) {
  return std::make_unique<RestoringNode>(std::move(input), std::move(layout));
}

}  // namespace sidedb
