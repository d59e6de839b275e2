#include "scan/fragments/stage_run.h"

#include <list>
#include <ranges>

#include "scan/fragments/range_moves.h"

namespace sidedb {
namespace {

// Once few fragments are left, one that takes this much longer than the slowest finished one gets backups. They read
// ranges that their workers have not cached, so they must be rare.
constexpr double kStragglerFactor = 1.5;
constexpr Duration kStragglerMargin = 400ms;
constexpr size_t kStragglerShareDivisor = 4;
// However many are left, one that takes this much longer is overdue: the disk or the network of a whole host may stall.
constexpr int kOverdueFactor = 3;
constexpr Duration kOverdueMargin = 5s;
constexpr Duration kMaximumCheckInterval = 500ms;
// Keys move only if their fragment then ends earlier by kStragglerMargin, and by this share of its time so far.
constexpr int kMinimumGainDivisor = 8;
// Batches arrive in bursts, so a fragment that waits for page servers also has a backlog now and then.
constexpr size_t kMinimumSlowReportCount = 3;

struct Attempt {
  FragmentId id = 0;
  WorkerIndex worker = 0;
  std::vector<size_t> items;  // ascending
  bool is_backup = false;
  TimePoint start_time;
  TimePoint backup_time;  // when it, or its last backups, started
  Future<QueryWorkers::Completion> completion;
  Duration overdue_backup_age{};  // its age when it last got a backup for being overdue

  // The remaining fields are for a shrinkable stage. Row counts are estimates.
  uint64_t row_count = 0;  // of items
  uint64_t moved_row_count = 0;
  std::vector<UnitSlice> unread_slices;  // at progress_time
  TimePoint progress_time;
  size_t slow_report_count = 0;  // consecutive responses in which it did not wait for page servers
  std::optional<Future<Result<ShrinkFragment::Response>>> shrink_response;  // while a request is outstanding
  // The idle workers that will get the keys which that request removes. Until then the output cannot be accepted.
  std::vector<WorkerIndex> receivers;
};

class StageRun {
 public:
  StageRun(std::shared_ptr<QueryProgress> query, StageProgress& stage, size_t item_count)
      : query_(std::move(query)),
        workers_(query_->workers),
        stage_(stage),
        items_(*stage.items),
        item_limit_(item_count) {}

  Task<Status> run_items() {
    Status status = co_await run_until_interrupted();
    abandon_attempts([](const Attempt&) { return true; });
    co_return status;
  }

 private:
  size_t get_item_count() const { return std::min(item_limit_, items_.size()); }

