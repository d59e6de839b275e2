#include "scan/fragments/stage_run.h"

#include <list>
#include <ranges>

namespace sidedb {
namespace {

// Once few fragments are left, one that takes this much longer than the slowest finished one gets backups. They read
// ranges that their workers have not cached, so they must be rare.
constexpr double kStragglerFactor = 1.5;
constexpr Duration kStragglerMargin = 400ms;
constexpr size_t kStragglerShareDivisor = 4;
constexpr Duration kMaximumCheckInterval = 500ms;

struct Attempt {
  FragmentId id = 0;
  WorkerIndex worker = 0;
  std::vector<size_t> items;  // ascending
  bool is_backup = false;
  TimePoint start_time;
  TimePoint backup_time;  // when it, or its last backups, started
  Future<QueryWorkers::Completion> completion;
};

class StageRun {
 public:
  StageRun(std::shared_ptr<QueryProgress> query, StageProgress& stage, size_t item_count)
      : query_(std::move(query)),
        workers_(query_->workers),
        stage_(stage),
        items_(std::span(*stage.items).first(std::min(item_count, stage.items->size()))) {}

  Task<Status> run_items() {
    Status status = co_await run_until_interrupted();
    abandon_attempts([](const Attempt&) { return true; });
    co_return status;
  }

 private:
  Task<Status> run_until_interrupted() {
    while (!query_->is_canceled) {
      SIDEDB_CO_TRY(co_await collect_completions());
      abandon_attempts([this](const Attempt& attempt) { return !workers_.is_usable(attempt.worker); });
      stage_.discard_lost_outputs(workers_);
      if (!stage_.has_unfinished_items(items_.size()) || has_lost_input()) co_return Ok{};
      SIDEDB_CO_TRY(workers_.check_crashes());
      SIDEDB_CO_TRY(start_attempts(list_idle_items(), /*is_backup=*/false));
      probe_for_crashes();
      const bool is_ending = has_few_attempts_left();
      if (is_ending) SIDEDB_CO_TRY(check_stragglers());
      co_await stage_.attempt_ended.wait_for(is_ending ? compute_check_interval() : kMaximumCheckInterval);
    }
    co_return Error{ErrorCode::kQueryCanceled, "the query no longer needs the stage"};
  }

  bool has_lost_input() {
    bool has_lost_output = false;
    for (const size_t input : std::views::values(stage_.stage.inputs))
      has_lost_output |= query_->stages[input].discard_lost_outputs(workers_);
    return has_lost_output;
  }

  std::vector<size_t> list_idle_items() const {
    std::vector<bool> is_running(items_.size());
    for (const Attempt& attempt : attempts_) {
      for (const size_t item : attempt.items) is_running[item] = true;
    }
    std::vector<size_t> idle_items;
    for (size_t item = 0; item < items_.size(); ++item) {
      if (!items_[item].is_done && !is_running[item]) idle_items.push_back(item);
    }
    return idle_items;
  }

  Result<WorkerIndex> choose_worker(const WorkItem& item) {
    const size_t worker_count = item.unit != nullptr ? item.unit->workers.size() : workers_.get_count();
    for (size_t rank = 0; rank < worker_count; ++rank) {
      const WorkerIndex worker =
          item.unit != nullptr ? item.unit->workers[rank] : (item.preferred_worker + rank) % worker_count;
      if (worker != item.slow_worker && workers_.accepts_fragments(worker)) return worker;
    }
    SIDEDB_ASSIGN(const std::vector<WorkerIndex> workers, workers_.list_accepting_workers());
    return workers.front();
  }

  Status start_attempts(const std::vector<size_t>& items, bool is_backup) {
    std::map<WorkerIndex, std::vector<size_t>> items_by_worker;
    for (const size_t item : items) {
      SIDEDB_ASSIGN(const WorkerIndex worker, choose_worker(items_[item]));
      if (!is_backup || worker != items_[item].slow_worker) items_by_worker[worker].push_back(item);
    }
    for (auto& [worker, its_items] : items_by_worker) {
      RunFragment request =
          build_fragment_request(stage_, its_items, query_->stages, workers_, worker, query_->services.outputs);
      request.id = get_environment().draw_random();
      request.is_backup = is_backup;
      if (stage_.stage.reads_tables) request.lsn = query_->snapshot->get_lsn();
      request.catalog_lsn = query_->snapshot->get_catalog().lsn;
      const TimePoint now = get_monotonic_time();
      attempts_.push_back({request.id, worker, std::move(its_items), is_backup, now, now});
      spawn(run_attempt(query_, stage_, worker, std::move(request), attempts_.back().completion));
    }
    return Ok{};
  }

  static Task<> run_attempt(std::shared_ptr<QueryProgress> query, StageProgress& stage, WorkerIndex worker,
                            RunFragment request, Future<QueryWorkers::Completion> completion) {
    const bool is_collected = stage.stage.bucket_count == 0;
    completion.set_value(co_await query->workers.run_fragment(worker, std::move(request), is_collected));
    stage.attempt_ended.notify();
  }

