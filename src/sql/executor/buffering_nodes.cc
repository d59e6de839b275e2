// The plan nodes that keep rows in memory: sort, distinct and aggregation.
#include <algorithm>
#include <set>

#include "sql/executor/plan_node.h"
#include "sql/expression/evaluator.h"
#include "sql/functions/function.h"

namespace sidedb {
namespace {

// The number of buffered rows that are produced without yielding to the loop.
constexpr size_t kRowsPerYield = 256;

struct FrameOrder {
  std::span<const SortKey> keys;

  bool operator()(const RowFrame& left, const RowFrame& right) const {
    for (const SortKey& key : keys) {
      const Value& left_value = left.slots[key.slot];
      const Value& right_value = right.slots[key.slot];
      if (left_value.is_null() != right_value.is_null()) return left_value.is_null() == key.are_nulls_first;
      const std::weak_ordering order = compare_values(key.type, left_value, right_value);
      if (order != 0) return (order < 0) != key.is_descending;
    }
    return false;
  }
};

Task<Result<Flow>> produce_saved_row(ExecutionContext& context, RowFrame& frame, size_t row_index,
                                     RowConsumer consume_row) {
  if ((row_index + 1) % kRowsPerYield == 0) SIDEDB_CO_TRY(co_await context.yield_and_check_interruption());
  context.frame = std::move(frame);
  co_return co_await consume_row();
}

class SortNode : public PlanNode {
 public:
  SortNode(PlanNodePointer input, std::vector<SortKey> keys) : input_(std::move(input)), keys_(std::move(keys)) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t /*expected_row_count*/,
                            RowConsumer consume_row) const override {
    std::deque<RowFrame> frames;
    std::vector<RowFrame*> ordered_frames;
    const auto save_row = [&]() -> Task<Result<Flow>> {
      SIDEDB_CO_ASSIGN(RowFrame frame, context.save_frame());
      ordered_frames.push_back(&frames.emplace_back(std::move(frame)));
      co_return Flow::kContinue;
    };
    SIDEDB_CO_TRY(co_await input_->produce_rows(context, kAllRows, save_row));
    std::ranges::stable_sort(ordered_frames, FrameOrder{keys_}, [](const RowFrame* frame) -> auto& { return *frame; });
    for (size_t i = 0; i < ordered_frames.size(); ++i) {
      SIDEDB_CO_ASSIGN(const Flow flow, co_await produce_saved_row(context, *ordered_frames[i], i, consume_row));
      if (flow == Flow::kStop) break;
    }
    co_return Ok{};
  }

 private:
  PlanNodePointer input_;
  std::vector<SortKey> keys_;
};

class DistinctNode : public PlanNode {
 public:
  DistinctNode(PlanNodePointer input, std::vector<SortKey> keys) : input_(std::move(input)), keys_(std::move(keys)) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t expected_row_count,
                            RowConsumer consume_row) const override {
    std::set<RowFrame, FrameOrder> produced_frames(FrameOrder{keys_});
    const auto filter_row = [&]() -> Task<Result<Flow>> {
      if (produced_frames.contains(context.frame)) co_return Flow::kContinue;
      SIDEDB_CO_ASSIGN(RowFrame frame, context.save_frame());
      produced_frames.insert(std::move(frame));
      co_return co_await consume_row();
    };
    co_return co_await input_->produce_rows(context, expected_row_count, filter_row);
  }

 private:
  PlanNodePointer input_;
  std::vector<SortKey> keys_;
};

// The state of one aggregate in one group.
class Accumulator {
 public:
  explicit Accumulator(const AggregateCall& call)
      : call_(call),
        aggregate_(*call.function->aggregate),
        type_(call.argument ? call.argument->type.id : kAnyType),
        distinct_values_(ValueOrder{type_}) {}

