#include "bench/booking_night.h"

#include <unistd.h>

#include <condition_variable>

#include "bench/booking_client.h"
#include "bench/final_verifier.h"
#include "bench/night_report.h"
#include "bench/timeline_sampler.h"
#include "common/diagnostics.h"
#include "runtime/system_environment.h"

namespace sidedb {
namespace {

constexpr double kCompactionTimeoutSeconds = 1800;
constexpr double kServerSilenceSeconds = 30;
constexpr double kRepairTimeoutSeconds = 600;
constexpr double kCollectionTimeoutSeconds = 120;
// The cluster is overloaded if the arrivals of kOverloadBacklogSeconds wait for a connection throughout
// kOverloadSeconds.
constexpr double kOverloadBacklogSeconds = 0.5;
constexpr double kOverloadSeconds = 10;
constexpr double kRateReductionFactor = 0.8;

// Prints the current step and the transactions' rate and p99: in place on a terminal, and otherwise as a line every 5
// s. Each change of the step is then a line too, from which bench/multi_host takes the phases' times.
class ProgressPrinter {
 public:
  ProgressPrinter(const NightState& night, BookingClient& client)
      : night_(night), client_(client), thread_([this](const std::stop_token& stop_token) { run(stop_token); }) {}

  // Thread-safe.
  void set_step(const std::string& step, std::string detail = "") {
    const std::scoped_lock lock(mutex_);
    detail_ = std::move(detail);
    if (std::exchange(step_, step) != step && !is_terminal_) {
      print_diagnostic("{:5.0f} s step: {}\n", night_.get_time(), step);
    }
  }

 private:
  void run(const std::stop_token& stop_token) {
    const auto interval = is_terminal_ ? 500ms : 5000ms;
    std::condition_variable_any timer;
    std::unique_lock lock(mutex_);
    uint64_t previous_count = 0;
    while (!timer.wait_for(lock, stop_token, interval, [&] { return stop_token.stop_requested(); })) {
      const uint64_t committed_count = client_.get_committed_count();
      const uint64_t rate =
          (committed_count - std::exchange(previous_count, committed_count)) * 1000 / interval.count();
      print_diagnostic("{:5.0f} s {:>8} transactions/s  p99 {:6.1f} ms  {} {}{}", night_.get_time(),
                       fmt::group_digits(rate), LatencyDistribution(client_.take_recent_latencies()).get_percentile(99),
                       step_, detail_, is_terminal_ ? "\033[K\r" : "\n");
    }
    if (is_terminal_) print_diagnostic("\033[K");
  }

  const NightState& night_;
  BookingClient& client_;
  const bool is_terminal_ = isatty(STDERR_FILENO) != 0;
  std::mutex mutex_;
  std::string step_;
  std::string detail_;
  std::jthread thread_;
};

ProblemSummary summarize_problems(const ProblemLog& log) { return {log.get_count(), log.get_first_message()}; }

class BookingNight {
 public:
  BookingNight(const ClusterConfig& cluster, const NightOptions& options, EventLoop& loop, LoadDriver& driver)
      : cluster_(cluster),
        options_(options),
        loop_(loop),
        night_{options.table_rows, options.refresh_count + options.measures_alone},
        dispatcher_(cluster, loop),
        loader_(night_, cluster, loop, driver, dispatcher_, options.limits_input_disk,
                [this](const std::string& step, const std::string& detail) { progress_.set_step(step, detail); }) {
    for (const NodeConfig* node : cluster.list_nodes(Role::kPageServer)) page_servers_.push_back(*node);
  }

