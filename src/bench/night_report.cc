// The text and HTML forms of night_report.h.
#include "bench/night_report.h"

#include <absl/strings/str_replace.h>

#include <cmath>

namespace sidedb {
namespace {

std::string format_figure(const NightFigures& value) {
  if (value.is_null()) return "infinite";
  if (value.is_string()) return value;
  if (value.is_number_integer()) return fmt::to_string(fmt::group_digits(value.get<uint64_t>()));
  const double number = value;
  return fmt::format("{:.{}f}", number, number < 10 ? 2 : 1);
}

// One line per entry of rows, with the given columns as (heading, key).
std::string format_table(std::string_view title, const NightFigures& rows,
                         const std::vector<std::pair<std::string_view, std::string>>& columns) {
  std::string table = fmt::format("\n{:<22}", title);
  for (const auto& [heading, key] : columns) table += fmt::format("{:>12}", heading);
  for (const auto& [name, row] : rows.items()) {
    table += fmt::format("\n  {:<20}", absl::StrReplaceAll(name, {{"_", " "}}));
    for (const auto& [heading, key] : columns) table += fmt::format("{:>12}", format_figure(row[key]));
  }
  return table + "\n";
}

// An SVG chart of each second's median and p99, on a logarithmic scale.
std::string format_latency_chart(const NightMeasurements& night) {
  constexpr double kLeft = 70, kRight = 950, kTop = 30, kBottom = 330;
  constexpr int kLowestExponent = -1, kHighestExponent = 4;  // of milliseconds
  const double begin_time = night.first_idle.begin.time;
  const double seconds = night.second_idle.end.time - begin_time;
  const auto get_x = [&](double time) { return kLeft + (time - begin_time) / seconds * (kRight - kLeft); };
  const auto get_y = [&](double milliseconds) {
    const double exponent = std::clamp<double>(std::log10(milliseconds), kLowestExponent, kHighestExponent);
    return kBottom - (exponent - kLowestExponent) / (kHighestExponent - kLowestExponent) * (kBottom - kTop);
  };

  std::string chart = R"(<svg viewBox="0 0 960 370" role="img" aria-label="Transaction latency over time">)";
  const auto add_label = [&](double x, double y, std::string_view anchor, const std::string& text) {
    chart += fmt::format(R"(<text x="{:.0f}" y="{:.0f}" text-anchor="{}">{}</text>)", x, y, anchor, text);
  };
  chart += fmt::format(R"(<rect x="{:.0f}" y="{}" width="{:.0f}" height="{}" fill="#f4efe2"/>)",
                       get_x(night.loaded.begin.time), kTop,
                       get_x(night.loaded.end.time) - get_x(night.loaded.begin.time), kBottom - kTop);
  for (int exponent = kLowestExponent; exponent <= kHighestExponent; ++exponent) {
    const double milliseconds = std::pow(10, exponent);
    chart += fmt::format(R"(<path d="M{} {:.0f}H{}" stroke="#ddd"/>)", kLeft, get_y(milliseconds), kRight);
    add_label(kLeft - 6, get_y(milliseconds) + 4, "end", fmt::format("{:g} ms", milliseconds));
  }
  for (int tick = 0; tick < seconds; tick += 10 * static_cast<int>(1 + seconds / 120)) {
    add_label(get_x(begin_time + tick), kBottom + 20, "middle", fmt::format("{} s", tick));
  }
  for (const LoadRecord& refresh : night.refreshes) {
    const double x = get_x(refresh.publish.end_time);
    chart += fmt::format(R"(<path d="M{:.0f} {}V{}" stroke="#555" stroke-dasharray="4"/>)", x, kTop, kBottom);
  }
  std::string median_points;
  std::string p99_points;
  for (int second = 0; second + 1 <= seconds; ++second) {
    const LatencyDistribution latencies(night.transactions, begin_time + second, begin_time + second + 1);
    const double x = get_x(begin_time + second + 0.5);
    median_points += fmt::format("{:.1f},{:.1f} ", x, get_y(latencies.get_percentile(50)));
    p99_points += fmt::format("{:.1f},{:.1f} ", x, get_y(latencies.get_percentile(99)));
  }
  constexpr std::string_view kLineFormat = R"(<polyline points="{}" fill="none" stroke="{}" stroke-width="2"/>)";
  add_label(kLeft, kTop - 10, "start",
            R"(<tspan fill="#c2410c">p99</tspan> and <tspan fill="#1d4ed8">median</tspan> of each second. )"
            "Shaded: refreshes, scans and compaction. Dashed: publishes.");
  return chart + fmt::format(kLineFormat, median_points, "#1d4ed8") + fmt::format(kLineFormat, p99_points, "#c2410c") +
         "</svg>";
}

}  // namespace

std::string format_text_report(const NightFigures& figures) {
  const auto get = [&](const char* key) { return format_figure(figures[key]); };
  std::string report = fmt::format("Booking night: {} rows, {} transactions/s, {} analysts, {} refreshes\n\n",
                                   get("table_rows"), get("offered_rate"), get("analysts"), get("refreshes"));
  const auto add_line = [&](std::string_view label, const std::string& text) {
    report += fmt::format("{:<22}{}\n", label, text);
  };
  add_line("Transaction p99",
           fmt::format("{} ms loaded / {} ms idle = {}", get("loaded_p99_ms"), get("idle_p99_ms"), get("p99_ratio")));
  add_line("Commit p99", fmt::format("{} ms loaded / {} ms idle = {}", get("loaded_commit_p99_ms"),
                                     get("idle_commit_p99_ms"), get("commit_p99_ratio")));
  std::string publish_figures;
  for (const NightFigures& value : figures["publish_second_p99_ms"]) publish_figures += format_figure(value) + " ";
  add_line("Worst 10 s, p99", get("worst_window_p99_ms") + " ms");
  add_line("Publish seconds, p99", publish_figures + "ms");
  add_line("Transactions",
           fmt::format("{}/s while loaded; {} failed", get("achieved_rate"), get("failed_transactions")));
  add_line("Loads", fmt::format("{} rows/s in refreshes; {} rows/s initially", get("load_rows_per_second"),
                                get("initial_load_rows_per_second")));
  add_line("Scans", fmt::format("{} rows/s; {} queries, the slowest {} s; {} failed", get("scan_rows_per_second"),
                                get("completed_queries"), get("slowest_query_seconds"), get("failed_queries")));
  add_line("Storage",
           fmt::format("{} bytes per row and copy, {} at the end; page caches hold {}%", get("stored_bytes_per_row"),
                       get("final_stored_bytes_per_row"), get("page_cache_percent")));
  add_line("Wrong answers", get("wrong_answers"));
  for (const auto& [key, value] : figures.items()) {
    if (key.starts_with("first_of_"))
      report += fmt::format("{}: {}\n", absl::StrReplaceAll(key, {{"_", " "}}), format_figure(value));
  }
  report += format_table("Latency, ms", figures["periods"],
                         {{"p50", "p50_ms"},
                          {"p99", "p99_ms"},
                          {"p99.9", "p999_ms"},
                          {"maximum", "max_ms"},
                          {"commit p99", "commit_p99_ms"},
                          {"miss %", "page_read_percent"},
                          {"seconds", "seconds"}});
  report += format_table("Resources, loaded", figures["loaded_roles"],
                         {{"nodes", "nodes"},
                          {"cores", "cores"},
                          {"peak MB", "peak_memory_mb"},
                          {"read MB/s", "disk_read_mb_per_second"},
                          {"write MB/s", "disk_write_mb_per_second"},
                          {"send MB/s", "network_send_mb_per_second"}});
  return report;
}

std::string format_html_report(const NightFigures& figures, const NightMeasurements& night) {
  return fmt::format(R"(<!doctype html>
<html lang="en"><meta charset="utf-8"><title>SideDB booking night</title>
<body style="font: 14px sans-serif; max-width: 960px; margin: 2em auto"><h1>SideDB booking night</h1>
{}
<pre>{}</pre></body></html>
)",
                     format_latency_chart(night),
                     absl::StrReplaceAll(format_text_report(figures), {{"&", "&amp;"}, {"<", "&lt;"}}));
}

}  // namespace sidedb
