#include "sql/executor/window_node.h"

#include <algorithm>
#include <ranges>

#include "sql/expression/evaluator.h"
#include "sql/functions/window_functions.h"
#include "types/text_format.h"

namespace sidedb {
namespace {

// The number of rows or groups by which bound follows the current row.
Task<Result<int64_t>> evaluate_distance(const FrameBound& bound, ExecutionContext& context) {
  constexpr int64_t kMaximumDistance = int64_t{1} << 60;
  if (!bound.offset) co_return 0;
  const TypeId type = bound.offset->type.id;
  SIDEDB_CO_ASSIGN(const Value offset, co_await evaluate_expression(*bound.offset, context));
  if (offset.is_null()) co_return Error{ErrorCode::kNullValueNotAllowed, "frame offset must not be null"};
  if (compare_values(type, offset, *parse_text_value(type, "0")) < 0) {
    co_return Error{ErrorCode::kInvalidPrecedingOrFollowingSize, "frame offset must not be negative"};
  }
  const int64_t distance = type == TypeId::kBigint ? std::min(offset.get_integer(), kMaximumDistance) : 0;
  co_return bound.kind == FrameBoundKind::kPreceding ? -distance : distance;
}

// The progress of one call in a partition.
struct CallState {
  int64_t start_distance = 0;
  int64_t end_distance = 0;
  PositionRange bounds;  // of the latest frame, before any exclusion
  // A moving frame is aggregated in two parts, so that each row is added a constant number of times. accumulator has
  // accumulated_rows, which reach to the frame's end, and suffixes[i] has the i + 1 rows before those.
  std::optional<Accumulator> accumulator;
  PositionRange accumulated_rows;
  std::vector<Accumulator> suffixes;
  int64_t frame_begin = 0;  // of result
  Value result;
};

class WindowPartition {
 public:
  WindowPartition(const RowBuffer& rows, std::span<const size_t> row_indexes, const RowOrder& order,
                  ExecutionContext& context)
      : rows_(rows), row_indexes_(row_indexes), size_(std::ssize(row_indexes)), context_(context) {
    const DetachableSection section;
    for (int64_t i = 0; i < size_; ++i) {
      if (i == 0 || order.compare_rows(row_indexes[i - 1], row_indexes[i]) != 0) group_starts_.push_back(i);
    }
    group_starts_.push_back(size_);
  }

  Task<Result<Flow>> produce_rows(std::span<const WindowCall> calls, std::span<CallState> states,
                                  RowConsumer consume_row) {
    for (CallState& state : states) {
      state.accumulator.reset();
      state.bounds = {};
    }
    for (; position_ < size_; ++position_) {
      if (position_ == group_starts_[group_index_ + 1]) ++group_index_;
      for (size_t i = 0; i < calls.size(); ++i) {
        if (calls[i].call.call->function->aggregate->compute_in_window != nullptr) {
          SIDEDB_CO_ASSIGN(states[i].result, compute_window_function(calls[i], states[i]));
        } else {
          SIDEDB_CO_TRY(co_await aggregate_frame(calls[i], states[i]));
        }
      }
      if (context_.count_memory_row()) SIDEDB_CO_TRY(co_await context_.yield_and_check_interruption());
      rows_.restore_row(row_indexes_[position_]);
      for (size_t i = 0; i < calls.size(); ++i) context_.frame.slots[calls[i].call.slot] = states[i].result;
      SIDEDB_CO_ASSIGN(const Flow flow, co_await consume_row());
      if (flow == Flow::kStop) co_return flow;
    }
    co_return Flow::kContinue;
  }

 private:
  const Value& get_value(int64_t position, size_t slot) const {
    return rows_.get_row(row_indexes_[position])[rows_.get_layout().get_position(slot)];
  }

  PositionRange get_peers() const { return {group_starts_[group_index_], group_starts_[group_index_ + 1]}; }