  Task<Status> add_current_row(ExecutionContext& context) {
    if (call_.argument) {
      SIDEDB_CO_ASSIGN(Value input, co_await evaluate_expression(*call_.argument, context));
      if (input.is_null()) co_return Ok{};
      if (call_.is_distinct) {
        if (!distinct_values_.insert(input).second) co_return Ok{};
        SIDEDB_CO_TRY(context.count_buffered_bytes(input.get_memory_bytes()));
      }
      if (aggregate_.combine != nullptr && state_.input_count > 0) {
        SIDEDB_CO_ASSIGN(input, aggregate_.combine(type_, state_.value, input));
      }
      state_.value = std::move(input);
    }
    ++state_.input_count;
    co_return Ok{};
  }

  Status store_result(RowFrame& frame) const {
    SIDEDB_ASSIGN(frame.slots[call_.slot],
                  aggregate_.finalize == nullptr ? Result<Value>(state_.value) : aggregate_.finalize(type_, state_));
    return Ok{};
  }

 private:
  struct ValueOrder {
    TypeId type;
    bool operator()(const Value& left, const Value& right) const { return compare_values(type, left, right) < 0; }
  };

  const AggregateCall& call_;
  const Aggregate& aggregate_;
  TypeId type_;
  AggregateState state_;
  std::set<Value, ValueOrder> distinct_values_;
};

class AggregateNode : public PlanNode {
 public:
  AggregateNode(PlanNodePointer input, std::vector<SortKey> group_keys, std::vector<AggregateCall> calls)
      : input_(std::move(input)), group_keys_(std::move(group_keys)), calls_(std::move(calls)) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t /*expected_row_count*/,
                            RowConsumer consume_row) const override {
    Groups groups(FrameOrder{group_keys_});
    if (group_keys_.empty()) SIDEDB_CO_TRY(find_or_add_group(groups, context));
    const auto accumulate_row = [&]() -> Task<Result<Flow>> {
      SIDEDB_CO_ASSIGN(const auto accumulators, find_or_add_group(groups, context));
      for (Accumulator& accumulator : accumulators) SIDEDB_CO_TRY(co_await accumulator.add_current_row(context));
      co_return Flow::kContinue;
    };
    SIDEDB_CO_TRY(co_await input_->produce_rows(context, kAllRows, accumulate_row));
    for (size_t i = 0; !groups.empty(); ++i) {
      auto group = groups.extract(groups.begin());
      for (const Accumulator& accumulator : group.mapped()) SIDEDB_CO_TRY(accumulator.store_result(group.key()));
      SIDEDB_CO_ASSIGN(const Flow flow, co_await produce_saved_row(context, group.key(), i, consume_row));
      if (flow == Flow::kStop) break;
    }
    co_return Ok{};
  }

 private:
  using Groups = std::map<RowFrame, std::vector<Accumulator>, FrameOrder>;

  Result<std::span<Accumulator>> find_or_add_group(Groups& groups, ExecutionContext& context) const {
    auto group = groups.find(context.frame);
    if (group == groups.end()) {
      SIDEDB_ASSIGN(RowFrame frame, context.save_frame());
      SIDEDB_TRY(context.count_buffered_bytes(calls_.size() * sizeof(Accumulator)));
      group = groups.emplace(std::move(frame), std::vector<Accumulator>(calls_.begin(), calls_.end())).first;
    }
    return std::span(group->second);
  }

  PlanNodePointer input_;
  std::vector<SortKey> group_keys_;
  std::vector<AggregateCall> calls_;
};

}  // namespace

PlanNodePointer make_sort_node(PlanNodePointer input, std::vector<SortKey> keys) {
  return std::make_unique<SortNode>(std::move(input), std::move(keys));
}

PlanNodePointer make_distinct_node(PlanNodePointer input, std::vector<SortKey> keys) {
  return std::make_unique<DistinctNode>(std::move(input), std::move(keys));
}

PlanNodePointer make_aggregate_node(PlanNodePointer input, std::vector<SortKey> group_keys,
                                    std::vector<AggregateCall> calls) {
  return std::make_unique<AggregateNode>(std::move(input), std::move(group_keys), std::move(calls));
}

}  // namespace sidedb