  Task<Status> collect_completions() {
    for (;;) {
      const auto ended =
          std::ranges::find_if(attempts_, [](const Attempt& each) { return each.completion.is_ready(); });
      if (ended == attempts_.end()) co_return Ok{};
      Attempt attempt = std::move(*ended);
      attempts_.erase(ended);
      const auto [result, holder] = co_await attempt.completion;
      if (result.outcome == FragmentOutcome::kFinished) {
        accept_output(std::move(attempt), holder, result.summary);
        continue;
      }
      workers_.release_fragment(attempt.id);
      // The error of a backup may be its worker's. If it is the query's, the original meets it too.
      if (attempt.is_backup) continue;
      if (result.outcome == FragmentOutcome::kFailed) co_return result.error;
      count_abandoned_fragment();
    }
  }

  // An attempt that shares an item with the accepted one can no longer be used, not even for its other items.
  void accept_output(Attempt attempt, WorkerIndex holder, const ExchangeSummary& summary) {
    for (const size_t item : attempt.items) items_[item].is_done = true;
    abandon_attempts([this](const Attempt& other) {
      return std::ranges::any_of(other.items, [this](size_t item) { return items_[item].is_done; });
    });
    slowest_duration_ = std::max(slowest_duration_, get_monotonic_time() - attempt.start_time);
    ++finished_count_;
    stage_.used_workers.insert(attempt.worker);
    stage_.statistics.worker_count = stage_.used_workers.size();
    ++stage_.statistics.fragment_count;
    stage_.statistics.row_count += summary.row_count;
    stage_.statistics.size_bytes += summary.size_bytes;
    stage_.outputs.push_back({attempt.id, holder, std::move(attempt.items), summary});
  }

  void abandon_attempts(absl::FunctionRef<bool(const Attempt&)> predicate) {
    attempts_.remove_if([&](const Attempt& attempt) {
      if (!predicate(attempt)) return false;
      workers_.release_fragment(attempt.id);
      if (!query_->is_canceled) count_abandoned_fragment();
      return true;
    });
  }

  void count_abandoned_fragment() {
    ++stage_.statistics.abandoned_fragment_count;
    ++query_->services.metrics.abandoned_fragments;
  }

  // A crashed worker reports that only for kCrashReportDuration.
  void probe_for_crashes() const {
    const TimePoint now = get_monotonic_time();
    for (const Attempt& attempt : attempts_) {
      if (now - attempt.start_time >= kMaximumCheckInterval) workers_.probe_for_crash(attempt.worker);
    }
  }

  // While many fragments run, a silent worker delays nothing yet, and probing them all would cost more than they do.
  bool has_few_attempts_left() const {
    const size_t original_count = std::ranges::count(attempts_, false, &Attempt::is_backup);
    return original_count <= std::max<size_t>(2, (original_count + finished_count_) / kStragglerShareDivisor);
  }

  // Longer for a longer stage, to which a late check adds little.
  Duration compute_check_interval() const {
    return std::clamp(slowest_duration_ / 16, WorkerLink::kCheckInterval, kMaximumCheckInterval);
  }

  Status check_stragglers() {
    const TimePoint now = get_monotonic_time();
    const auto backup_delay =
        std::chrono::duration_cast<Duration>(slowest_duration_ * kStragglerFactor) + kStragglerMargin;
    std::vector<size_t> late_items;
    for (Attempt& attempt : attempts_) {
      if (now - attempt.start_time >= WorkerLink::kProbeDelay) workers_.probe_worker(attempt.worker);
      if (attempt.is_backup || finished_count_ == 0 || now - attempt.backup_time < backup_delay || has_backup(attempt))
        continue;
      attempt.backup_time = now;
      for (const size_t item : attempt.items) items_[late_items.emplace_back(item)].slow_worker = attempt.worker;
    }
    std::ranges::sort(late_items);
    return start_attempts(late_items, /*is_backup=*/true);
  }

  bool has_backup(const Attempt& original) const {
    return std::ranges::any_of(attempts_, [&](const Attempt& other) {
      return other.is_backup && std::ranges::find_first_of(other.items, original.items) != other.items.end();
    });
  }

  const std::shared_ptr<QueryProgress> query_;
  QueryWorkers& workers_;
  StageProgress& stage_;
  const std::span<WorkItem> items_;
  std::list<Attempt> attempts_;
  size_t finished_count_ = 0;
  Duration slowest_duration_{};
};

}  // namespace

Task<Status> run_stage_items(std::shared_ptr<QueryProgress> query, StageProgress& stage, size_t item_count) {
  StageRun run(std::move(query), stage, item_count);
  co_return co_await run.run_items();
}

}  // namespace sidedb