  // The position of the frame's first row, or with is_end the position after its last.
  int64_t locate_bound(FrameUnit unit, const FrameBound& bound, int64_t distance, bool is_end) const {
    if (bound.kind == FrameBoundKind::kUnbounded) return is_end ? size_ : 0;
    distance += is_end ? 1 : 0;
    if (unit == FrameUnit::kRows) return std::clamp<int64_t>(position_ + distance, 0, size_);
    if (unit == FrameUnit::kGroups || !bound.offset) {
      return group_starts_[std::clamp<int64_t>(group_index_ + distance, 0, std::ssize(group_starts_) - 1)];
    }
    const Value& limit = get_value(position_, bound.limit_slot);
    const auto positions = std::views::iota(int64_t{0}, size_);
    const auto is_before_bound = [&](int64_t position) {
      const auto order = compare_by_key(bound.range_key, get_value(position, bound.range_key.slot), limit);
      return is_end ? order <= 0 : order < 0;
    };
    return std::ranges::partition_point(positions, is_before_bound) - positions.begin();
  }

  // As in PostgreSQL, no bound moves backward, although one month before March 31, 01:00 precedes one month before
  // March 30, 23:00.
  std::array<PositionRange, 3> locate_frame(const WindowCall& call, CallState& state) const {
    PositionRange& frame = state.bounds;
    frame = {std::max(frame.begin, locate_bound(call.unit, call.start, state.start_distance, false)),
             std::max(frame.end, locate_bound(call.unit, call.end, state.end_distance, true))};
    if (call.exclusion == FrameExclusion::kNone) return {frame};
    const PositionRange current_row{position_, position_ + 1};
    const PositionRange excluded = call.exclusion == FrameExclusion::kCurrentRow ? current_row : get_peers();
    std::array ranges = {PositionRange{0, excluded.begin},
                         call.exclusion == FrameExclusion::kTies ? current_row : PositionRange(),
                         PositionRange{excluded.end, size_}};
    for (PositionRange& range : ranges) range = {std::max(range.begin, frame.begin), std::min(range.end, frame.end)};
    return ranges;
  }

  Result<Value> compute_window_function(const WindowCall& call, CallState& state) const {
    const DetachableSection section;
    const Expression& expression = *call.call.call;
    const auto get_argument = [&](int64_t position, size_t argument_index) -> const Value& {
      return get_value(position, expression.arguments[argument_index]->index);
    };
    return expression.function->aggregate->compute_in_window({position_, size_, group_index_, get_peers(),
                                                              locate_frame(call, state), expression.arguments.size(),
                                                              get_argument});
  }

  Status add_row(const AggregateCall& call, int64_t position, Accumulator& accumulator) const {
    const DetachableSection section;
    for (const size_t slot : call.inputs.slots) context_.frame.slots[slot] = get_value(position, slot);
    if (call.filter_slot) context_.frame.slots[*call.filter_slot] = get_value(position, *call.filter_slot);
    return accumulator.add_current_row(context_);
  }

  // Leaves accumulated_rows empty: at the end of frame if suffixes cover it, otherwise at its start.
  Task<Status> restart_aggregation(const WindowCall& call, CallState& state, PositionRange frame) const {
    const bool is_moving =
        state.accumulator && call.exclusion == FrameExclusion::kNone && state.accumulator->is_mergeable();
    const int64_t boundary = frame.begin + (is_moving ? frame.get_size() : 0);
    state.accumulator.emplace(call.call);
    state.accumulated_rows = {boundary, boundary};
    state.suffixes.clear();
    for (int64_t position = boundary - 1; position >= frame.begin; --position) {
      if (context_.count_memory_row()) SIDEDB_CO_TRY(co_await context_.yield_and_check_interruption());
      Accumulator suffix(call.call);
      SIDEDB_CO_TRY(add_row(call.call, position, suffix));
      if (!state.suffixes.empty()) SIDEDB_CO_TRY(suffix.merge_with(state.suffixes.back()));
      state.suffixes.push_back(std::move(suffix));
    }
    co_return Ok{};
  }

