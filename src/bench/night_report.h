// Turns a night's measurements into its figures, and presents them.
#pragma once

#include <nlohmann/json.hpp>

#include "bench/booking_night.h"

namespace sidedb {

// docs/benchmarks.md describes the keys. An infinite latency is null.
using NightFigures = nlohmann::ordered_json;

constexpr auto kReportedPercentiles =
    std::to_array<std::pair<std::string_view, double>>({{"p50", 50}, {"p99", 99}, {"p999", 99.9}, {"max", 100}});

// Rounds to four significant digits, and to an integer from 1,000.
NightFigures round_figure(double value);

NightFigures compute_figures(const ClusterConfig& cluster, const NightOptions& options, const NightMeasurements& night);

// Sorted latencies in milliseconds. A transaction that did not commit is infinitely slow.
class LatencyDistribution {
 public:
  // Of the transactions that were scheduled in [begin_time, end_time). history is sorted by that time.
  LatencyDistribution(const TransactionHistory& history, double begin_time, double end_time);
  explicit LatencyDistribution(std::vector<float> latencies) : latencies_(std::move(latencies)) {
    std::ranges::sort(latencies_);
  }

  // Zero if there were no transactions.
  double get_percentile(double percent) const;

 private:
  std::vector<float> latencies_;
};

std::string format_text_report(const NightFigures& figures);
// An SVG image of each second's median and p99 transaction latency; empty if no transactions ran.
std::string format_latency_chart(const NightMeasurements& night);
// A self-contained page with the text report and a chart of latency over time.
std::string format_html_report(const NightFigures& figures, const NightMeasurements& night);

}  // namespace sidedb
