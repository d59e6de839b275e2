// The figures of night_report.h.
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include <cmath>

#include "bench/night_report.h"
#include "protocol/delay_causes.h"
#include "runtime/bulk_messages.h"

namespace sidedb {
namespace {

constexpr double kWindowSeconds = 10;
constexpr float kInfinity = std::numeric_limits<float>::infinity();

// The growth of a counter; a smaller value means that the node restarted.
uint64_t subtract_counter(uint64_t end, uint64_t begin) { return end >= begin ? end - begin : end; }

// The growth of each metric during period, added up over nodes.
std::map<std::string, uint64_t> subtract_metrics(const std::vector<const NodeConfig*>& nodes,
                                                 const NightPeriod& period) {
  std::map<std::string, uint64_t> growth;
  for (const NodeConfig* node : nodes) {
    const Result<NodeStatus>& begin = period.begin.statuses.at(node->name);
    const Result<NodeStatus>& end = period.end.statuses.at(node->name);
    if (!end) continue;
    for (const auto& [name, value] : end->metrics)
      growth[name] += subtract_counter(value, begin ? begin->get_metric(name) : 0);
  }
  return growth;
}

double add_up_page_server_metric(const ClusterConfig& cluster, const ClusterSample& sample, const std::string& name) {
  double total = 0;
  for (const NodeConfig* node : cluster.list_nodes(Role::kPageServer)) {
    if (const Result<NodeStatus>& status = sample.statuses.at(node->name)) total += status->get_metric(name);
  }
  return total;
}

// The upper bound, in milliseconds, of the primary's histogram bucket that holds the percentile.
double compute_commit_percentile(const ClusterConfig& cluster, const NightPeriod& period, double percent) {
  std::map<uint64_t, uint64_t> counts_by_bound;
  uint64_t total_count = 0;
  for (const auto& [name, count] : subtract_metrics(cluster.list_primary_candidates(), period)) {
    std::string_view suffix = name;
    uint64_t bound = 0;
    if (!absl::ConsumePrefix(&suffix, "commit_latency_us_le_") || !absl::SimpleAtoi(suffix, &bound)) continue;
    counts_by_bound[bound] = count;
    total_count += count;
  }
  uint64_t cumulative_count = 0;
  for (const auto& [bound, count] : counts_by_bound) {
    cumulative_count += count;
    if (count > 0 && cumulative_count >= total_count * percent / 100) return bound / 1e3;
  }
  return kInfinity;
}

// The mean time that the client's slowest 1% waited for a connection or for the client itself.
double compute_tail_queue_ms(const TransactionHistory& history, const NightPeriod& period) {
  const double p99 = LatencyDistribution(history, period.begin.time, period.end.time).get_percentile(99);
  double total_seconds = 0;
  uint64_t slow_count = 0;
  for (auto record = std::ranges::lower_bound(history, period.begin.time, {}, &TransactionRecord::scheduled_time);
       record != history.end() && period.contains(record->scheduled_time); ++record) {
    if (record->sent_time == 0 || (record->end_time - record->scheduled_time) * 1e3 < p99) continue;
    total_seconds += record->sent_time - record->scheduled_time;
    ++slow_count;
  }
  return total_seconds * 1e3 / std::max<uint64_t>(slow_count, 1);
}

// The mean milliseconds of the slowest 1% by cause, and the mean cores that waited or were stolen.
NightFigures describe_tail(const ClusterConfig& cluster, const NightMeasurements& night, const NightPeriod& period) {
  NightFigures figures{{"queue_ms", round_figure(compute_tail_queue_ms(night.transactions, period))}};
  auto primary = subtract_metrics(cluster.list_primary_candidates(), period);
  for (const std::string_view cause : kDelayCauseNames) {
    figures[fmt::format("{}_ms", cause)] = round_figure(primary[fmt::format("slow_{}_us", cause)] / 1e3 /
                                                        std::max<uint64_t>(primary["slow_transactions"], 1));
  }
  uint64_t wait_microseconds = 0;
  uint64_t stolen_microseconds = 0;
  for (const NodeConfig& node : cluster.nodes) {
    const auto begin = period.begin.usage.find(node.name);
    const auto end = period.end.usage.find(node.name);
    if (!serves_transactions(node.role) || begin == period.begin.usage.end() || end == period.end.usage.end()) continue;
    // The total falls when a thread ends.
    wait_microseconds += end->second.cpu_wait_microseconds -
                         std::min(begin->second.cpu_wait_microseconds, end->second.cpu_wait_microseconds);
    stolen_microseconds = std::max(
        stolen_microseconds, subtract_counter(end->second.stolen_microseconds, begin->second.stolen_microseconds));
  }
  figures["cpu_wait_cores"] = round_figure(wait_microseconds / 1e6 / period.get_seconds());
  figures["stolen_cores"] = round_figure(stolen_microseconds / 1e6 / period.get_seconds());
  return figures;
}

// The phase of the refresh that ran at time, or else "merge" or "idle".
std::string find_phase_name(const NightMeasurements& night, double time) {
  if (!night.loaded.contains(time)) return "idle";
  for (const LoadRecord& refresh : night.refreshes) {
    const auto phase = refresh.phases_by_end_time.upper_bound(time);
    if (phase != refresh.phases_by_end_time.end()) return kPhaseNames.lower_bound(phase->second)->second;
  }
  return "merge";
}

// One entry for each second.
NightFigures describe_timeline(const ClusterConfig& cluster, const NightMeasurements& night) {
  NightFigures figures = NightFigures::array();
  for (size_t i = 1; i < night.timeline.size(); ++i) {
    const NightPeriod period{night.timeline[i - 1], night.timeline[i]};
    const LatencyDistribution latencies(night.transactions, period.begin.time, period.end.time);
    NightFigures& second = figures.emplace_back();
    second["second"] = std::lround(period.begin.time - night.first_idle.begin.time);
    second["unix_time"] = night.start_unix_time + period.begin.time;
    second["is_loaded"] = night.loaded.contains(period.begin.time);
    second["phase"] = find_phase_name(night, period.end.time);
    second["p50_ms"] = round_figure(latencies.get_percentile(50));
    second["p99_ms"] = round_figure(latencies.get_percentile(99));
    second.update(describe_tail(cluster, night, period));
    for (const auto& [node, status] : period.end.statuses) {
      if (!status || !status->is_active) continue;
      for (const auto& [name, value] : status->metrics) {
        if (name.starts_with("bulk_")) second[name] = value;
      }
    }
  }
  return figures;
}

NightFigures describe_period(const ClusterConfig& cluster, const NightMeasurements& night, const NightPeriod& period) {
  const LatencyDistribution latencies(night.transactions, period.begin.time, period.end.time);
  NightFigures figures{{"seconds", round_figure(period.get_seconds())}};
  for (const auto& [name, percent] : kReportedPercentiles) {
    figures[fmt::format("{}_ms", name)] = round_figure(latencies.get_percentile(percent));
    figures[fmt::format("commit_{}_ms", name)] = round_figure(compute_commit_percentile(cluster, period, percent));
  }
  auto primary = subtract_metrics(cluster.list_primary_candidates(), period);
  figures["page_read_percent"] =
      round_figure(100.0 * primary["transactions_with_page_reads"] / primary["transactions"]);
  figures["tail"] = describe_tail(cluster, night, period);
  return figures;
}

NightFigures describe_roles(const ClusterConfig& cluster, const NightPeriod& period) {
  struct RoleUsage {
    size_t node_count = 0;
    ProcessUsage usage;
  };
  std::map<Role, RoleUsage> roles;
  for (const NodeConfig& node : cluster.nodes) {
    if (!period.end.usage.contains(node.name)) continue;
    const ProcessUsage& end = period.end.usage.at(node.name);
    const ProcessUsage begin =
        period.begin.usage.contains(node.name) ? period.begin.usage.at(node.name) : ProcessUsage();
    RoleUsage& role = roles[node.role];
    ++role.node_count;
    // It is a figure of the whole machine, so the role has that of its worst one.
    role.usage.stolen_microseconds =
        std::max(role.usage.stolen_microseconds, subtract_counter(end.stolen_microseconds, begin.stolen_microseconds));
    role.usage.peak_memory_bytes += end.peak_memory_bytes;
    for (const auto counter : {&ProcessUsage::cpu_microseconds, &ProcessUsage::disk_read_bytes,
                               &ProcessUsage::disk_written_bytes, &ProcessUsage::network_sent_bytes}) {
      role.usage.*counter += subtract_counter(end.*counter, begin.*counter);
    }
  }
  const auto per_second_in_millions = [&](uint64_t total) { return round_figure(total / 1e6 / period.get_seconds()); };
  NightFigures figures = NightFigures::object();
  for (const auto& [role, totals] : roles) {
    figures[std::string(format_role(role))] = {
        {"nodes", totals.node_count},
        {"cores", per_second_in_millions(totals.usage.cpu_microseconds)},
        {"stolen_cores", per_second_in_millions(totals.usage.stolen_microseconds)},
        {"peak_memory_mb", round_figure(totals.usage.peak_memory_bytes / 1e6)},
        {"disk_read_mb_per_second", per_second_in_millions(totals.usage.disk_read_bytes)},
        {"disk_write_mb_per_second", per_second_in_millions(totals.usage.disk_written_bytes)},
        {"network_send_mb_per_second", per_second_in_millions(totals.usage.network_sent_bytes)}};
  }
  return figures;
}

double find_worst_window_p99(const NightMeasurements& night) {
  const NightPeriod& period = night.loaded;
  double worst = 0;
  // The windows slide by one second.
  for (int offset = 0; offset == 0 || offset + kWindowSeconds <= period.get_seconds() + 1; ++offset) {
    const double end_time = std::min(period.begin.time + offset + kWindowSeconds, period.end.time);
    const double begin_time = std::max(end_time - kWindowSeconds, period.begin.time);
    worst = std::max(worst, LatencyDistribution(night.transactions, begin_time, end_time).get_percentile(99));
  }
  return worst;
}

void add_latency_figures(const ClusterConfig& cluster, const NightMeasurements& night, NightFigures& figures) {
  const auto add_comparison = [&](const std::string& name, const auto& compute_p99) {
    const double idle = std::min(compute_p99(night.first_idle), compute_p99(night.second_idle));
    const double loaded = compute_p99(night.loaded);
    figures["idle_" + name + "_ms"] = round_figure(idle);
    figures["loaded_" + name + "_ms"] = round_figure(loaded);
    figures[name + "_ratio"] = round_figure(loaded / idle);
  };
  const auto compute_transaction_p99 = [&](const NightPeriod& period) {
    return LatencyDistribution(night.transactions, period.begin.time, period.end.time).get_percentile(99);
  };
  add_comparison("p99", compute_transaction_p99);
  add_comparison("commit_p99",
                 [&](const NightPeriod& period) { return compute_commit_percentile(cluster, period, 99); });
  // A long and quiet compaction after the last publish lowers the p99 of the whole loaded period, but not this one.
  const double refresh_p99 =
      LatencyDistribution(night.transactions, night.loaded.begin.time, night.refreshes.back().publish.end_time)
          .get_percentile(99);
  figures["refresh_p99_ms"] = round_figure(refresh_p99);
  figures["refresh_p99_ratio"] = round_figure(
      refresh_p99 / std::min(compute_transaction_p99(night.first_idle), compute_transaction_p99(night.second_idle)));
  figures["worst_window_p99_ms"] = round_figure(find_worst_window_p99(night));
  figures["publish_second_p99_ms"] = NightFigures::array();
  for (const LoadRecord& refresh : night.refreshes) {
    const LatencyDistribution latencies(night.transactions, refresh.publish.end_time - 0.5,
                                        refresh.publish.end_time + 0.5);
    figures["publish_second_p99_ms"].push_back(round_figure(latencies.get_percentile(99)));
  }
}

void add_load_figures(const std::vector<LoadRecord>& refreshes, NightFigures& figures) {
  double refreshed_rows = 0;
  double refresh_seconds = 0;
  for (LoadRecord refresh : refreshes) {
    refreshed_rows += refresh.row_count;
    refresh_seconds += refresh.get_seconds();
    NightFigures& seconds = figures["refresh_seconds"].emplace_back();
    seconds["total"] = round_figure(refresh.get_seconds());
    for (const auto& [phase, name] : kPhaseNames) {
      seconds[name] = round_figure(refresh.phase_seconds[phase]);
    }
  }
  figures["load_rows_per_second"] = round_figure(refreshed_rows / refresh_seconds);
}

void add_merge_figures(const ClusterConfig& cluster, const NightMeasurements& night, NightFigures& figures) {
  double refreshed_rows = 0;
  for (const LoadRecord& refresh : night.refreshes) refreshed_rows += refresh.row_count;
  const auto count_merged_bytes = [&](const NightPeriod& period) {
    return subtract_metrics(cluster.list_nodes(Role::kPageServer), period)["merged_bytes"];
  };
  figures["load_rows_per_second_with_merges"] =
      round_figure(refreshed_rows / (night.after_merges.time - night.loaded.begin.time));
  figures["merged_bytes"] = count_merged_bytes(night.loaded);
  figures["deferred_merged_bytes"] = count_merged_bytes({night.loaded.end, night.second_idle.end});
}

void add_scan_figures(uint64_t table_rows, const std::vector<QueryRecord>& queries, const NightPeriod& period,
                      NightFigures& figures) {
  size_t query_count = 0;
  std::vector<float> query_seconds;
  for (const QueryRecord& query : queries) {
    query_count += period.contains(query.end_time);
    query_seconds.push_back(static_cast<float>(query.end_time - query.begin_time));
  }
  const LatencyDistribution durations(std::move(query_seconds));
  figures["scan_rows_per_second"] = round_figure(table_rows * query_count / period.get_seconds());
  figures["completed_queries"] = query_count;
  figures["median_query_seconds"] = round_figure(durations.get_percentile(50));
  figures["slowest_query_seconds"] = round_figure(durations.get_percentile(100));
}

NightFigures describe_faults(const NightMeasurements& night) {
  NightFigures figures = NightFigures::array();
  for (const FaultRecord& fault : night.faults) {
    const LatencyDistribution latencies(night.transactions, fault.begin_time, fault.begin_time + kWindowSeconds);
    const double recovery_time = fault.recovery_time.value_or(kInfinity);
    const LatencyDistribution recovery_latencies(night.transactions, fault.begin_time, recovery_time);
    figures.push_back({{"role", format_role(fault.role)},
                       {"nodes", fault.nodes.size()},
                       {"begin_seconds", round_figure(fault.begin_time - night.first_idle.begin.time)},
                       {"p99_ms", round_figure(latencies.get_percentile(99))},
                       {"max_ms", round_figure(latencies.get_percentile(100))},
                       {"recovery_seconds", round_figure(recovery_time - fault.begin_time)},
                       {"recovery_p99_ms", round_figure(recovery_latencies.get_percentile(99))}});
  }
  return figures;
}

void add_night_figures(const ClusterConfig& cluster, const NightOptions& options, const NightMeasurements& night,
                       NightFigures& figures) {
  // Counted by end time: the arrivals of an overloaded period commit too, but later.
  const auto committed_count = std::ranges::count_if(night.transactions, [&](const TransactionRecord& record) {
    return record.outcome == TransactionOutcome::kCommitted && night.loaded.contains(record.end_time);
  });
  figures["offered_rate"] = round_figure(night.offered_rate);
  figures["achieved_rate"] = round_figure(committed_count / night.loaded.get_seconds());
  add_latency_figures(cluster, night, figures);
  add_load_figures(night.refreshes, figures);
  add_merge_figures(cluster, night, figures);
  add_scan_figures(options.table_rows, night.queries, night.loaded, figures);

  // Measured before the transactions' own rows and events weigh on it.
  const size_t copy_count = std::min<size_t>(cluster.list_primary_candidates().front()->settings.replica_count,
                                             cluster.list_nodes(Role::kPageServer).size());
  const double stored_bytes = add_up_page_server_metric(cluster, night.first_idle.begin, "stored_bytes");
  const double final_bytes = add_up_page_server_metric(cluster, night.second_idle.end, "stored_bytes");
  figures["stored_bytes_per_row"] = round_figure(stored_bytes / copy_count / options.table_rows);
  figures["final_stored_bytes_per_row"] = round_figure(final_bytes / copy_count / night.final_row_count);
  figures["page_cache_percent"] = round_figure(
      100 * add_up_page_server_metric(cluster, night.first_idle.begin, "cache_capacity_bytes") / stored_bytes);
  figures["periods"] = {{"idle_before", describe_period(cluster, night, night.first_idle)},
                        {"loaded", describe_period(cluster, night, night.loaded)},
                        {"idle_after", describe_period(cluster, night, night.second_idle)}};
  figures["idle_roles"] = describe_roles(cluster, night.first_idle);
  figures["loaded_roles"] = describe_roles(cluster, night.loaded);
  figures["faults"] = describe_faults(night);
  figures["timeline"] = describe_timeline(cluster, night);
}

}  // namespace

NightFigures round_figure(double value) {
  if (!std::isfinite(value)) return nullptr;
  return value >= 1000 ? NightFigures(std::llround(value)) : NightFigures(std::stod(fmt::format("{:.4g}", value)));
}

LatencyDistribution::LatencyDistribution(const TransactionHistory& history, double begin_time, double end_time) {
  auto record = std::ranges::lower_bound(history, begin_time, {}, &TransactionRecord::scheduled_time);
  for (; record != history.end() && record->scheduled_time < end_time; ++record) {
    const bool is_committed = record->outcome == TransactionOutcome::kCommitted;
    latencies_.push_back(is_committed ? static_cast<float>((record->end_time - record->scheduled_time) * 1e3)
                                      : kInfinity);
  }
  std::ranges::sort(latencies_);
}

double LatencyDistribution::get_percentile(double percent) const {
  if (latencies_.empty()) return 0;
  const auto rank = static_cast<size_t>(std::ceil(latencies_.size() * percent / 100));
  return latencies_[std::clamp<size_t>(rank, 1, latencies_.size()) - 1];
}

NightFigures compute_figures(const ClusterConfig& cluster, const NightOptions& options,
                             const NightMeasurements& night) {
  NightFigures figures{{"table_rows", options.table_rows},
                       {"analysts", options.analyst_count},
                       {"refreshes", options.refresh_count},
                       {"initial_load_rows_per_second", round_figure(options.table_rows / night.initial_load_seconds)}};
  for (const auto& [name, problems] : {std::pair("wrong_answers", &night.wrong_answers),
                                       {"failed_transactions", &night.failed_transactions},
                                       {"failed_queries", &night.failed_queries},
                                       {"failed_loads", &night.failed_loads}}) {
    figures[name] = problems->count;
    if (problems->count > 0) figures[fmt::format("first_of_{}", name)] = problems->first_message;
  }
  if (options.refresh_count > 0) add_night_figures(cluster, options, night, figures);
  if (options.measures_alone) {
    NightFigures& alone = figures["alone"];
    add_load_figures({night.refresh_alone}, alone);
    add_scan_figures(options.table_rows, night.queries_alone, night.scans_alone, alone);
    alone["load_roles"] = describe_roles(cluster, night.load_alone);
    alone["scan_roles"] = describe_roles(cluster, night.scans_alone);
  }
  return figures;
}

}  // namespace sidedb
