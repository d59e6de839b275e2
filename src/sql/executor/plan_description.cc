#include "sql/executor/plan_description.h"

#include <ranges>

namespace sidedb {
namespace {

struct Measurement {
  uint64_t execution_count = 0;
  uint64_t row_count = 0;
  Duration time{};  // in the node and its inputs, without its consumer
};

double convert_to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

class MeasuringNode : public PlanNode {
 public:
  MeasuringNode(PlanNodePointer input, const void* state_key) : input_(std::move(input)), state_key_(state_key) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t expected_row_count,
                            RowConsumer consume_row) const override {
    auto& measurement = context.get_node_state<Measurement>(state_key_);
    ++measurement.execution_count;
    TimePoint start_time = get_monotonic_time();
    const auto count_row = [&]() -> Task<Result<Flow>> {
      ++measurement.row_count;
      measurement.time += get_monotonic_time() - start_time;
      const Result<Flow> flow = co_await consume_row();
      start_time = get_monotonic_time();
      co_return flow;
    };
    SIDEDB_CO_TRY(co_await input_->produce_rows(context, expected_row_count, count_row));
    measurement.time += get_monotonic_time() - start_time;
    co_return Ok{};
  }

 private:
  PlanNodePointer input_;
  const void* state_key_;
};

class ExplainNode : public PlanNode {
 public:
  ExplainNode(const PlanDescription& description, PlanNodePointer statement, ExplainOptions options, size_t slot)
      : description_(description), statement_(std::move(statement)), options_(options), slot_(slot) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t /*expected_row_count*/,
                            RowConsumer consume_row) const override {
    const TimePoint start_time = get_monotonic_time();
    const auto discard_row = []() -> Task<Result<Flow>> { co_return Flow::kContinue; };
    if (options_.runs_statement) SIDEDB_CO_TRY(co_await statement_->produce_rows(context, kAllRows, discard_row));
    const Duration execution_time = get_monotonic_time() - start_time;
    std::vector<std::string> lines = description_.format_lines(options_, context);
    if (options_.runs_statement && options_.shows_summary) {
      lines.push_back(fmt::format("Rows Examined: {}", context.examined_row_count));
      lines.push_back(fmt::format("Execution Time: {:.3f} ms", convert_to_milliseconds(execution_time)));
    }
    for (std::string& line : lines) {
      context.frame.slots[slot_] = Value::make_string(std::move(line));
      SIDEDB_CO_TRY(co_await consume_row());
    }
    co_return Ok{};
  }

 private:
  const PlanDescription& description_;
  PlanNodePointer statement_;
  ExplainOptions options_;
  size_t slot_;
};

// As in PostgreSQL, the time and the rows are averages of the executions.
std::string format_measurement(const Measurement& measurement, bool shows_time) {
  const auto execution_count = static_cast<double>(measurement.execution_count);
  if (execution_count == 0) return " (never executed)";
  const std::string time = fmt::format("time={:.3f} ", convert_to_milliseconds(measurement.time) / execution_count);
  return fmt::format(" (actual {}rows={:.0f} loops={})", shows_time ? time : "",
                     measurement.row_count / execution_count, measurement.execution_count);
}

}  // namespace

PlanNodePointer PlanDescription::add_node(PlanNodePointer node, size_t input_count, std::string label) {
  SIDEDB_CHECK(input_count <= roots_.size());
  const Entry& entry = entries_.emplace_back(std::move(label), std::vector(roots_.end() - input_count, roots_.end()));
  roots_.resize(roots_.size() - input_count);
  roots_.push_back(&entry);
  return std::make_unique<MeasuringNode>(std::move(node), &entry);
}

PlanNodePointer PlanDescription::make_explain_node(PlanNodePointer statement, ExplainOptions options,
                                                   size_t slot) const {
  return std::make_unique<ExplainNode>(*this, std::move(statement), options, slot);
}

std::vector<std::string> PlanDescription::format_lines(const ExplainOptions& options, ExecutionContext& context) const {
  std::vector<std::string> lines;
  std::vector<std::pair<const Entry*, size_t>> pending_entries;
  for (const Entry* root : roots_ | std::views::reverse) pending_entries.emplace_back(root, 0);
  while (!pending_entries.empty()) {
    const auto [entry, depth] = pending_entries.back();
    pending_entries.pop_back();
    lines.push_back(fmt::format("{:>{}}{}", depth == 0 ? "" : "->  ", depth * 6, entry->label));
    if (options.runs_statement) {
      lines.back() += format_measurement(context.get_node_state<Measurement>(entry), options.shows_times);
    }
    for (const Entry* input : entry->inputs | std::views::reverse) pending_entries.emplace_back(input, depth + 1);
  }
  return lines;
}

}  // namespace sidedb
