#include "cli/load_command.h"

#include <absl/strings/numbers.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "cli/load_progress_display.h"

namespace sidedb {
namespace {

const std::map<std::string, ConflictPolicy> kPoliciesByName = {
    {"fail", ConflictPolicy::kFail}, {"replace", ConflictPolicy::kReplace}, {"keep-newer", ConflictPolicy::kKeepNewer}};

struct LoadArguments {
  std::string table;
  std::vector<std::string> files;
  std::vector<std::string> inputs;
  std::optional<std::string> label;
  std::string policy = "fail";
  std::optional<std::string> since;
  std::string mode = "upsert";
  std::string duplicates = "fail";
  bool is_on_workers = false;
  bool is_dry_run = false;
  bool is_json = false;
};

std::atomic<bool> is_interrupted = false;

// A second signal ends the process, and the load then aborts when its lease expires.
void cancel_on_signals() {
  struct sigaction action{};
  action.sa_handler = [](int) { is_interrupted = true; };
  action.sa_flags = static_cast<int>(SA_RESETHAND | SA_RESTART);
  for (const int signal_number : {SIGINT, SIGTERM}) sigaction(signal_number, &action, nullptr);
}

Result<LoadOptions> make_options(const LoadArguments& arguments) {
  if (arguments.mode != "upsert") {
    return make_error(ErrorCode::kFeatureNotSupported, "--mode {} is not supported; only upsert is", arguments.mode);
  }
  if (arguments.duplicates != "fail") {
    return make_error(ErrorCode::kFeatureNotSupported, "--duplicates {} is not supported; only fail is",
                      arguments.duplicates);
  }
  LoadOptions options{.policy = kPoliciesByName.at(arguments.policy),
                      .is_on_workers = arguments.is_on_workers,
                      .is_dry_run = arguments.is_dry_run,
                      .is_canceled = &is_interrupted};
  if (arguments.since && !(absl::SimpleAtoi(*arguments.since, &options.since_lsn.value) && options.since_lsn)) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "--since {} is not a positive LSN, and timestamps are not supported; pass the result of SELECT "
                      "sidedb_current_lsn() at the time of the extract",
                      *arguments.since);
  }
  if (!arguments.files.empty()) options.inputs.push_back({arguments.table, arguments.files});
  for (const std::string& input : arguments.inputs) {
    const size_t separator = input.find('=');
    if (separator == std::string::npos) {
      return make_error(ErrorCode::kInvalidParameterValue, "--input {}: expected TABLE=GLOB", input);
    }
    options.inputs.push_back({input.substr(0, separator), {input.substr(separator + 1)}});
  }
  if (options.inputs.empty()) {
    return make_error(ErrorCode::kInvalidParameterValue, "no input: pass --table T FILE... or --input T=GLOB");
  }
  return options;
}

void print_json_result(const std::string& label, const LoadResult& result) {
  const char* state = result.state == LoadState::kPublished ? "published" : "already_published";
  const bool is_dry_run = result.state == LoadState::kValidated;
  const nlohmann::ordered_json object = {
      {"label", label},
      {"state", is_dry_run ? "validated" : state},
      {"rows", result.row_count},
      {"lsn", is_dry_run ? nlohmann::ordered_json() : nlohmann::ordered_json(result.publish_lsn.value)}};
  fmt::print("{}\n", object.dump(-1, ' ', false, nlohmann::ordered_json::error_handler_t::replace));
}

void print_text_result(const std::string& label, const LoadResult& result, std::chrono::duration<double> elapsed) {
  const auto row_count = fmt::group_digits(result.row_count);
  if (result.state == LoadState::kValidated) {
    fmt::print("validated {} rows; nothing was published\n", row_count);
  } else if (result.state == LoadState::kAlreadyPublished) {
    fmt::print("{} was already published: {} rows at LSN {}\n", label, row_count, result.publish_lsn);
  } else {
    fmt::print("published {}: {} rows at LSN {} in {:.2f} s ({} rows/s)\n", label, row_count, result.publish_lsn,
               elapsed.count(),
               fmt::group_digits(static_cast<uint64_t>(static_cast<double>(result.row_count) / elapsed.count())));
  }
}

Task<Status> run_load_command(const ClusterConfig& cluster, const LoadArguments& arguments) {
  SIDEDB_CO_ASSIGN(LoadOptions options, make_options(arguments));
  const std::string label = arguments.label.value_or(generate_load_label());
  if (!arguments.label) fmt::print(stderr, "label: {}\n", label);
  options.label = label;
  LoadProgressDisplay display;
  options.report_progress = [&](const LoadProgress& progress) { display.show_progress(progress); };
  cancel_on_signals();

  const TimePoint start_time = get_monotonic_time();
  const Result<LoadResult> result = co_await get_load_driver(cluster).run_load(std::move(options));
  display.clear_line();
  SIDEDB_CO_TRY(result);
  if (arguments.is_json) {
    print_json_result(label, *result);
  } else {
    print_text_result(label, *result, get_monotonic_time() - start_time);
  }
  co_return Ok{};
}

}  // namespace

LoadDriver& get_load_driver(const ClusterConfig& cluster) {
  static const std::unique_ptr<LoadDriver> driver = LoadDriver::create(cluster);
  return *driver;
}

void add_load_command(CLI::App& application) {
  const auto arguments = std::make_shared<LoadArguments>();
  CLI::App* command = application.add_subcommand("load", "Load CSV files into tables as one atomic write");
  CLI::Option* table = command->add_option("--table", arguments->table, "The table of FILE")->type_name("T");
  CLI::Option* files = command->add_option("FILE", arguments->files, "CSV files with a header line")->needs(table);
  table->needs(files);
  command->add_option("--input", arguments->inputs, "A table and its files; repeat it for several tables")
      ->type_name("T=GLOB")
      ->allow_extra_args(false);
  command->add_option("--label", arguments->label, "A label applies at most once; by default one is generated");
  command->add_option("--on-conflict", arguments->policy, "What happens to a key that the table already has")
      ->check(CLI::IsMember(kPoliciesByName))
      ->capture_default_str();
  command
      ->add_option("--since", arguments->since, "keep-newer: rows written after it stay; by default the load's begin")
      ->type_name("LSN");
  command->add_option("--mode", arguments->mode, "upsert writes whole rows")->capture_default_str();
  command->add_option("--duplicates", arguments->duplicates, "A key that occurs twice")->capture_default_str();
  command->add_flag("--on-workers", arguments->is_on_workers,
                    "The loaders read the files from their import directories");
  command->add_flag("--dry-run", arguments->is_dry_run, "Run every check, but publish nothing");
  command->add_flag("--json", arguments->is_json, "Print the result as a JSON object");
  set_cluster_action(*command, [arguments](const ClusterConfig& cluster) {
    return run_synchronously(get_main_loop(), [&] { return run_load_command(cluster, *arguments); });
  });
}

}  // namespace sidedb
