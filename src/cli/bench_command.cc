#include "cli/bench_command.h"

#include "bench/network_benchmark.h"
#include "bench/night_report.h"
#include "cli/load_command.h"
#include "common/diagnostics.h"
#include "runtime/file_system.h"

namespace sidedb {
namespace {

struct NightArguments {
  NightOptions options;
  std::string report_path = "booking-night.html";
  std::string plot_path;
  std::string transaction_log_path;
  std::string unchecked_figures_path;
  bool is_json = false;
};

std::string format_transaction_log(const NightMeasurements& night) {
  constexpr std::array kOutcomeNames = {"committed", "failed", "unknown"};
  std::string text;
  for (const TransactionRecord& record : night.transactions) {
    fmt::format_to(std::back_inserter(text), "{:.6f} {:.6f} {}\n", night.start_unix_time + record.scheduled_time,
                   record.end_time - record.scheduled_time, kOutcomeNames[static_cast<size_t>(record.outcome)]);
  }
  return text;
}

std::string format_json(const NightFigures& figures) {
  return figures.dump(2, ' ', false, NightFigures::error_handler_t::replace);
}

Status run_night(const ClusterConfig& cluster, const NightArguments& arguments) {
  if (arguments.options.refresh_count == 0 && !arguments.options.measures_alone) {
    return make_error(ErrorCode::kInvalidParameterValue, "--refreshes 0 requires --alone");
  }
  LoadDriver* driver =
      run_synchronously(get_main_loop(), [&]() -> Task<LoadDriver*> { co_return &get_load_driver(cluster); });
  NightOptions options = arguments.options;
  if (!arguments.unchecked_figures_path.empty()) {
    options.report_before_final_check = [&](const NightMeasurements& night) {
      const Status status =
          replace_file(get_system_file_system(), std::filesystem::absolute(arguments.unchecked_figures_path),
                       format_json(compute_figures(cluster, arguments.options, night)));
      if (!status) print_diagnostic("cannot write --unchecked-figures: {}\n", status.get_error().message);
    };
  }
  SIDEDB_ASSIGN(const NightMeasurements night, run_booking_night(cluster, options, get_main_loop(), *driver));
  const NightFigures figures = compute_figures(cluster, arguments.options, night);
  print_output("{}\n", arguments.is_json ? format_json(figures) : format_text_report(figures));
  const std::string report_path = std::filesystem::absolute(arguments.report_path);
  SIDEDB_TRY(replace_file(get_system_file_system(), report_path, format_html_report(figures, night)));
  if (!arguments.plot_path.empty()) {
    SIDEDB_TRY(replace_file(get_system_file_system(), std::filesystem::absolute(arguments.plot_path),
                            format_latency_chart(night)));
  }
  if (!arguments.transaction_log_path.empty()) {
    SIDEDB_TRY(replace_file(get_system_file_system(), std::filesystem::absolute(arguments.transaction_log_path),
                            format_transaction_log(night)));
  }
  std::fflush(stdout);
  print_diagnostic("The report with latency over time is {}\n", report_path);
  if (night.wrong_answers.count == 0) return Ok{};
  return make_error(ErrorCode::kDataCorrupted, "{} wrong answers; the first: {}", night.wrong_answers.count,
                    night.wrong_answers.first_message);
}

void add_night_command(CLI::App& bench) {
  const auto arguments = std::make_shared<NightArguments>();
  NightOptions& options = arguments->options;
  CLI::App* command =
      bench.add_subcommand("booking-night", "Run bookings beside refreshes and analysts, and check every answer");
  command->option_defaults()->always_capture_default();
  command->add_option("--table-rows", options.table_rows, "Initial rows of shipments")
      ->check(CLI::Range(uint64_t{1000}, kMaximumTableRows));
  command->add_option("--rate", options.rate, "Transactions per second")->check(CLI::Range(1.0, 1e7));
  command
      ->add_option("--minimum-rate", options.minimum_rate,
                   "Repeat an overloaded idle period, at rates down to this one")
      ->check(CLI::Range(1.0, 1e7));
  command->add_option("--analysts", options.analyst_count, "Concurrent analysts")->check(CLI::Range(0, 1000));
  command->add_option("--refreshes", options.refresh_count, "Consecutive refreshes; 0 runs only the part of --alone")
      ->check(CLI::Range(kMaximumRefreshId - 1));
  command->add_option("--connections", options.connection_count, "Connections of the booking client")
      ->check(CLI::Range(1, 50'000));
  command->add_option("--idle-seconds", options.idle_seconds, "Length of each idle period")
      ->check(CLI::Range(1.0, 86'400.0));
  command->add_flag("--interactive", options.is_interactive, "Send one statement per round trip");
  command->add_flag("--gateway", options.uses_gateway, "Send the transactions through the gateway");
  command
      ->add_option("--transaction-log", arguments->transaction_log_path,
                   "Also write each transaction's scheduled Unix time, seconds of latency and outcome")
      ->type_name("FILE");
  command
      ->add_option("--unchecked-figures", arguments->unchecked_figures_path,
                   "Also write the figures as JSON before the final check")
      ->type_name("FILE");
  command->add_flag("--limit-input-disk", options.limits_input_disk,
                    "Generate each refresh just before its load, and remove the previous one");
  command->add_flag("--alone", options.measures_alone,
                    "Also time the analysts, and one more refresh, with nothing else running");
  command->add_option("--plot", arguments->plot_path, "Also write the report's chart as SVG")->type_name("FILE");
  command->add_option("--report", arguments->report_path, "The HTML report")->type_name("FILE");
  command->add_flag("--json", arguments->is_json, "Print the figures as one JSON object");
  set_cluster_action(*command, [arguments](const ClusterConfig& cluster) { return run_night(cluster, *arguments); });
}

void add_network_command(CLI::App& bench) {
  const auto options = std::make_shared<NetworkOptions>();
  CLI::App* command = bench.add_subcommand(
      "network", "Measure round trips from this machine to the log nodes, and the bandwidth of the page servers");
  command->option_defaults()->always_capture_default();
  command->add_option("--rate", options->rate, "Messages per second to each log node")->check(CLI::Range(1.0, 1e5));
  command->add_option("--message-bytes", options->message_bytes, "Size of a message")
      ->check(CLI::Range(kMaximumEchoBytes));
  command->add_option("--seconds", options->seconds, "Length of each measurement")
      ->check(CLI::Range(0.1, kMaximumTransferMilliseconds / 1e3));
  command
      ->add_option("--relay", options->relay_rate,
                   "Instead, send the messages of this many bookings per second, without their work")
      ->type_name("RATE")
      ->check(CLI::Range(1.0, 2e5));
  set_cluster_action(*command, [options](const ClusterConfig& cluster) -> Status {
    SIDEDB_ASSIGN(const NightFigures figures, measure_network(cluster, *options, get_main_loop()));
    print_output("{}\n", figures.dump(2));
    return Ok{};
  });
}

Status write_standard_output(std::string_view bytes) {
  if (std::fwrite(bytes.data(), 1, bytes.size(), stdout) == bytes.size() && std::fflush(stdout) == 0) return Ok{};
  return make_error(ErrorCode::kIoError, "cannot write to standard output: {}", std::generic_category().message(errno));
}

void add_generate_command(CLI::App& bench) {
  CLI::App* generate = bench.add_subcommand("generate", "Write the booking night's rows as CSV to standard output");
  generate->require_subcommand(1);
  set_command_action(*generate->add_subcommand("voyages", "All voyages"),
                     [] { return write_voyages_csv(write_standard_output); });

  struct Arguments {
    ShipmentSet set;
    uint64_t part_index = 0;
    uint64_t part_count = 1;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* shipments = generate->add_subcommand("shipments", "The initial table or a refresh, or one part of it");
  shipments->add_option("TABLE_ROWS", arguments->set.table_rows, "Rows of the initial table")
      ->required()
      ->check(CLI::Range(kMaximumTableRows));
  shipments->add_option("REFRESH_ID", arguments->set.refresh_id, "0 (default) for the initial table");
  shipments->add_option("PART_INDEX", arguments->part_index, "Counted from 0");
  shipments->add_option("PART_COUNT", arguments->part_count, "1 by default")->check(CLI::Range(1, 1'000'000));
  set_command_action(*shipments, [arguments]() -> Status {
    if (arguments->part_index >= arguments->part_count) {
      return make_error(ErrorCode::kInvalidParameterValue, "PART_INDEX {} is not below PART_COUNT {}",
                        arguments->part_index, arguments->part_count);
    }
    return write_shipments_csv(arguments->set, arguments->part_index, arguments->part_count, write_standard_output);
  });
}

}  // namespace

void add_bench_command(CLI::App& application) {
  CLI::App* bench = application.add_subcommand("bench", "Benchmarks")->require_subcommand(1);
  add_night_command(*bench);
  add_network_command(*bench);
  add_generate_command(*bench);
}

}  // namespace sidedb