  Task<Status> aggregate_frame(const WindowCall& call, CallState& state) const {
    std::array<PositionRange, 3> new_rows = locate_frame(call, state);
    const PositionRange frame{new_rows[0].begin, new_rows[0].begin + new_rows[0].get_size()};
    PositionRange& accumulated = state.accumulated_rows;
    const int64_t previous_begin = std::exchange(state.frame_begin, frame.begin);
    if (!state.accumulator || call.exclusion != FrameExclusion::kNone || frame.begin < previous_begin ||
        frame.begin > accumulated.begin || frame.end < accumulated.end) {
      SIDEDB_CO_TRY(co_await restart_aggregation(call, state, frame));
    } else if (frame.begin == previous_begin && frame.end == accumulated.end) {
      co_return Ok{};
    }
    new_rows[0].begin = std::exchange(accumulated.end, frame.end);
    for (const PositionRange& range : new_rows) {
      for (int64_t position = range.begin; position < range.end; ++position) {
        if (context_.count_memory_row()) SIDEDB_CO_TRY(co_await context_.yield_and_check_interruption());
        SIDEDB_CO_TRY(add_row(call.call, position, *state.accumulator));
      }
    }
    Accumulator merged(call.call);
    const bool has_suffix = frame.begin < accumulated.begin;
    if (has_suffix) {
      SIDEDB_CO_TRY(merged.merge_with(state.suffixes[accumulated.begin - frame.begin - 1]));
      SIDEDB_CO_TRY(merged.merge_with(*state.accumulator));
    }
    const Accumulator& whole_frame = has_suffix ? merged : *state.accumulator;
    SIDEDB_CO_ASSIGN(state.result, co_await whole_frame.compute_result(context_));
    co_return Ok{};
  }

  const RowBuffer& rows_;
  std::span<const size_t> row_indexes_;
  int64_t size_;
  ExecutionContext& context_;
  std::vector<int64_t> group_starts_;  // of the peer groups, followed by size_
  int64_t position_ = 0;
  int64_t group_index_ = 0;
};

class WindowNode : public PlanNode {
 public:
  WindowNode(PlanNodePointer input, Window window, FrameLayout layout)
      : input_(std::move(input)),
        window_(std::move(window)),
        layout_(std::move(layout)),
        keys_(window_.partition_keys) {
    keys_.insert(keys_.end(), window_.order.begin(), window_.order.end());
  }

  Task<Status> produce_rows(ExecutionContext& context, uint64_t /*expected_row_count*/,
                            RowConsumer consume_row) const override {
    std::vector<CallState> states(window_.calls.size());
    for (size_t i = 0; i < states.size(); ++i) {
      SIDEDB_CO_ASSIGN(states[i].start_distance, co_await evaluate_distance(window_.calls[i].start, context));
      SIDEDB_CO_ASSIGN(states[i].end_distance, co_await evaluate_distance(window_.calls[i].end, context));
    }
    RowBuffer rows(layout_, context);
    SIDEDB_CO_TRY(co_await rows.append_all_rows(*input_, context));
    const RowOrder order(rows, keys_);
    const RowOrder partition_order(rows, window_.partition_keys);
    std::vector<size_t> row_indexes = order.list_row_indexes();
    SIDEDB_CO_TRY(co_await order.sort_rows(row_indexes, context));
    for (auto begin = row_indexes.begin(); begin != row_indexes.end();) {
      const auto end = [&] {
        const DetachableSection section;
        return std::find_if(begin + 1, row_indexes.end(),
                            [&](size_t index) { return partition_order.compare_rows(*begin, index) != 0; });
      }();
      WindowPartition partition(rows, {begin, end}, order, context);
      SIDEDB_CO_ASSIGN(const Flow flow, co_await partition.produce_rows(window_.calls, states, consume_row));
      if (flow == Flow::kStop) break;
      begin = end;
    }
    co_return Ok{};
  }

 private:
  PlanNodePointer input_;
  Window window_;
  FrameLayout layout_;
  std::vector<SortKey> keys_;  // of the partition, then of the order
};

}  // namespace

void Window::collect_input_slots(SlotSet& slots) const {
  collect_key_slots(partition_keys, slots);
  collect_key_slots(order, slots);
  for (const WindowCall& call : calls) {
    slots.insert(call.call.inputs.slots.begin(), call.call.inputs.slots.end());
    if (call.call.filter_slot) slots.insert(*call.call.filter_slot);
    for (const FrameBound* bound : {&call.start, &call.end}) {
      if (call.unit == FrameUnit::kRange && bound->offset) slots.insert({bound->range_key.slot, bound->limit_slot});
    }
  }
}

PlanNodePointer make_window_node(PlanNodePointer input, Window window, FrameLayout layout) {
  return std::make_unique<WindowNode>(std::move(input), std::move(window), std::move(layout));
}

}  // namespace sidedb
