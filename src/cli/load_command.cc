#include "cli/load_command.h"

#include <csignal>
#include <filesystem>
#include <nlohmann/json.hpp>

#include "cli/load_arguments.h"
#include "cli/load_progress_display.h"
#include "common/diagnostics.h"
#include "log_client/history_guard.h"

namespace sidedb {
namespace {

std::atomic<bool> is_interrupted = false;

void print_json_result(const std::string& label, const LoadResult& result) {
  const char* state = result.state == LoadState::kPublished ? "published" : "already_published";
  const bool is_dry_run = result.state == LoadState::kValidated;
  const nlohmann::ordered_json object = {
      {"label", label},
      {"state", is_dry_run ? "validated" : state},
      {"rows", result.row_count},
      {"lsn", is_dry_run ? nlohmann::ordered_json() : nlohmann::ordered_json(result.publish_lsn.value)}};
  print_output("{}\n", object.dump(-1, ' ', false, nlohmann::ordered_json::error_handler_t::replace));
}

void print_text_result(const std::string& label, const LoadResult& result, std::chrono::duration<double> elapsed) {
  const auto row_count = fmt::group_digits(result.row_count);
  if (result.state == LoadState::kValidated) {
    print_output("validated {} rows; nothing was published\n", row_count);
  } else if (result.state == LoadState::kAlreadyPublished) {
    print_output("{} was already published: {} rows at LSN {}\n", label, row_count, result.publish_lsn);
  } else {
    print_output("published {}: {} rows at LSN {} in {:.2f} s ({} rows/s)\n", label, row_count, result.publish_lsn,
                 elapsed.count(),
                 fmt::group_digits(static_cast<uint64_t>(static_cast<double>(result.row_count) / elapsed.count())));
  }
}

// A keep-newer load must not be repeated blindly: its extract may have lost commits.
Error explain_lost_history(const Error& cause, ConflictPolicy policy) {
  Error error{ErrorCode::kUnavailable, "the log has lost commits while the load was running", cause.message};
  if (policy == ConflictPolicy::kKeepNewer) {
    error.code = cause.code;
    error.hint = "The position of the extract may be among them. Take the extract again.";
  }
  return error;
}

Task<Status> run_load_command(const ClusterConfig& cluster, const LoadArguments& arguments) {
  SIDEDB_CO_ASSIGN(LoadOptions options, make_load_options(arguments, is_interrupted));
  const std::string label = arguments.label.value_or(generate_load_label());
  if (!arguments.label) print_diagnostic("label: {}\n", label);
  options.label = label;
  LoadProgressDisplay display;
  options.report_progress = [&](const LoadProgress& progress) { display.show_progress(progress); };
  options.report_notice = [&](std::string_view notice) {
    display.clear_line();
    print_diagnostic("notice: {}\n", notice);
  };
  cancel_on_signals();
  enable_history_checks();  // an extract position means nothing in another history of the log

  const ConflictPolicy policy = options.policy;
  const TimePoint start_time = get_monotonic_time();
  const Result<LoadResult> result = co_await get_load_driver(cluster).run_load(std::move(options));
  display.clear_line();
  if (!result && has_reason(result.get_error(), kLogHistoryChanged))
    co_return explain_lost_history(result.get_error(), policy);
  SIDEDB_CO_TRY(result);
  if (arguments.is_json) {
    print_json_result(label, *result);
  } else {
    print_text_result(label, *result, get_monotonic_time() - start_time);
  }
  co_return Ok{};
}

}  // namespace

const std::atomic<bool>& cancel_on_signals() {
  struct sigaction action{};
  action.sa_handler = [](int) { is_interrupted = true; };
  action.sa_flags = static_cast<int>(SA_RESETHAND | SA_RESTART);
  for (const int signal_number : {SIGINT, SIGTERM}) sigaction(signal_number, &action, nullptr);
  return is_interrupted;
}

LoadDriver& get_load_driver(const ClusterConfig& cluster) {
  std::error_code error;
  const std::string directory = std::filesystem::temp_directory_path(error);
  static const std::unique_ptr<LoadDriver> driver = LoadDriver::create(cluster, error ? "/tmp" : directory);
  return *driver;
}

void add_load_command(CLI::App& application) {
  const auto arguments = std::make_shared<LoadArguments>();
  CLI::App* command = application.add_subcommand("load", "Load files into tables as one atomic write");
  add_load_options(*command, *arguments);
  set_cluster_action(*command, [arguments](const ClusterConfig& cluster) {
    return run_synchronously(get_main_loop(), [&] { return run_load_command(cluster, *arguments); });
  });
}

}  // namespace sidedb
