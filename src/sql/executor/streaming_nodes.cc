// The plan nodes that handle one row at a time.
#include "sql/executor/plan_node.h"
#include "sql/expression/evaluator.h"
#include "sql/expression/integer_evaluation.h"

namespace sidedb {
namespace {

class SingleRowNode : public PlanNode {
 public:
  Task<Status> produce_rows(ExecutionContext& /*context*/, uint64_t /*expected_row_count*/,
                            RowConsumer consume_row) const override {
    SIDEDB_CO_TRY(co_await consume_row());
    co_return Ok{};
  }
};

class FilterNode : public PlanNode {
 public:
  FilterNode(PlanNodePointer input, ExpressionPointer predicate)
      : input_(std::move(input)), predicate_(std::move(predicate)) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t expected_row_count,
                            RowConsumer consume_row) const override {
    const auto filter_row = [&]() -> Task<Result<Flow>> {
      SIDEDB_CO_ASSIGN(const Value condition, co_await evaluate_expression(*predicate_, context));
      if (!is_true(condition)) co_return Flow::kContinue;
      co_return co_await consume_row();
    };
    const auto filter_row_without_frame = [&] {
      int64_t condition = 0;
      if (!try_evaluate_integer(*predicate_, context, condition)) return filter_row();
      return condition != 0 ? consume_row() : Task<Result<Flow>>::make_completed();
    };
    co_return co_await input_->produce_rows(context, expected_row_count, filter_row_without_frame);
  }

 private:
  PlanNodePointer input_;
  ExpressionPointer predicate_;
};

class ProjectionNode : public PlanNode {
 public:
  ProjectionNode(PlanNodePointer input, std::vector<Projection> projections)
      : input_(std::move(input)), projections_(std::move(projections)) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t expected_row_count,
                            RowConsumer consume_row) const override {
    const auto project_remaining_values = [&](size_t first_index) -> Task<Result<Flow>> {
      for (const auto& [expression, slot] : std::span(projections_).subspan(first_index)) {
        SIDEDB_CO_ASSIGN(context.frame.slots[slot], co_await evaluate_expression(*expression, context));
      }
      co_return co_await consume_row();
    };
    // Copies of small values need no coroutine frame.
    const auto project_row = [&] {
      for (size_t i = 0; i < projections_.size(); ++i) {
        const Value* value = find_leaf_value(*projections_[i].expression, context);
        if (value == nullptr || value->get_memory_bytes() >= DetachableSection::kMinimumBytes)
          return project_remaining_values(i);
        context.frame.slots[projections_[i].slot] = *value;
      }
      return consume_row();
    };
    co_return co_await input_->produce_rows(context, expected_row_count, project_row);
  }

 private:
  PlanNodePointer input_;
  std::vector<Projection> projections_;
};

class LimitNode : public PlanNode {
 public:
  LimitNode(PlanNodePointer input, ExpressionPointer limit, ExpressionPointer offset)
      : input_(std::move(input)), limit_(std::move(limit)), offset_(std::move(offset)) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t expected_row_count,
                            RowConsumer consume_row) const override {
    SIDEDB_CO_ASSIGN(int64_t offset, co_await evaluate_count(offset_, 0, context));
    if (offset < 0) co_return Error{ErrorCode::kInvalidRowCountInOffset, "OFFSET must not be negative"};
    SIDEDB_CO_ASSIGN(int64_t limit, co_await evaluate_count(limit_, std::numeric_limits<int64_t>::max(), context));
    if (limit < 0) co_return Error{ErrorCode::kInvalidRowCountInLimit, "LIMIT must not be negative"};
    if (limit == 0) co_return Ok{};
    const auto limit_row = [&]() -> Task<Result<Flow>> {
      if (offset-- > 0) co_return Flow::kContinue;
      SIDEDB_CO_ASSIGN(const Flow flow, co_await consume_row());
      co_return --limit == 0 ? Flow::kStop : flow;
    };
    co_return co_await input_->produce_rows(context, std::min<uint64_t>(limit, expected_row_count) + offset, limit_row);
  }

 private:
  static Task<Result<int64_t>> evaluate_count(const ExpressionPointer& count, int64_t default_count,
                                              ExecutionContext& context) {
    if (!count) co_return default_count;
    SIDEDB_CO_ASSIGN(const Value value, co_await evaluate_expression(*count, context));
    co_return value.is_null() ? default_count : value.get_integer();
  }

  PlanNodePointer input_;
  ExpressionPointer limit_;
  ExpressionPointer offset_;
};

}  // namespace

Task<Status> compute_projections(std::span<const Projection> projections, ExecutionContext& context) {
  for (const auto& [expression, slot] : projections) {
    SIDEDB_CO_ASSIGN(context.frame.slots[slot], co_await evaluate_expression(*expression, context));
  }
  co_return Ok{};
}

PlanNodePointer make_single_row_node() { return std::make_unique<SingleRowNode>(); }

PlanNodePointer make_filter_node(PlanNodePointer input, ExpressionPointer predicate) {
  if (!predicate) return input;
  return std::make_unique<FilterNode>(std::move(input), std::move(predicate));
}

PlanNodePointer make_projection_node(PlanNodePointer input, std::vector<Projection> projections) {
  if (projections.empty()) return input;
  return std::make_unique<ProjectionNode>(std::move(input), std::move(projections));
}

PlanNodePointer make_limit_node(PlanNodePointer input, ExpressionPointer limit, ExpressionPointer offset) {
  if (!limit && !offset) return input;
  return std::make_unique<LimitNode>(std::move(input), std::move(limit), std::move(offset));
}

}  // namespace sidedb
