// Turns a night's measurements into its figures, and presents them.
#pragma once

#include <nlohmann/json.hpp>

#include "bench/booking_night.h"

namespace sidedb {

// docs/benchmarks.md describes the keys. An infinite latency is null.
using NightFigures = nlohmann::ordered_json;

NightFigures compute_figures(const ClusterConfig& cluster, const NightOptions& options, const NightMeasurements& night);

// Sorted latencies in milliseconds. A transaction that did not commit is infinitely slow.
class LatencyDistribution {
 public:
  // Of the transactions that were scheduled in [begin_time, end_time). history is sorted by that time.
  LatencyDistribution(const TransactionHistory& history, double begin_time, double end_time);

  // Zero if there were no transactions.
  double get_percentile(double percent) const;

 private:
  std::vector<float> latencies_;
};

std::string format_text_report(const NightFigures& figures);
// A self-contained page with the text report and a chart of latency over time.
std::string format_html_report(const NightFigures& figures, const NightMeasurements& night);

}  // namespace sidedb
