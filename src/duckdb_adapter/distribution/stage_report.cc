#include "duckdb_adapter/distribution/stage_report.h"

namespace sidedb {
namespace {

std::string_view describe_division(const DistributedPlan& plan, const Stage& stage) {
  if (!stage.divided_tables.empty()) return "divided by key range";
  const auto is_partitioned = [&](const auto& input) { return plan.stages[input.second].bucket_count > 0; };
  return std::ranges::any_of(stage.inputs, is_partitioned) ? "divided by hash bucket" : "on one worker";
}

std::string describe_output(const DistributedPlan& plan, size_t stage_index) {
  const Stage& stage = plan.stages[stage_index];
  if (stage.bucket_count > 0) return fmt::format("partitioned into {} buckets", stage.bucket_count);
  if (stage.is_streamed) return "streamed";
  const auto is_stage = [&](const auto& input) { return input.second == stage_index; };
  return std::ranges::any_of(plan.root_inputs, is_stage) ? "gathered" : "broadcast";
}

}  // namespace

std::string format_stages(const DistributedPlan& plan, const StageExecution* execution) {
  const auto statistics = execution != nullptr ? execution->get_statistics() : std::vector<StageStatistics>();
  std::string text;
  for (size_t index = plan.stages.size(); index-- > 0;) {
    text += fmt::format("Stage {}: {}, {}", index + 1, describe_division(plan, plan.stages[index]),
                        describe_output(plan, index));
    if (execution != nullptr) {
      const StageStatistics& actual = statistics[index];
      text += fmt::format(" (workers={} fragments={} abandoned={} moved={} rows={} bytes={} time={:.1f} ms)",
                          actual.worker_count, actual.fragment_count, actual.abandoned_fragment_count,
                          actual.moved_row_count, actual.row_count, actual.size_bytes,
                          std::chrono::duration<double, std::milli>(actual.duration).count());
    }
    text += '\n' + plan.stage_texts[index];
  }
  return text;
}

}  // namespace sidedb