  Task<Status> run_until_interrupted() {
    while (!query_->is_canceled) {
      co_await collect_shrink_responses();
      SIDEDB_CO_TRY(co_await collect_completions());
      abandon_attempts([this](const Attempt& attempt) { return !workers_.is_usable(attempt.worker); });
      stage_.discard_lost_outputs(workers_);
      if (!stage_.has_unfinished_items(get_item_count()) || has_lost_input()) co_return Ok{};
      SIDEDB_CO_TRY(workers_.check_crashes());
      promote_backups();
      SIDEDB_CO_TRY(start_attempts(list_idle_items(), /*is_backup=*/false));
      probe_for_crashes();
      const bool is_balancing = balance_attempts();
      back_up_overdue_attempts();
      const bool is_ending = has_few_attempts_left();
      if (is_ending) SIDEDB_CO_TRY(check_stragglers());
      co_await stage_.attempt_ended.wait_for(is_balancing || is_ending ? compute_check_interval()
                                                                       : kMaximumCheckInterval);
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
    std::vector<bool> is_running(get_item_count());
    for (const Attempt& attempt : attempts_) {
      for (const size_t item : attempt.items) is_running[item] = true;
    }
    std::vector<size_t> idle_items;
    for (size_t item = 0; item < get_item_count(); ++item) {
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
    for (auto& [worker, its_items] : items_by_worker) start_attempt(worker, std::move(its_items), is_backup);
    return Ok{};
  }

  void start_attempt(WorkerIndex worker, std::vector<size_t> items, bool is_backup) {
    RunFragment request =
        build_fragment_request(stage_, items, query_->stages, workers_, worker, query_->services.outputs);
    request.id = get_environment().draw_random();
    request.is_backup = is_backup;
    if (stage_.stage.reads_tables) request.lsn = query_->snapshot->get_lsn();
    request.catalog_lsn = query_->snapshot->get_catalog().lsn;
    const TimePoint now = get_monotonic_time();
    Attempt& attempt = attempts_.emplace_back(request.id, worker, std::move(items), is_backup, now, now);
    for (const size_t item : attempt.items) attempt.row_count += items_[item].row_count;
    spawn(run_attempt(query_, stage_, worker, std::move(request), attempt.completion));
  }

  static Task<> run_attempt(std::shared_ptr<QueryProgress> query, StageProgress& stage, WorkerIndex worker,
                            RunFragment request, Future<QueryWorkers::Completion> completion) {
    const bool is_collected = stage.stage.bucket_count == 0;
    completion.set_value(co_await query->workers.run_fragment(worker, std::move(request), is_collected));
    stage.attempt_ended.notify();
  }

  Task<Status> collect_completions() {
    for (;;) {
      const auto ended = std::ranges::find_if(
          attempts_, [](const Attempt& each) { return each.completion.is_ready() && each.receivers.empty(); });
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
    const Duration duration = get_monotonic_time() - attempt.start_time;
    slowest_duration_ = std::max(slowest_duration_, duration);
    if (attempt.row_count > 0) speeds_.try_emplace(attempt.worker, compute_speed(attempt.row_count, duration));
    if (attempt.moved_row_count > attempt.row_count) workers_.mark_slow_worker(attempt.worker);
    if (attempt.is_backup) workers_.mark_slow_worker(*items_[attempt.items.front()].slow_worker);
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

  // Only workers that have finished a fragment get these backups, because the others may have stalled too. That also
  // holds for an earlier backup, so an attempt gets a further one each time its age has doubled.
  void back_up_overdue_attempts() {
    const TimePoint now = get_monotonic_time();
    if (finished_count_ == 0) return;
    const Duration overdue_age = slowest_duration_ * kOverdueFactor + kOverdueMargin;
    for (Attempt& attempt : attempts_) {
      if (attempt.is_backup || now - attempt.start_time < std::max(overdue_age, 2 * attempt.overdue_backup_age))
        continue;
      const std::vector<WorkerIndex> workers = list_idle_workers(stage_.used_workers);
      if (workers.empty()) return;
      attempt.overdue_backup_age = now - attempt.start_time;
      for (const size_t item : attempt.items) items_[item].slow_worker = attempt.worker;
      start_attempt(workers[get_environment().draw_random() % workers.size()], attempt.items, /*is_backup=*/true);
    }
  }

  bool overlaps_attempt(const Attempt& attempt, bool is_backup) const {
    return std::ranges::any_of(attempts_, [&](const Attempt& other) {
      return other.is_backup == is_backup &&
             std::ranges::find_first_of(other.items, attempt.items) != other.items.end();
    });
  }

  bool has_backup(const Attempt& original) const { return overlaps_attempt(original, /*is_backup=*/true); }

  // A backup whose original has been abandoned may need a backup itself.
  void promote_backups() {
    for (Attempt& attempt : attempts_) {
      if (attempt.is_backup && !overlaps_attempt(attempt, /*is_backup=*/false)) attempt.is_backup = false;
    }
  }

  static double compute_speed(uint64_t row_count, Duration duration) {
    return static_cast<double>(row_count) / std::chrono::duration<double>(duration + 1ms).count();
  }

  // Those of candidates that neither run nor await a fragment.
  std::vector<WorkerIndex> list_idle_workers(const auto& candidates) {
    std::set<WorkerIndex> busy_workers;
    for (const Attempt& attempt : attempts_) {
      busy_workers.insert(attempt.worker);
      busy_workers.insert(attempt.receivers.begin(), attempt.receivers.end());
    }
    std::vector<WorkerIndex> workers;
    for (const WorkerIndex worker : candidates) {
      if (!busy_workers.contains(worker) && workers_.accepts_fragments(worker)) workers.push_back(worker);
    }
    return workers;
  }

  std::vector<double> list_speeds(std::span<const WorkerIndex> workers) const {
    std::vector<double> speeds;
    for (const WorkerIndex worker : workers) speeds.push_back(speeds_.at(worker));
    return speeds;
  }

  // The attempt's keys that are in ranges.
  std::vector<UnitSlice> list_slices(const Attempt& attempt, std::span<const KeyRange> ranges) const {
    const std::vector<KeyRange> other_keys = subtract_ranges({KeyRange()}, ranges);
    std::vector<UnitSlice> slices;
    for (const size_t item : attempt.items)
      append_unit_slices(*items_[item].unit, subtract_ranges(items_[item].ranges, other_keys), slices);
    return slices;
  }

  // While workers are idle, each check asks the large attempts for their progress, and moves keys by the responses to
  // the previous one. Returns false if there is nothing to balance.
  bool balance_attempts() {
    if (!stage_.is_shrinkable()) return false;
    const TimePoint now = get_monotonic_time();
    std::vector<Attempt*> attempts;
    for (Attempt& attempt : attempts_) {
      if (attempt.row_count >= kMinimumMovedRowCount && !attempt.is_backup && !has_backup(attempt))
        attempts.push_back(&attempt);
    }
    const std::vector<WorkerIndex> idle_workers = list_idle_workers(std::views::keys(speeds_));
    if (attempts.empty() || idle_workers.empty()) return false;
    if (now < next_balancing_time_) return true;
    next_balancing_time_ = now + compute_check_interval();
    request_moves(attempts, idle_workers);
    for (Attempt* attempt : attempts) {
      if (!attempt->shrink_response) send_shrink_request(*attempt, {});
    }
    return true;
  }

  void request_moves(std::vector<Attempt*> attempts, std::span<const WorkerIndex> idle_workers) {
    std::erase_if(attempts, [](const Attempt* each) {
      return each->shrink_response || each->slow_report_count < kMinimumSlowReportCount;
    });
    const TimePoint now = get_monotonic_time();
    std::vector<FragmentProgress> progress;
    for (const Attempt* attempt : attempts) {
      const uint64_t unread_count = std::min(sum_row_counts(attempt->unread_slices), attempt->row_count);
      const double speed =
          compute_speed(attempt->row_count - unread_count, attempt->progress_time - attempt->start_time);
      const double later_row_count = speed * std::chrono::duration<double>(now - attempt->progress_time).count();
      progress.push_back({unread_count - std::min(static_cast<uint64_t>(later_row_count), unread_count), speed});
    }
    const std::vector<RangeMove> moves = plan_range_moves(
        progress, list_speeds(idle_workers), std::max(kStragglerMargin, (now - start_time_) / kMinimumGainDivisor));
    for (size_t index = 0; index < moves.size(); ++index) {
      if (moves[index].receivers.empty()) continue;
      Attempt& attempt = *attempts[index];
      for (const size_t receiver : moves[index].receivers) attempt.receivers.push_back(idle_workers[receiver]);
      const std::span<const UnitSlice> slices = attempt.unread_slices;
      size_t first_slice = slices.size();
      for (uint64_t row_count = 0; row_count < moves[index].row_count && first_slice > 0;)
        row_count += slices[--first_slice].row_count;
      send_shrink_request(attempt, list_slice_ranges(slices.subspan(first_slice)));
    }
  }

  void send_shrink_request(Attempt& attempt, std::vector<KeyRange> ranges) {
    spawn(run_shrink_request(query_, stage_, attempt.worker, {attempt.id, std::move(ranges)},
                             attempt.shrink_response.emplace()));
  }

  static Task<> run_shrink_request(std::shared_ptr<QueryProgress> query, StageProgress& stage, WorkerIndex worker,
                                   ShrinkFragment request, Future<Result<ShrinkFragment::Response>> response) {
    response.set_value(co_await query->workers.shrink_fragment(worker, std::move(request)));
    stage.attempt_ended.notify();
  }

  Task<> collect_shrink_responses() {
    std::set<FragmentId> unusable_ids;
    for (Attempt& attempt : attempts_) {
      if (!attempt.shrink_response || !attempt.shrink_response->is_ready()) continue;
      const Result<ShrinkFragment::Response> response = co_await *attempt.shrink_response;
      attempt.shrink_response.reset();
      const std::vector<WorkerIndex> receivers = std::exchange(attempt.receivers, {});
      // Keys are lost with a response, and a backup that has started meanwhile reads the removed ones too.
      if (!receivers.empty() && (!response || has_backup(attempt))) {
        unusable_ids.insert(attempt.id);
      } else if (response) {
        if (!response->removed_ranges.empty()) move_ranges(attempt, response->removed_ranges, receivers);
        attempt.unread_slices = list_slices(attempt, response->unread_ranges);
        attempt.slow_report_count = response->waits_for_page_servers ? 0 : attempt.slow_report_count + 1;
        attempt.progress_time = get_monotonic_time();
      }
    }
    abandon_attempts([&](const Attempt& attempt) { return unusable_ids.contains(attempt.id); });
  }

  // Makes new items of the ranges, which the attempt no longer reads, and starts them on the receivers.
  void move_ranges(Attempt& attempt, std::span<const KeyRange> ranges, std::span<const WorkerIndex> receivers) {
    const std::vector<UnitSlice> slices = list_slices(attempt, ranges);
    for (const size_t item : attempt.items) {
      items_[item].ranges = subtract_ranges(std::move(items_[item].ranges), ranges);
      std::vector<UnitSlice> remaining_slices;
      append_unit_slices(*items_[item].unit, items_[item].ranges, remaining_slices);
      items_[item].row_count = sum_row_counts(remaining_slices);
    }
    const uint64_t row_count = sum_row_counts(slices);
    attempt.row_count -= row_count;
    attempt.moved_row_count += row_count;
    stage_.statistics.moved_row_count += row_count;
    query_->services.metrics.moved_rows += row_count;
    const std::vector<std::vector<UnitSlice>> parts = divide_slices(slices, receivers, list_speeds(receivers));
    for (size_t index = 0; index < receivers.size(); ++index) {
      std::vector<size_t> new_items;
      for (auto next = parts[index].begin(); next != parts[index].end();) {
        const auto is_in_unit = [unit = next->unit](const UnitSlice& slice) { return slice.unit == unit; };
        const std::span unit_slices(next, std::find_if_not(next, parts[index].end(), is_in_unit));
        next += std::ssize(unit_slices);
        new_items.push_back(items_.size());
        items_.push_back({.unit = unit_slices.front().unit,
                          .ranges = list_slice_ranges(unit_slices),
                          .row_count = sum_row_counts(unit_slices),
                          .slow_worker = attempt.worker});
      }
      if (!new_items.empty()) start_attempt(receivers[index], std::move(new_items), /*is_backup=*/false);
    }
  }

  const std::shared_ptr<QueryProgress> query_;
  QueryWorkers& workers_;
  StageProgress& stage_;
  std::vector<WorkItem>& items_;
  const size_t item_limit_;
  const TimePoint start_time_ = get_monotonic_time();
  std::list<Attempt> attempts_;
  size_t finished_count_ = 0;
  Duration slowest_duration_{};
  std::map<WorkerIndex, double> speeds_;  // rows per second of the first fragment that each worker has finished
  TimePoint next_balancing_time_;
};

}  // namespace

Task<Status> run_stage_items(std::shared_ptr<QueryProgress> query, StageProgress& stage, size_t item_count) {
  StageRun run(std::move(query), stage, item_count);
  co_return co_await run.run_items();
}

}  // namespace sidedb
