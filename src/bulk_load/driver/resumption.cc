#include "bulk_load/driver/resumption.h"

#include "protocol/controller_messages.h"

namespace sidedb {
namespace {

constexpr Duration kMinimumSaveInterval = 250ms;
// Limits the checkpoints of a large load to 1 MB/s.
constexpr Duration kSaveIntervalPerByte = 1us;
constexpr Duration kSaveTimeout = 2s;

bool have_same_range(const PlannedSplit& left, const PlannedSplit& right) {
  return left.table_index == right.table_index && left.input_bytes == right.input_bytes &&
         left.continues_previous == right.continues_previous && left.first_line == right.first_line &&
         left.sequence_values.size() == right.sequence_values.size();
}

}  // namespace

Task<Result<std::shared_ptr<BuildStage>>> resume_build_stage(LoadContext& context) {
  const std::optional<LoadCheckpoint> checkpoint = std::exchange(context.earlier_checkpoint, std::nullopt);
  if (!checkpoint || !std::ranges::equal(checkpoint->plan.splits, context.plan.splits, have_same_range))
    co_return nullptr;
  // setval() and ALTER SEQUENCE change the version, and may make the sequence return the earlier run's values again.
  const auto has_sequence_values = [](const PlannedSplit& split) { return !split.sequence_values.empty(); };
  if (checkpoint->plan.schema_version != context.plan.schema_version &&
      std::ranges::any_of(context.plan.splits, has_sequence_values)) {
    context.report_notice("a sequence may have changed since the interrupted run, so its work is not reused");
    co_return nullptr;
  }
  LoadPlan new_plan = std::exchange(context.plan, checkpoint->plan);
  const auto stage = std::make_shared<BuildStage>(context);
  SIDEDB_CO_ASSIGN(const bool is_restored, co_await stage->restore_progress(*checkpoint));
  if (!is_restored) {
    context.plan = std::move(new_plan);
    context.report_notice("the input has changed since the interrupted run, so its work is not reused");
    co_return nullptr;
  }
  context.report_notice(fmt::format("resuming an interrupted run: {} rows are parsed and {} are built",
                                    context.progress.mapped_row_count, context.progress.built_row_count));
  co_return stage;
}

Task<> save_checkpoints(std::shared_ptr<LoadContext> context, std::shared_ptr<const BuildStage> stage) {
  uint64_t saved_hash = 0;
  Duration interval = kMinimumSaveInterval;
  while (true) {
    co_await context->phase_changed.wait_for(interval);
    if (context->has_ended) co_return;
    SaveLoadCheckpoint request{context->load, serialize(stage->make_checkpoint())};
    interval = kMinimumSaveInterval + kSaveIntervalPerByte * std::ssize(request.checkpoint);
    const uint64_t hash = compute_checksum(request.checkpoint);
    if (hash == saved_hash) continue;
    FailoverChannel& controller = context->resources.clients.get_controller();
    if (co_await controller.call(std::move(request), kSaveTimeout, kSaveTimeout)) saved_hash = hash;
  }
}

}  // namespace sidedb
