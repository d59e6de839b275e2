#include "scan/fragments/query_coordinator.h"

#include <ranges>

#include "scan/fragments/stage_run.h"

namespace sidedb {
namespace {

constexpr Duration kRenewalInterval = 3s;
constexpr uint64_t kInputRowsPerFragment = 100'000;
// A streamed stage runs in batches of items, each sized by the output of the one before.
constexpr uint64_t kTargetBatchBytes = uint64_t{64} << 20;
constexpr uint64_t kMaximumBatchGrowth = 64;
constexpr size_t kAllItems = SIZE_MAX;

// Belongs to the loop of its services, except for get_statistics().
class QueryCoordinator : public std::enable_shared_from_this<QueryCoordinator> {
 public:
  QueryCoordinator(DistributionMode mode, size_t stage_count, std::shared_ptr<ExchangeInputs> destination)
      : is_forced_(mode == DistributionMode::kAlways), destination_(std::move(destination)), statistics_(stage_count) {}

  // Ends after cancel_query().
  Task<> run_query(FragmentServices services, SnapshotPointer snapshot, std::vector<Stage> stages,
                   StageInputs root_inputs) {
    query_ = std::make_shared<QueryProgress>(services, std::move(snapshot));
    for (Stage& stage : stages) query_->stages.emplace_back(std::move(stage));
    for (const auto& [reader, stage_index] : root_inputs) spawn(feed_root(shared_from_this(), reader, stage_index));
    while (!co_await cancellation_.wait_for(kRenewalInterval)) query_->workers.renew_fragments();
    query_->is_canceled = true;
    destination_->close_inputs();
    query_->workers.release_all_fragments();
    for (StageProgress& stage : query_->stages) stage.attempt_ended.notify();
  }

  // Thread-safe.
  void cancel_query() { cancellation_.notify(); }

  std::vector<StageStatistics> get_statistics() const {
    const std::scoped_lock lock(statistics_mutex_);
    return statistics_;
  }

 private:
  static Task<> feed_root(std::shared_ptr<QueryCoordinator> self, ReaderId reader, size_t stage_index) {
    self->destination_->finish_input(reader, co_await self->deliver_stage(reader, stage_index));
  }

  // The root gets only outputs that this worker holds in full, so that it never sees the rows of a failed fragment.
  Task<Status> deliver_stage(ReaderId reader, size_t stage_index) {
    StageProgress& stage = query_->stages[stage_index];
    for (size_t batch_size = stage.stage.is_streamed ? 1 : kAllItems, item_count = batch_size;;
         item_count += batch_size) {
      SIDEDB_CO_TRY(co_await complete_stage(stage_index, item_count));
      FragmentInput input{reader};
      for (const FragmentOutput& output : stage.outputs | std::views::reverse) {
        input.outputs.push_back({query_->services.outputs.get_own_name(), output.id});
        input.expected_bytes += output.summary.size_bytes;
      }
      const uint64_t batch_bytes = std::max(input.expected_bytes, kTargetBatchBytes / kMaximumBatchGrowth);
      const FragmentResult result = co_await query_->services.outputs.feed_input(destination_, std::move(input));
      if (result.outcome != FragmentOutcome::kFinished) co_return result.error;
      if (!stage.stage.is_streamed) co_return Ok{};
      for (const FragmentOutput& output : std::exchange(stage.outputs, {})) query_->workers.release_fragment(output.id);
      if (item_count >= stage.items->size() || stage.statistics.row_count >= stage.stage.row_limit) co_return Ok{};
      if (!co_await destination_->wait_for_demand(reader)) co_return Ok{};
      batch_size = std::max<uint64_t>(batch_size * kTargetBatchBytes / batch_bytes, 1);
    }
  }

