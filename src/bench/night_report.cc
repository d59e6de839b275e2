// The text and HTML forms of night_report.h.
#include "bench/night_report.h"

#include <absl/strings/str_replace.h>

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

std::string format_line(std::string_view label, const std::string& text) {
  return fmt::format("{:<22}{}\n", label, text);
}

std::string format_bulk_lines(const NightFigures& figures, const std::string& label_suffix) {
  const auto get = [&](const char* key) { return format_figure(figures[key]); };
  std::string seconds;
  for (const NightFigures& refresh : figures["refresh_seconds"]) seconds += format_figure(refresh["total"]) + " ";
  return format_line("Refreshes" + label_suffix, fmt::format("{} rows/s; {}s", get("load_rows_per_second"), seconds)) +
         format_line("Scans" + label_suffix,
                     fmt::format("{} rows/s; {} queries, the slowest {} s", get("scan_rows_per_second"),
                                 get("completed_queries"), get("slowest_query_seconds")));
}

// One line for each of rows, which have the keys of describe_tail(). The lock column adds up the kinds of row lock
// waits.
std::string format_tail_table(std::string_view title, NightFigures rows) {
  for (NightFigures& row : rows) {
    double lock_ms = 0;
    for (const auto& [key, value] : row.items()) lock_ms += key.starts_with("lock_") ? value.get<double>() : 0;
    row["lock_ms"] = lock_ms;
  }
  return format_table(title, rows,
                      {{"p99", "p99_ms"},
                       {"queue", "queue_ms"},
                       {"execution", "execution_ms"},
                       {"client", "client_ms"},
                       {"miss", "miss_ms"},
                       {"log", "log_ms"},
                       {"publish", "publish_ms"},
                       {"row lock", "lock_ms"},
                       {"CPU wait", "cpu_wait_cores"},
                       {"stolen", "stolen_cores"}});
}

std::string format_period_tails(const NightFigures& figures) {
  NightFigures rows;
  for (const auto& [name, period] : figures["periods"].items()) {
    rows[name] = period["tail"];
    rows[name]["p99_ms"] = period["p99_ms"];
  }
  return format_tail_table("Slowest 1%, ms", rows);
}

std::string format_timeline(const NightFigures& figures) {
  NightFigures rows = NightFigures::object();
  for (const NightFigures& second : figures.value("timeline", NightFigures::array())) {
    rows[fmt::format("second {}{}", second["second"].get<int64_t>(), second["is_loaded"] ? ", loaded" : "")] = second;
  }
  return rows.empty() ? "" : format_tail_table("Slowest 1%, ms", rows);
}

std::string format_night_sections(const NightFigures& figures) {
  const auto get = [&](const char* key) { return format_figure(figures[key]); };
  std::string report = format_line(
      "Transaction p99",
      fmt::format("{} ms loaded / {} ms idle = {}", get("loaded_p99_ms"), get("idle_p99_ms"), get("p99_ratio")));
  report += format_line("Commit p99", fmt::format("{} ms loaded / {} ms idle = {}", get("loaded_commit_p99_ms"),
                                                  get("idle_commit_p99_ms"), get("commit_p99_ratio")));
  std::string publish_figures;
  for (const NightFigures& value : figures["publish_second_p99_ms"]) publish_figures += format_figure(value) + " ";
  report += format_line("During refreshes, p99",
                        fmt::format("{} ms = {} times idle", get("refresh_p99_ms"), get("refresh_p99_ratio")));
  report += format_line("Worst 10 s, p99", get("worst_window_p99_ms") + " ms");
  report += format_line("Publish seconds, p99", publish_figures + "ms");
  report +=
      format_line("Transactions", fmt::format("{}/s while loaded, of {}/s", get("achieved_rate"), get("offered_rate")));
  report += format_bulk_lines(figures, "");
  report += format_line("Merges", fmt::format("{} bytes; with them, refreshes ran at {} rows/s", get("merged_bytes"),
                                              get("load_rows_per_second_with_merges")));
  report += format_line("Storage", fmt::format("{} bytes per row and copy, {} at the end; page caches hold {}%",
                                               get("stored_bytes_per_row"), get("final_stored_bytes_per_row"),
                                               get("page_cache_percent")));
  report += format_table("Latency, ms", figures["periods"],
                         {{"p50", "p50_ms"},
                          {"p99", "p99_ms"},
                          {"p99.9", "p999_ms"},
                          {"maximum", "max_ms"},
                          {"commit p99", "commit_p99_ms"},
                          {"miss %", "page_read_percent"},
                          {"seconds", "seconds"}});
  report += format_period_tails(figures);
  report += format_table("Resources, loaded", figures["loaded_roles"],
                         {{"nodes", "nodes"},
                          {"cores", "cores"},
                          {"stolen", "stolen_cores"},
                          {"peak MB", "peak_memory_mb"},
                          {"read MB/s", "disk_read_mb_per_second"},
                          {"write MB/s", "disk_write_mb_per_second"},
                          {"send MB/s", "network_send_mb_per_second"}});
  if (figures["faults"].empty()) return report;
  return report + format_table("Faults", figures["faults"],
                               {{"role", "role"},
                                {"nodes", "nodes"},
                                {"at second", "begin_seconds"},
                                {"10 s p99", "p99_ms"},
                                {"recovery s", "recovery_seconds"}});
}

}  // namespace

std::string format_text_report(const NightFigures& figures) {
  const auto get = [&](const char* key) { return format_figure(figures[key]); };
  std::string report = fmt::format("Booking night: {} rows, {} analysts, {} refreshes\n\n", get("table_rows"),
                                   get("analysts"), get("refreshes"));
  report += format_line("Wrong answers", get("wrong_answers"));
  report +=
      format_line("Failures", fmt::format("{} transactions, {} queries, {} attempts of loads",
                                          get("failed_transactions"), get("failed_queries"), get("failed_loads")));
  for (const auto& [key, value] : figures.items()) {
    if (key.starts_with("first_of_"))
      report += fmt::format("{}: {}\n", absl::StrReplaceAll(key, {{"_", " "}}), format_figure(value));
  }
  report += format_line("Initial load", get("initial_load_rows_per_second") + " rows/s");
  if (figures.contains("alone")) report += format_bulk_lines(figures["alone"], " alone");
  if (figures.contains("periods")) report += format_night_sections(figures);
  return report;
}

std::string format_html_report(const NightFigures& figures, const NightMeasurements& night) {
  return fmt::format(
      R"(<!doctype html>
<html lang="en"><meta charset="utf-8"><title>SideDB booking night</title>
<body style="font: 14px sans-serif; max-width: 1240px; margin: 2em auto"><h1>SideDB booking night</h1>
{}
<pre>{}</pre></body></html>
)",
      format_latency_chart(night),
      absl::StrReplaceAll(format_text_report(figures) + format_timeline(figures), {{"&", "&amp;"}, {"<", "&lt;"}}));
}

}  // namespace sidedb
