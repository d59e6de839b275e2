// The chart of night_report.h.
#include <cmath>

#include "bench/night_report.h"

namespace sidedb {
namespace {

constexpr double kLeft = 70, kRight = 950, kTop = 30, kBottom = 330;
constexpr double kLowestMilliseconds = 0.1, kHighestMilliseconds = 1e4;
constexpr std::string_view kMedianColor = "#1d4ed8", kP99Color = "#c2410c";

// The latency axis is logarithmic, and spans whole powers of ten.
class LatencyChart {
 public:
  explicit LatencyChart(const NightMeasurements& night)
      : night_(night), begin_time_(night.first_idle.begin.time), seconds_(night.second_idle.end.time - begin_time_) {
    for (int second = 0; second + 1 <= seconds_; ++second) {
      const LatencyDistribution latencies(night.transactions, begin_time_ + second, begin_time_ + second + 1);
      medians_.push_back(std::clamp(latencies.get_percentile(50), kLowestMilliseconds, kHighestMilliseconds));
      p99s_.push_back(std::clamp(latencies.get_percentile(99), kLowestMilliseconds, kHighestMilliseconds));
    }
  }

  std::string format_svg() && {
    if (medians_.empty()) return "";
    lowest_exponent_ = static_cast<int>(std::floor(std::log10(std::ranges::min(medians_))));
    highest_exponent_ = static_cast<int>(std::floor(std::log10(std::ranges::max(p99s_)))) + 1;
    const NightPeriod& loaded = night_.loaded;
    svg_ = fmt::format(
        R"(<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 960 370" font-family="sans-serif" font-size="13" )"
        R"(role="img" aria-label="Transaction latency over time"><rect width="960" height="370" fill="#fff"/>)"
        R"(<rect x="{:.0f}" y="{}" width="{:.0f}" height="{}" fill="#f4efe2"/>)",
        get_x(loaded.begin.time), kTop, get_x(loaded.end.time) - get_x(loaded.begin.time), kBottom - kTop);
    add_axes();
    for (const LoadRecord& refresh : night_.refreshes) add_marker(refresh.publish.end_time, "4");
    double label_y = kTop;
    for (const FaultRecord& fault : night_.faults) {
      add_marker(fault.begin_time, "1 2");
      add_label(get_x(fault.begin_time) + 3, label_y += 15, "start", fmt::format("{} down", format_role(fault.role)));
    }
    add_series(medians_, kMedianColor);
    add_series(p99s_, kP99Color);
    add_label(kLeft, kTop - 10, "start",
              fmt::format(R"(<tspan fill="{}">p99</tspan> and <tspan fill="{}">median</tspan> of each second. )"
                          "Shaded: refreshes, scans and compaction. Dashed: publishes.",
                          kP99Color, kMedianColor));
    return svg_ + "</svg>\n";
  }

 private:
  double get_x(double time) const { return kLeft + (time - begin_time_) / seconds_ * (kRight - kLeft); }
  double get_y(double milliseconds) const {
    return kBottom -
           (std::log10(milliseconds) - lowest_exponent_) / (highest_exponent_ - lowest_exponent_) * (kBottom - kTop);
  }

  void add_label(double x, double y, std::string_view anchor, const std::string& text) {
    svg_ += fmt::format(R"(<text x="{:.0f}" y="{:.0f}" text-anchor="{}">{}</text>)", x, y, anchor, text);
  }

  void add_axes() {
    for (int exponent = lowest_exponent_; exponent <= highest_exponent_; ++exponent) {
      for (const int factor : {1, 2, 5}) {
        if (factor > 1 && exponent == highest_exponent_) break;
        const double milliseconds = factor * std::pow(10, exponent);
        svg_ += fmt::format(R"(<path d="M{} {:.0f}H{}" stroke="#ddd"/>)", kLeft, get_y(milliseconds), kRight);
        add_label(kLeft - 6, get_y(milliseconds) + 4, "end", fmt::format("{:g} ms", milliseconds));
      }
    }
    for (int tick = 0; tick < seconds_; tick += 10 * static_cast<int>(1 + seconds_ / 120)) {
      add_label(get_x(begin_time_ + tick), kBottom + 20, "middle", fmt::format("{} s", tick));
    }
  }

  void add_marker(double time, std::string_view dash_pattern) {
    svg_ += fmt::format(R"(<path d="M{:.0f} {}V{}" stroke="#555" stroke-dasharray="{}"/>)", get_x(time), kTop, kBottom,
                        dash_pattern);
  }

  void add_series(const std::vector<double>& values, std::string_view color) {
    std::string points;
    for (size_t second = 0; second < values.size(); ++second) {
      points += fmt::format("{:.1f},{:.1f} ", get_x(begin_time_ + second + 0.5), get_y(values[second]));
    }
    svg_ += fmt::format(R"(<polyline points="{}" fill="none" stroke="{}" stroke-width="1.5"/>)", points, color);
  }

  const NightMeasurements& night_;
  const double begin_time_;
  const double seconds_;
  std::vector<double> medians_;  // by second, as is p99s_
  std::vector<double> p99s_;
  int lowest_exponent_ = 0;
  int highest_exponent_ = 0;
  std::string svg_;
};

}  // namespace

std::string format_latency_chart(const NightMeasurements& night) { return LatencyChart(night).format_svg(); }

}  // namespace sidedb