  // Afterwards the first item_count items are done, although a partitioned output may be lost again at any time.
  Task<Status> complete_stage(size_t stage_index, size_t item_count) {
    StageProgress& stage = query_->stages[stage_index];
    const Semaphore::Permit turn = co_await stage.scheduling.acquire();
    while (!stage.error && stage.has_unfinished_items(item_count)) {
      const Status status = co_await advance_stage(stage, item_count);
      if (!status) stage.error = status.get_error();
      const std::scoped_lock lock(statistics_mutex_);
      statistics_[stage_index] = stage.statistics;
    }
    if (stage.error) co_return *stage.error;
    if (stage.stage.bucket_count == 0) release_partitioned_inputs(stage);
    co_return Ok{};
  }

  Task<Status> advance_stage(StageProgress& stage, size_t item_count) {
    SIDEDB_CO_TRY(co_await complete_inputs(stage));
    // After such an input has been computed again, a row may be in another bucket than before.
    uint64_t discard_count = 0;
    for (const size_t index : std::views::values(stage.stage.inputs)) {
      if (!query_->stages[index].stage.is_deterministic) discard_count += query_->stages[index].discard_count;
    }
    if (std::exchange(stage.input_discard_count, discard_count) != discard_count)
      stage.discard_outputs(query_->workers, [](const FragmentOutput&) { return true; });
    const TimePoint start_time = get_monotonic_time();
    if (!stage.items && stage.stage.divided_tables.empty()) {
      SIDEDB_CO_ASSIGN(stage.items, divide_buckets(stage));
    }
    if (!stage.items) stage.items = co_await divide_tables(stage);
    Status status = co_await run_stage_items(query_, stage, item_count);
    stage.statistics.duration += get_monotonic_time() - start_time;
    co_return status;
  }

  // Runs them concurrently, and returns at the first error.
  Task<Status> complete_inputs(const StageProgress& stage) {
    if (stage.stage.inputs.empty()) co_return Ok{};
    const Future<Status> outcome;
    const auto remaining_count = std::make_shared<size_t>(stage.stage.inputs.size());
    for (const size_t index : std::views::values(stage.stage.inputs))
      spawn(complete_input(shared_from_this(), index, remaining_count, outcome));
    co_return co_await outcome;
  }

  static Task<> complete_input(std::shared_ptr<QueryCoordinator> self, size_t stage_index,
                               std::shared_ptr<size_t> remaining_count, Future<Status> outcome) {
    Status status = co_await self->complete_stage(stage_index, kAllItems);
    if (!status || --*remaining_count == 0) outcome.set_value(std::move(status));
  }

  void release_partitioned_inputs(const StageProgress& stage) {
    for (const size_t index : std::views::values(stage.stage.inputs)) {
      StageProgress& input = query_->stages[index];
      if (input.stage.bucket_count == 0) continue;
      input.discard_outputs(query_->workers, [](const FragmentOutput&) { return true; });
      release_partitioned_inputs(input);
    }
  }

  Task<std::vector<WorkItem>> divide_tables(StageProgress& stage) {
    std::vector<WorkItem> items;
    for (uint32_t index = 0; index < stage.stage.divided_tables.size(); ++index) {
      const ScannedTable& table = stage.stage.divided_tables[index];
      stage.units.push_back(co_await query_->services.snapshots.get_scan_units(
          *query_->snapshot, table.table, query_->workers.list_member_names(), is_forced_ ? 1 : kMinimumUnitRowCount));
      for (const ScanUnit& unit : *stage.units.back()) {
        const auto is_needed = [&](const KeyRange& range) { return !intersect_ranges(range, unit.range).is_empty(); };
        if (std::ranges::any_of(table.ranges, is_needed)) items.push_back({&unit, index, {unit.range}, unit.row_count});
      }
    }
    co_return items;
  }

