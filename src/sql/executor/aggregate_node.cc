#include "sql/executor/aggregate_node.h"

#include <absl/container/fixed_array.h>

#include "sql/expression/evaluator.h"
#include "types/interruptible_printing.h"

namespace sidedb {
namespace {

class AggregateNode : public PlanNode {
 public:
  AggregateNode(PlanNodePointer input, std::vector<GroupingSet> sets, std::vector<AggregateCall> calls,
                FrameLayout layout, std::vector<SortKey> presorted_keys)
      : input_(std::move(input)),
        sets_(std::move(sets)),
        calls_(std::move(calls)),
        layout_(std::move(layout)),
        presorted_keys_(std::move(presorted_keys)) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t expected_row_count,
                            RowConsumer consume_row) const override {
    absl::FixedArray<std::optional<Groups>, 1> groups_by_set(sets_.size());
    for (size_t i = 0; i < sets_.size(); ++i) {
      Groups& groups = groups_by_set[i].emplace(sets_[i], layout_, context);
      if (groups.set.keys.empty()) SIDEDB_CO_TRY(add_group(groups));
    }
    SortedRuns runs(presorted_keys_, layout_, context);
    const auto emit_run = [&] { return emit_groups(*groups_by_set[0], context, consume_row); };
    Flow flow = Flow::kContinue;
    const auto accumulate_row = [&]() -> Task<Result<Flow>> {
      if (!presorted_keys_.empty() && runs.check_run_end()) {
        SIDEDB_CO_ASSIGN(flow, co_await runs.finish_run(emit_run));
        if (flow == Flow::kStop) co_return flow;
        groups_by_set[0].emplace(sets_[0], layout_, context);
      }
      for (std::optional<Groups>& groups : groups_by_set) SIDEDB_CO_TRY(add_current_row(*groups, context));
      co_return Flow::kContinue;
    };
    const uint64_t input_row_count = presorted_keys_.empty() ? kAllRows : estimate_run_input(expected_row_count);
    SIDEDB_CO_TRY(co_await input_->produce_rows(context, input_row_count, accumulate_row));
    for (size_t i = 0; i < sets_.size() && flow == Flow::kContinue; ++i) {
      SIDEDB_CO_ASSIGN(flow, co_await emit_groups(*groups_by_set[i], context, consume_row));
    }
    co_return Ok{};
  }

 private:
  struct Groups {
    Groups(const GroupingSet& grouping_set, const FrameLayout& layout, ExecutionContext& context)
        : set(grouping_set), keys(set.keys, context), first_rows(layout, context), accumulator_bytes(context) {}

    const GroupingSet& set;
    KeyTable keys;
    RowBuffer first_rows;
    BufferedByteCount accumulator_bytes;
    std::vector<Accumulator> accumulators;  // by group, then by call

    ~Groups() {
      const DetachableSection section(accumulator_bytes.get_byte_count());
      accumulators = std::vector<Accumulator>();
    }
  };

  Task<Result<Flow>> emit_groups(Groups& groups, ExecutionContext& context, RowConsumer consume_row) const {
    const Accumulator* accumulator = groups.accumulators.data();
    for (size_t i = 0; i < groups.first_rows.get_row_count(); ++i) {
      if (context.count_memory_row()) SIDEDB_CO_TRY(co_await context.yield_and_check_interruption());
      groups.first_rows.move_row_to_frame(i);
      for (const auto& [slot, value] : groups.set.constants) context.frame.slots[slot] = value;
      for (const AggregateCall& call : calls_) {
        SIDEDB_CO_ASSIGN(context.frame.slots[call.slot], co_await accumulator->compute_result(context));
        ++accumulator;
      }
      SIDEDB_CO_ASSIGN(const Flow flow, co_await consume_row());
      if (flow == Flow::kStop) co_return flow;
    }
    co_return Flow::kContinue;
  }

  Status add_group(Groups& groups) const {
    for (const AggregateCall& call : calls_) groups.accumulators.emplace_back(call);
    SIDEDB_TRY(groups.accumulator_bytes.add_bytes(calls_.size() * sizeof(Accumulator)));
    return groups.first_rows.append_current_row();
  }

  Status add_current_row(Groups& groups, ExecutionContext& context) const {
    const DetachableSection section;
    size_t group_index = 0;
    if (!groups.set.keys.empty()) {
      SIDEDB_ASSIGN(const auto insertion, groups.keys.insert_current_key());
      if (insertion.second) SIDEDB_TRY(add_group(groups));
      group_index = insertion.first;
    }
    for (size_t i = 0; i < calls_.size(); ++i) {
      Accumulator& accumulator = groups.accumulators[group_index * calls_.size() + i];
      const size_t previous_bytes = accumulator.get_state_bytes();
      SIDEDB_TRY(accumulator.add_current_row(context));
      if (const size_t state_bytes = accumulator.get_state_bytes(); state_bytes > previous_bytes) {
        SIDEDB_TRY(groups.accumulator_bytes.add_bytes(state_bytes - previous_bytes));
      } else {
        groups.accumulator_bytes.remove_bytes(previous_bytes - state_bytes);
      }
    }
    return Ok{};
  }

