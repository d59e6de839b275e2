#include "cli/command.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <sysexits.h>

#include "common/diagnostics.h"
#include "log_client/log_search.h"
#include "runtime/log_locations.h"
#include "runtime/socket_network.h"

namespace sidedb {
namespace {

int report_status(const Status& status) {
  if (status) return EXIT_SUCCESS;
  const Error& error = status.get_error();
  print_diagnostic("error: {}\n", error.message);
  if (!error.detail.empty()) print_diagnostic("detail: {}\n", error.detail);
  if (!error.hint.empty()) print_diagnostic("hint: {}\n", error.hint);
  return is_retryable(error.code) ? EX_TEMPFAIL : EXIT_FAILURE;
}

// These two are validators of CLI11: they change text, and return an error message or an empty string.

std::string convert_duration_to_seconds(std::string& text) {
  static const std::map<char, uint32_t> kUnitSeconds{{'s', 1}, {'m', 60}, {'h', 3600}, {'d', 86'400}};
  if (text == "0") return "";
  const auto unit = text.empty() ? kUnitSeconds.end() : kUnitSeconds.find(text.back());
  uint32_t count = 0;
  if (unit == kUnitSeconds.end() || !absl::SimpleAtoi(text.substr(0, text.size() - 1), &count))
    return fmt::format("{:?} is not a whole number with the unit s, m, h or d", text);
  if (count > UINT32_MAX / unit->second) return fmt::format("{:?} exceeds {} s", text, UINT32_MAX);
  text = std::to_string(count * unit->second);
  return "";
}

// CLI11 would read 010 as an octal number, and 0x10 as a hexadecimal one.
std::string normalize_decimal_number(std::string& text) {
  text = absl::StripAsciiWhitespace(text);
  if (text.starts_with('+')) text.erase(0, 1);
  while (text.size() > 1 && text[0] == '0' && absl::ascii_isdigit(text[1])) text.erase(0, 1);
  const bool has_base_prefix = text.size() > 1 && text[0] == '0' && absl::StrContains("xXoO_'", text[1]);
  return has_base_prefix || text.starts_with("0b") ? fmt::format("{:?} is not a decimal number", text) : "";
}

}  // namespace

int flush_output(int exit_code) {
  const bool has_failed = std::fflush(stdout) != 0 || std::ferror(stdout) != 0;
  if (!has_failed || exit_code != EXIT_SUCCESS) return exit_code;
  print_diagnostic("error: cannot write to standard output; apart from that, the command has succeeded\n");
  return EX_IOERR;
}

void set_command_action(CLI::App& command, std::function<Status()> action) {
  command.callback([action = std::move(action)] {
    const int exit_code = flush_output(report_status(action()));
    std::fflush(nullptr);
    std::_Exit(exit_code);
  });
}

void set_cluster_action(CLI::App& command, std::function<Status(const ClusterConfig&)> action) {
  set_cluster_file_action(command, [action = std::move(action)](const ClusterConfig& cluster) {
    run_synchronously(get_main_loop(), [&] { return read_logged_members(cluster); });
    return action(cluster);
  });
}

Result<ClusterConfig> open_cluster(const std::string& path) {
  SIDEDB_ASSIGN(ClusterConfig cluster, read_cluster_config(path));
  enable_log_locations();
  SIDEDB_TRY(set_node_credentials(cluster.credentials_directory));
  return cluster;
}

void set_cluster_file_action(CLI::App& command, std::function<Status(const ClusterConfig&)> action) {
  const CLI::Option* path = command.add_option("--cluster", "The cluster file")->type_name("FILE")->required();
  set_command_action(command, [path, action = std::move(action)]() -> Status {
    // Static because coroutines on the main loop may refer to it until the process exits.
    static const Result<ClusterConfig> cluster = open_cluster(path->as<std::string>());
    SIDEDB_TRY(cluster);
    return action(*cluster);
  });
}

CLI::Option* add_duration_option(CLI::App& command, const std::string& name, uint32_t& seconds,
                                 const std::string& description) {
  return command.add_option(name, seconds, description)
      ->type_name("DURATION")
      ->transform(CLI::Validator(convert_duration_to_seconds, ""));
}

void add_value_checks(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (option->get_expected_min() == 0 || option->check_lname("null") || option->check_lname("ignore-column"))
      continue;
    const std::string type_name = option->get_type_name();
    const std::string_view type = std::string_view(type_name).substr(0, type_name.find(':'));
    if (type == "INT" || type == "UINT" || type == "N" || type == "SECONDS")
      option->transform(CLI::Validator(normalize_decimal_number, ""));
    // An empty value usually comes from an unset variable, and the parser would take it for an absent option.
    option->transform(
        CLI::Validator([](const std::string& text) { return text.empty() ? "the value is empty" : ""; }, ""));
  }
  for (CLI::App* subcommand : command.get_subcommands({})) add_value_checks(*subcommand);
}

EventLoop& get_main_loop() {
  static const std::unique_ptr<SystemEnvironment> environment = SystemEnvironment::create();
  static EventLoop& loop = environment->create_event_loop("main", Priority::kForeground);
  return loop;
}

}  // namespace sidedb