  // The size of the inputs is known by now. A single fragment runs here, where the small outputs already are.
  Result<std::vector<WorkItem>> divide_buckets(const StageProgress& stage) const {
    uint32_t bucket_count = 1;
    uint64_t row_count = 0;
    for (const size_t index : std::views::values(stage.stage.inputs)) {
      const StageProgress& input = query_->stages[index];
      if (input.stage.bucket_count == 0) continue;
      bucket_count = input.stage.bucket_count;
      for (const FragmentOutput& output : input.outputs) row_count += output.summary.row_count;
    }
    SIDEDB_ASSIGN(const std::vector<WorkerIndex> workers, query_->workers.list_accepting_workers());
    const size_t item_count =
        is_forced_ ? bucket_count : std::clamp<uint64_t>(row_count / kInputRowsPerFragment, 1, bucket_count);
    std::vector<WorkItem> items(item_count);
    for (uint32_t bucket = 0; bucket < bucket_count; ++bucket)
      items[bucket % item_count].buckets |= BucketSet{1} << bucket;
    for (size_t index = 0; index < item_count; ++index)
      items[index].preferred_worker = workers[index * workers.size() / item_count];
    return items;
  }

  const bool is_forced_;
  const std::shared_ptr<ExchangeInputs> destination_;
  std::shared_ptr<QueryProgress> query_;
  Notifier cancellation_;
  mutable std::mutex statistics_mutex_;
  std::vector<StageStatistics> statistics_;
};

class CoordinatorHandle final : public StageExecution {
 public:
  explicit CoordinatorHandle(std::shared_ptr<QueryCoordinator> coordinator) : coordinator_(std::move(coordinator)) {}
  ~CoordinatorHandle() override { coordinator_->cancel_query(); }

  std::vector<StageStatistics> get_statistics() const override { return coordinator_->get_statistics(); }

 private:
  std::shared_ptr<QueryCoordinator> coordinator_;
};

class CoordinatorFactory final : public StageDispatcher {
 public:
  CoordinatorFactory(const FragmentServices& services, SnapshotPointer snapshot, DistributionMode mode,
                     size_t worker_count)
      : services_(services), snapshot_(std::move(snapshot)), mode_(mode), worker_count_(worker_count) {}

  DistributionMode get_mode() const override { return mode_; }
  size_t get_worker_count() const override { return worker_count_; }
  bool has_started_stages() const override { return has_started_stages_; }

  std::unique_ptr<StageExecution> start_stages(std::vector<Stage> stages, StageInputs root_inputs,
                                               std::shared_ptr<ExchangeInputs> destination) const override {
    has_started_stages_ = true;
    auto coordinator = std::make_shared<QueryCoordinator>(mode_, stages.size(), std::move(destination));
    spawn_on(services_.loop, [coordinator, services = services_, snapshot = snapshot_, stages = std::move(stages),
                              root_inputs = std::move(root_inputs)] {
      return coordinator->run_query(services, snapshot, stages, root_inputs);
    });
    return std::make_unique<CoordinatorHandle>(std::move(coordinator));
  }

 private:
  const FragmentServices services_;
  const SnapshotPointer snapshot_;
  const DistributionMode mode_;
  const size_t worker_count_;
  mutable std::atomic<bool> has_started_stages_ = false;
};

}  // namespace

std::shared_ptr<const StageDispatcher> create_stage_dispatcher(const FragmentServices& services,
                                                               SnapshotPointer snapshot, DistributionMode mode) {
  if (mode == DistributionMode::kOff) return nullptr;
  const std::vector<const NodeConfig*> workers = services.cluster.list_active_nodes(Role::kScanWorker);
  if (mode == DistributionMode::kAutomatic && workers.size() < 2) return nullptr;
  // With a bucket for each dead worker too, some workers would get twice as many buckets as the others.
  const size_t worker_count = std::ranges::count_if(
      workers, [&](const NodeConfig* worker) { return !services.outputs.get_link(*worker).is_suspected(); });
  return std::make_shared<CoordinatorFactory>(services, std::move(snapshot), mode, worker_count);
}

}  // namespace sidedb
