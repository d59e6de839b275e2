#include "monitoring/prometheus_format.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <boost/pfr/core.hpp>
#include <boost/pfr/core_name.hpp>

namespace sidedb {
namespace {

constexpr std::array<uint64_t, 19> kBucketMicroseconds = {
    250,    500,    750,    1'000,  1'500,   2'000,   3'000,   5'000,     7'500,     10'000,
    15'000, 20'000, 30'000, 50'000, 100'000, 250'000, 500'000, 1'000'000, 10'000'000};

// Counts by the upper bound of their bucket, in microseconds.
using Histogram = std::map<uint64_t, uint64_t>;

std::string format_label(std::string_view name, std::string_view value) {
  return fmt::format(R"({}="{}",)", name, absl::StrReplaceAll(value, {{"\\", "\\\\"}, {"\"", "\\\""}, {"\n", "\\n"}}));
}

class SampleWriter {
 public:
  explicit SampleWriter(const NodeMetrics& metrics)
      : node_labels_(format_label("node", metrics.name) + format_label("role", metrics.role)) {
    node_labels_.pop_back();
  }

  void add_sample(std::string name, auto value, std::string_view label = {}) {
    std::ranges::replace_if(name, [](char character) { return !absl::ascii_isalnum(character); }, '_');
    text_ += fmt::format("sidedb_{}{{{}{}}} {}\n", name, label, node_labels_, value);
  }

  void add_histogram(const std::string& name, const Histogram& histogram) {
    text_ += fmt::format("# TYPE sidedb_{} histogram\n", name);
    const auto count_values = [&](uint64_t maximum_microseconds) {
      uint64_t total_count = 0;
      for (const auto& [microseconds, count] : histogram)
        total_count += microseconds <= maximum_microseconds ? count : 0;
      return total_count;
    };
    for (const uint64_t bound : kBucketMicroseconds) {
      add_sample(name + "_bucket", count_values(bound), format_label("le", fmt::to_string(bound / 1e6)));
    }
    add_sample(name + "_bucket", count_values(UINT64_MAX), format_label("le", "+Inf"));
    add_sample(name + "_count", count_values(UINT64_MAX));
    double total_seconds = 0;
    for (const auto& [microseconds, count] : histogram) total_seconds += microseconds / 1e6 * count;
    add_sample(name + "_sum", total_seconds);
  }

  void add_health(const CandidateHealth& health) {
    add_sample("stalled_percent", health.stalled_percent);
    for (const auto* round_trips : {&health.page_server_round_trips_us, &health.log_node_round_trips_us}) {
      for (const auto& [peer, microseconds] : *round_trips) {
        add_sample("peer_round_trip_seconds", microseconds / 1e6, format_label("peer", peer));
      }
    }
    for (const NodeName& peer : health.unreachable_page_servers)
      add_sample("peer_unreachable", 1, format_label("peer", peer));
  }

  std::string take_text() { return std::move(text_); }

 private:
  std::string node_labels_;
  std::string text_;
};

}  // namespace

std::string format_prometheus_text(const NodeMetrics& metrics) {
  SampleWriter writer(metrics);
  writer.add_sample("active", int{metrics.status.is_active});
  writer.add_sample("recovering", int{metrics.status.is_recovering});
  std::map<std::string, Histogram> histograms;
  for (const auto& [name, value] : metrics.status.metrics) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(name, "_us_le_");
    if (uint64_t bound = 0; absl::SimpleAtoi(parts.second, &bound)) {
      histograms[parts.first + "_seconds"][bound] = value;
    } else if (std::string_view error_class = name; absl::ConsumePrefix(&error_class, "sql_errors_class_")) {
      writer.add_sample("sql_errors_by_class", value, format_label("class", error_class));
    } else {
      writer.add_sample(name, value);
    }
  }
  for (const auto& [name, histogram] : histograms) writer.add_histogram(name, histogram);
  boost::pfr::for_each_field(metrics.usage, [&](uint64_t value, size_t index) {
    writer.add_sample(fmt::format("process_{}", boost::pfr::names_as_array<ProcessUsage>()[index]), value);
  });
  if (metrics.health) writer.add_health(*metrics.health);
  return writer.take_text();
}

}  // namespace sidedb
