#include "bench/network_benchmark.h"

#include "bench/relay_benchmark.h"
#include "bench/task_dispatcher.h"
#include "runtime/system_environment.h"

namespace sidedb {
namespace {

constexpr Duration kEchoTimeout = 5s;

// Sends each message to all log nodes, on a fixed schedule, and times it until a majority has answered.
class RoundTripMeasurement {
 public:
  RoundTripMeasurement(const ClusterConfig& cluster, const NetworkOptions& options)
      : log_nodes_(cluster.list_nodes(Role::kLogNode)),
        options_(options),
        request_{std::string(options.message_bytes, '\0')} {}

  // In milliseconds. A message that no majority answers is infinitely slow.
  Task<std::vector<float>> measure_latencies() {
    co_await time_message();  // opens the connections
    latencies_.clear();
    const TimePoint start_time = get_monotonic_time();
    const auto message_count = static_cast<size_t>(std::ceil(options_.rate * options_.seconds));
    for (size_t i = 0; i < message_count; ++i) {
      co_await sleep_for(start_time + Duration(static_cast<int64_t>(i * 1e9 / options_.rate)) - get_monotonic_time());
      spawn(time_message());
    }
    while (latencies_.size() < message_count) co_await sleep_for(10ms);
    co_return std::move(latencies_);
  }

 private:
  Task<float> time_call(const NodeConfig& node) {
    const TimePoint start_time = get_monotonic_time();
    if (!co_await channels_.get_channel(node.get_rpc_address()).call(request_, kEchoTimeout)) co_return INFINITY;
    co_return std::chrono::duration<float, std::milli>(get_monotonic_time() - start_time).count();
  }

  Task<> time_message() {
    std::vector<Task<float>> calls;
    calls.reserve(log_nodes_.size());
    for (const NodeConfig* node : log_nodes_) calls.push_back(time_call(*node));
    std::vector<float> latencies = co_await wait_for_all(std::move(calls));
    std::ranges::sort(latencies);
    latencies_.push_back(latencies.at(latencies.size() / 2));
  }

  std::vector<const NodeConfig*> log_nodes_;
  const NetworkOptions& options_;
  Echo request_;
  RpcChannelPool channels_;
  std::vector<float> latencies_;
};

void add_percentiles(std::string_view prefix, const LatencyDistribution& latencies, NightFigures& figures) {
  for (const auto& [name, percent] : kReportedPercentiles) {
    figures[fmt::format("{}_{}_ms", prefix, name)] = round_figure(latencies.get_percentile(percent));
  }
}

NightFigures measure_relay(const ClusterConfig& cluster, const NetworkOptions& options, EventLoop& loop) {
  RelayLatencies latencies =
      run_synchronously(loop, [&] { return run_relay(cluster, options.relay_rate, options.seconds); });
  NightFigures figures{{"relay_transactions", latencies.transactions.size()}};
  add_percentiles("relay", LatencyDistribution(std::move(latencies.transactions)), figures);
  add_percentiles("relay_commit", LatencyDistribution(std::move(latencies.commits)), figures);
  return figures;
}

}  // namespace

Result<NightFigures> measure_network(const ClusterConfig& cluster, const NetworkOptions& options, EventLoop& loop) {
  if (options.relay_rate > 0) return measure_relay(cluster, options, loop);
  const LatencyDistribution latencies(run_synchronously(loop, [&]() -> Task<std::vector<float>> {
    RoundTripMeasurement measurement(cluster, options);
    co_return co_await measurement.measure_latencies();
  }));
  NightFigures figures;
  add_percentiles("round_trip", latencies, figures);
  TaskDispatcher dispatcher(cluster, loop);
  for (const bool is_upload : {false, true}) {
    SIDEDB_ASSIGN(const double bytes_per_second,
                  dispatcher.measure_bandwidth({is_upload, static_cast<uint64_t>(options.seconds * 1e3)}));
    figures[is_upload ? "upload_mb_per_second" : "download_mb_per_second"] = round_figure(bytes_per_second / 1e6);
  }
  return figures;
}

}  // namespace sidedb