  Result<NightMeasurements> run() && {
    measurements_.start_unix_time = std::chrono::system_clock::now().time_since_epoch() / 1.0s - night_.get_time();
    SIDEDB_TRY(loader_.create_tables());
    SIDEDB_ASSIGN(measurements_.initial_load_seconds, loader_.load_initial_rows());
    SIDEDB_TRY(loader_.write_refresh_files());
    progress_.set_step("computing the expected answers");
    SIDEDB_ASSIGN(BaseTotals totals, dispatcher_.compute_base_totals({night_.table_rows, night_.refresh_count}));
    const ScanChecker checker(std::move(totals));

    if (options_.measures_alone) SIDEDB_TRY(measure_scans_alone(checker));
    if (options_.refresh_count > 0) SIDEDB_TRY(measure_transactions(checker));
    std::vector<LoadRecord> refreshes = measurements_.refreshes;
    if (options_.measures_alone) {
      measurements_.load_alone.begin = sample_cluster();
      SIDEDB_ASSIGN(measurements_.refresh_alone, loader_.load_refresh(night_.refresh_count));
      measurements_.load_alone.end = sample_cluster();
      refreshes.push_back(measurements_.refresh_alone);
    }

    std::vector<PublishWindow> publishes;
    publishes.reserve(refreshes.size());
    for (const LoadRecord& refresh : refreshes) publishes.push_back(refresh.publish);
    measurements_.failed_transactions = summarize_problems(client_.get_failures());
    measurements_.failed_loads = summarize_problems(loader_.get_failures());
    measurements_.wrong_answers = summarize_problems(night_.wrong_answers);
    if (options_.report_before_final_check) options_.report_before_final_check(measurements_);
    SIDEDB_TRY(loader_.verify_published_once());
    progress_.set_step("checking every row");
    SIDEDB_ASSIGN(measurements_.final_row_count,
                  verify_final_state(night_, checker, dispatcher_, measurements_.transactions, publishes,
                                     cluster_.format_scan_url()));
    verify_no_orphans();
    measurements_.wrong_answers = summarize_problems(night_.wrong_answers);
    return std::move(measurements_);
  }

 private:
  static void sleep_seconds(double seconds) { std::this_thread::sleep_for(std::chrono::duration<double>(seconds)); }

  ClusterSample sample_cluster() {
    return {night_.get_time(), run_synchronously(loop_, [&] { return poll_node_statuses(cluster_.nodes); }),
            run_synchronously(loop_, [&] { return poll_process_usage(cluster_.nodes); })};
  }

  // Transactions keep adding small compactions, so each server needs to have been without any only once.
  // A server that is down is not waited for. A lost machine refuses no connection, and only stays silent.
  Status wait_for_page_servers(const std::function<bool(const NodeStatus&)>& has_finished) {
    const double deadline = night_.get_time() + kCompactionTimeoutSeconds;
    std::map<NodeName, double> answer_times;
    for (std::vector<NodeConfig> busy_servers = page_servers_; !busy_servers.empty();) {
      if (night_.get_time() > deadline) {
        return make_error(ErrorCode::kTimeout, "{} has not finished compacting after {} s", busy_servers.front().name,
                          kCompactionTimeoutSeconds);
      }
      progress_.set_step("waiting for compaction", fmt::format("on {} page servers", busy_servers.size()));
      sleep_seconds(0.25);
      const NodeStatuses statuses = run_synchronously(loop_, [&] { return poll_node_statuses(busy_servers); });
      std::erase_if(busy_servers, [&](const NodeConfig& server) {
        const Result<NodeStatus>& status = statuses.at(server.name);
        if (status || !answer_times.contains(server.name)) answer_times[server.name] = night_.get_time();
        if (status) return has_finished(*status);
        return status.has_error(ErrorCode::kUnavailable) ||
               night_.get_time() - answer_times[server.name] > kServerSilenceSeconds;
      });
    }
    return Ok{};
  }

  Status wait_for_compaction() {
    return wait_for_page_servers(
        [](const NodeStatus& status) { return status.get_metric("pending_compactions") == 0; });
  }

