#include "sql/executor/join_nodes.h"

#include "sql/expression/evaluator.h"

namespace sidedb {
namespace {

class NestedLoopNode : public PlanNode {
 public:
  NestedLoopNode(PlanNodePointer outer, PlanNodePointer inner, JoinKind kind, FrameLayout inner_layout)
      : outer_(std::move(outer)), inner_(std::move(inner)), kind_(kind), inner_layout_(std::move(inner_layout)) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t expected_row_count,
                            RowConsumer consume_row) const override {
    Flow flow = Flow::kContinue;
    bool has_match = false;
    const uint64_t inner_row_count = kind_ == JoinKind::kSemi ? 1 : expected_row_count;
    const auto consume_match = [&]() -> Task<Result<Flow>> {
      has_match = true;
      SIDEDB_CO_ASSIGN(flow, co_await consume_row());
      co_return kind_ == JoinKind::kSemi ? Flow::kStop : flow;
    };
    const auto join_row = [&]() -> Task<Result<Flow>> {
      has_match = false;
      SIDEDB_CO_TRY(co_await inner_->produce_rows(context, inner_row_count, consume_match));
      if (has_match || kind_ != JoinKind::kLeft) co_return flow;
      for (const size_t slot : inner_layout_.slots) context.frame.slots[slot] = Value();
      for (const size_t index : inner_layout_.row_indexes) context.frame.rows[index] = {};
      co_return co_await consume_row();
    };
    co_return co_await outer_->produce_rows(context, expected_row_count, join_row);
  }

 private:
  PlanNodePointer outer_;
  PlanNodePointer inner_;
  JoinKind kind_;
  FrameLayout inner_layout_;
};

class FullJoinNode : public PlanNode {
 public:
  FullJoinNode(PlanNodePointer outer, SlotSet outer_slots, Materialization inner, FullJoinCondition condition)
      : outer_(std::move(outer)),
        outer_slots_(std::move(outer_slots)),
        inner_(std::move(inner)),
        condition_(std::move(condition)) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t expected_row_count,
                            RowConsumer consume_row) const override {
    SIDEDB_CO_ASSIGN(const MaterializedRows* inner, co_await MaterializedRows::load_rows(inner_, context));
    std::vector<bool> is_matched(inner->get_rows().get_row_count());
    Flow flow = Flow::kContinue;
    const auto join_row = [&]() -> Task<Result<Flow>> {
      SIDEDB_CO_ASSIGN(flow, co_await join_outer_row(context, *inner, is_matched, consume_row));
      co_return flow;
    };
    SIDEDB_CO_TRY(co_await outer_->produce_rows(context, expected_row_count, join_row));
    for (size_t i = 0; i < is_matched.size() && flow == Flow::kContinue; ++i) {
      if (is_matched[i]) continue;
      if (context.count_memory_row()) SIDEDB_CO_TRY(co_await context.yield_and_check_interruption());
      for (const size_t slot : outer_slots_) context.frame.slots[slot] = Value();
      inner->get_rows().restore_row(i);
      SIDEDB_CO_ASSIGN(flow, co_await consume_row());
    }
    co_return Ok{};
  }

 private:
  Task<Result<Flow>> join_outer_row(ExecutionContext& context, const MaterializedRows& inner,
                                    std::vector<bool>& is_matched, RowConsumer consume_row) const {
    SIDEDB_CO_TRY(co_await compute_projections(condition_.probes, context));
    bool has_match = false;
    for (size_t i = inner.find_first_match(); i != MaterializedRows::kNoRow; i = inner.find_next_match(i)) {
      if (context.count_memory_row()) SIDEDB_CO_TRY(co_await context.yield_and_check_interruption());
      inner.get_rows().restore_row(i);
      if (condition_.residual) {
        SIDEDB_CO_ASSIGN(const Value condition, co_await evaluate_expression(*condition_.residual, context));
        if (!is_true(condition)) continue;
      }
      has_match = true;
      is_matched[i] = true;
      SIDEDB_CO_ASSIGN(const Flow flow, co_await consume_row());
      if (flow == Flow::kStop) co_return flow;
    }
    if (has_match) co_return Flow::kContinue;
    for (const size_t slot : inner_.layout.slots) context.frame.slots[slot] = Value();
    co_return co_await consume_row();
  }

  PlanNodePointer outer_;
  SlotSet outer_slots_;
  Materialization inner_;
  FullJoinCondition condition_;
};

}  // namespace

PlanNodePointer make_nested_loop_node(PlanNodePointer outer, PlanNodePointer inner, JoinKind kind,
                                      FrameLayout inner_layout) {
  return std::make_unique<NestedLoopNode>(std::move(outer), std::move(inner), kind, std::move(inner_layout));
}

PlanNodePointer make_full_join_node(PlanNodePointer outer, SlotSet outer_slots, Materialization inner,
                                    FullJoinCondition condition) {
  return std::make_unique<FullJoinNode>(std::move(outer), std::move(outer_slots), std::move(inner),
                                        std::move(condition));
}

}  // namespace sidedb