  PlanNodePointer input_;
  std::vector<GroupingSet> sets_;
  std::vector<AggregateCall> calls_;
  FrameLayout layout_;
  std::vector<SortKey> presorted_keys_;
};

}  // namespace

Status Accumulator::add_current_row(ExecutionContext& context) {
  const auto& slots = context.frame.slots;
  if (call_.filter_slot && slots[*call_.filter_slot] != Value::make_boolean(true)) return Ok{};
  if (call_.order.empty() && call_.call->function->aggregate->collect == nullptr) {
    const std::vector<size_t>& input_slots = call_.inputs.slots;
    if (input_slots.size() == 2) return advance_state(state_, std::array{slots[input_slots[0]], slots[input_slots[1]]});
    return advance_state(state_, {input_slots.empty() ? nullptr : &slots[input_slots[0]], input_slots.size()});
  }
  if (!inputs_) inputs_ = std::make_unique<RowBuffer>(call_.inputs, context);
  return inputs_->append_current_row();
}

bool Accumulator::is_mergeable() const {
  const Aggregate& aggregate = *call_.call->function->aggregate;
  return call_.order.empty() && aggregate.collect == nullptr && aggregate.advance == nullptr &&
         (aggregate.combine != add_values || !is_float_type(call_.call->type.id));
}

Status Accumulator::merge_with(const Accumulator& other) {
  if (other.state_.input_count == 0) return Ok{};
  const int64_t input_count = state_.input_count + other.state_.input_count;
  SIDEDB_TRY(advance_state(state_, {&other.state_.value, 1}));
  state_.input_count = input_count;
  return Ok{};
}

Status Accumulator::advance_state(AggregateState& state, std::span<const Value> arguments) const {
  if (std::ranges::any_of(arguments, &Value::is_null)) return Ok{};
  const Aggregate& aggregate = *call_.call->function->aggregate;
  ++state.input_count;
  if (aggregate.advance != nullptr) return aggregate.advance(state, arguments);
  if (aggregate.combine == nullptr) return Ok{};
  SIDEDB_ASSIGN(state.value, state.input_count == 1
                                 ? Result<Value>(arguments[0])
                                 : aggregate.combine(call_.call->arguments[0]->type.id, state.value, arguments[0]));
  return Ok{};
}

Result<Value> Accumulator::finalize_state(const AggregateState& state) const {
  const Expression& call = *call_.call;
  const auto finalize = call.function->aggregate->finalize;
  if (finalize == nullptr) return state.value;
  return finalize(call.arguments.empty() ? kAnyType : call.arguments[0]->type.id, state);
}

Task<Result<Value>> Accumulator::compute_result(ExecutionContext& context) const {
  // A percentile reads no column, and must be valid even without rows.
  if (!inputs_ && call_.call->function->aggregate->is_ordered_set && call_.operands.arguments.size() == 2) {
    SIDEDB_CO_ASSIGN(const Value fraction, co_await evaluate_expression(*call_.operands.arguments[1], context));
    SIDEDB_CO_TRY(check_percentile(fraction));
  }
  if (!inputs_) co_return finalize_state(state_);
  const RowOrder order(*inputs_, call_.order);
  std::vector<size_t> row_indexes = order.list_row_indexes();
  SIDEDB_CO_TRY(co_await order.sort_rows(row_indexes, context));
  const auto collect = call_.call->function->aggregate->collect;
  AggregateState state;
  std::vector<Value> arguments;
  for (size_t i = 0; i < row_indexes.size(); ++i) {
    if (context.count_memory_row()) SIDEDB_CO_TRY(co_await context.yield_and_check_interruption());
    if (call_.is_distinct && i > 0 && order.compare_rows(row_indexes[i - 1], row_indexes[i]) == 0) continue;
    const std::span<const Value> row = inputs_->get_row(row_indexes[i]).first(call_.call->arguments.size());
    const DetachableSection section(inputs_->get_byte_count());
    if (collect != nullptr) {
      arguments.insert(arguments.end(), row.begin(), row.end());
    } else {
      SIDEDB_CO_TRY(advance_state(state, row));
    }
  }
  const Computation computation(context.session->control);
  if (collect == nullptr) co_return finalize_state(state);
  const std::vector<Value> collected = std::move(arguments);  // destroyed within the computation
  co_return compute_interruptibly([&] { return collect({collected, *call_.call, context}); });
}

PlanNodePointer make_aggregate_node(PlanNodePointer input, std::vector<GroupingSet> sets,
                                    std::vector<AggregateCall> calls, FrameLayout layout,
                                    std::vector<SortKey> presorted_keys) {
  if (std::ranges::all_of(sets, [](const GroupingSet& set) { return set.keys.empty(); })) layout = {};
  return std::make_unique<AggregateNode>(std::move(input), std::move(sets), std::move(calls), std::move(layout),
                                         std::move(presorted_keys));
}

}  // namespace sidedb