  // A server does not count a merge as pending while an old read lease defers it, and a lease outlasts its query. So
  // its history horizon must have passed the last publish too, unless a snapshot from before the night holds it back.
  Status wait_for_refresh_merges() {
    const Lsn publish_lsn = measurements_.refreshes.back().publish_lsn;
    Lsn night_begin_lsn;
    for (const auto& [node, status] : measurements_.first_idle.begin.statuses) {
      if (status) night_begin_lsn = std::max(night_begin_lsn, Lsn(status->get_metric("applied_lsn")));
    }
    return wait_for_page_servers([&](const NodeStatus& status) {
      const Lsn horizon(status.get_metric("history_horizon_lsn"));
      return (horizon >= publish_lsn || horizon < night_begin_lsn) &&
             status.get_metric("pending_load_compactions") == 0;
    });
  }

  // Returns false after timeout_seconds.
  bool wait_until(double timeout_seconds, const std::function<bool()>& is_done) const {
    for (const double deadline = night_.get_time() + timeout_seconds; !is_done(); sleep_seconds(0.25)) {
      if (night_.get_time() > deadline) return false;
    }
    return true;
  }

  void verify_no_orphans() {
    progress_.set_step("checking for orphaned load data");
    std::string orphan;
    const auto is_collected = [&] {
      orphan.clear();
      for (const ClusterSample sample = sample_cluster(); const auto& [node, status] : sample.statuses) {
        for (const char* metric : {"staged_bytes", "spill_file_bytes", "shuffle_memory_bytes"}) {
          const uint64_t byte_count = status ? status->get_metric(metric) : 0;
          if (byte_count > 0) orphan = fmt::format("at the end, {} of {} is {}", metric, node, byte_count);
        }
      }
      return orphan.empty();
    };
    if (!wait_until(kCollectionTimeoutSeconds, is_collected)) night_.wrong_answers.add_problem(orphan);
  }

  void stop_client() { std::ranges::copy(client_.stop(), std::back_inserter(measurements_.transactions)); }

  Status measure_first_idle_period(std::optional<TimelineSampler>& sampler) {
    const std::string url =
        options_.uses_gateway ? cluster_.format_stable_primary_url() : cluster_.format_primary_url();
    progress_.set_step(fmt::format("warming up at {:.0f} transactions/s", measurements_.offered_rate));
    SIDEDB_TRY(client_.start({url, measurements_.offered_rate, options_.connection_count, options_.is_interactive}));
    SIDEDB_TRY(run_without_bulk_work(options_.idle_seconds / 2));
    SIDEDB_TRY(wait_for_compaction());
    sampler.emplace(night_, cluster_, loop_);
    SIDEDB_ASSIGN(measurements_.first_idle, measure_idle_period("idle, before the refreshes"));
    return Ok{};
  }

  // The first failure may have a passing cause, such as a failover, so the rate falls only from the second on.
  Status repeat_first_idle_period_until_valid(std::optional<TimelineSampler>& sampler) {
    measurements_.offered_rate = options_.rate;
    for (size_t attempt = 1;; ++attempt) {
      const Status status = measure_first_idle_period(sampler);
      if (status || !options_.minimum_rate) return status;
      if (attempt > 1) measurements_.offered_rate *= kRateReductionFactor;
      if (measurements_.offered_rate < *options_.minimum_rate) return status;
      progress_.set_step(fmt::format("repeating the idle period: {}", status.get_error().message));
      stop_client();
    }
  }

  Status measure_transactions(const ScanChecker& checker) {
    const FaultMonitor fault_monitor(night_, cluster_, loop_);
    std::optional<TimelineSampler> sampler;
    SIDEDB_TRY(repeat_first_idle_period_until_valid(sampler));
    SIDEDB_TRY(measure_loaded_period(checker, fault_monitor));
    SIDEDB_ASSIGN(measurements_.second_idle, measure_idle_period("idle, after the refreshes"));
    progress_.set_step("computing the figures");
    measurements_.timeline = sampler->stop();
    stop_client();
    measurements_.faults = fault_monitor.list_faults();
    return Ok{};
  }

  std::vector<QueryRecord> stop_analysts(AnalystPool& analysts) {
    analysts.stop();
    ProblemSummary& failures = measurements_.failed_queries;
    if (failures.count == 0) failures.first_message = analysts.get_failures().get_first_message();
    failures.count += analysts.get_failures().get_count();
    return analysts.list_completed_queries();
  }

  // Lasts until the analysts have run all queries once, on average.
  Status measure_scans_alone(const ScanChecker& checker) {
    SIDEDB_TRY(wait_for_compaction());
    progress_.set_step("analysts alone");
    measurements_.scans_alone.begin = sample_cluster();
    AnalystPool analysts(night_, checker, cluster_.format_scan_url(), options_.analyst_count);
    sleep_seconds(options_.idle_seconds);
    wait_until(INFINITY, [&] {
      return analysts.list_completed_queries().size() + analysts.get_failures().get_count() >=
             options_.analyst_count * kAnalystQueryCount;
    });
    measurements_.scans_alone.end = sample_cluster();
    measurements_.queries_alone = stop_analysts(analysts);
    return Ok{};
  }

  // Before the refreshes, it fails if the cluster does not keep up with the bookings alone: no ratio would mean
  // anything.
  Status run_without_bulk_work(double seconds) {
    double recovery_time = night_.get_time();
    const auto is_overloaded = [&] {
      if (client_.get_pending_count() <=
          measurements_.offered_rate * kOverloadBacklogSeconds + options_.connection_count) {
        recovery_time = night_.get_time();
      }
      return measurements_.refreshes.empty() && night_.get_time() - recovery_time > kOverloadSeconds;
    };
    if (!wait_until(seconds, is_overloaded)) return Ok{};
    return make_error(ErrorCode::kInsufficientResources,
                      "overloaded without any bulk work: {} transactions are waiting after {} s of backlog; lower "
                      "--rate ({}) or raise --connections ({})",
                      client_.get_pending_count(), kOverloadSeconds, measurements_.offered_rate,
                      options_.connection_count);
  }

  Result<NightPeriod> measure_idle_period(const std::string& step) {
    progress_.set_step(step);
    NightPeriod period{sample_cluster()};
    SIDEDB_TRY(run_without_bulk_work(options_.idle_seconds));
    period.end = sample_cluster();
    return period;
  }

  Status measure_loaded_period(const ScanChecker& checker, const FaultMonitor& fault_monitor) {
    measurements_.loaded.begin = sample_cluster();
    AnalystPool analysts(night_, checker, cluster_.format_scan_url(), options_.analyst_count);
    for (uint64_t refresh_id = 1; refresh_id <= options_.refresh_count; ++refresh_id) {
      SIDEDB_ASSIGN(measurements_.refreshes.emplace_back(), loader_.load_refresh(refresh_id));
    }
    progress_.set_step("waiting for the queries that began before the last publish");
    wait_until(kCompactionTimeoutSeconds,
               [&] { return !analysts.has_query_from_before(measurements_.refreshes.back().publish.end_time); });
    SIDEDB_TRY(wait_for_refresh_merges());
    progress_.set_step("waiting for the repair of shards");
    wait_until(kRepairTimeoutSeconds, [&] {
      return std::ranges::none_of(fault_monitor.list_faults(), [](const FaultRecord& fault) {
        return fault.role == Role::kPageServer && !fault.recovery_time;
      });
    });
    measurements_.loaded.end = sample_cluster();
    measurements_.queries = stop_analysts(analysts);
    // The copies of a repair can leave further merges, which must not run in the next idle period.
    SIDEDB_TRY(wait_for_refresh_merges());
    measurements_.after_merges = sample_cluster();
    return Ok{};
  }

  const ClusterConfig& cluster_;
  const NightOptions& options_;
  EventLoop& loop_;
  std::vector<NodeConfig> page_servers_;
  NightState night_;
  BookingClient client_{night_};
  ProgressPrinter progress_{night_, client_};
  TaskDispatcher dispatcher_;
  NightLoader loader_;
  NightMeasurements measurements_;
};

}  // namespace

Result<NightMeasurements> run_booking_night(const ClusterConfig& cluster, const NightOptions& options, EventLoop& loop,
                                            LoadDriver& driver) {
  return BookingNight(cluster, options, loop, driver).run();
}

}  // namespace sidedb
