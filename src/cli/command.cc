#include "cli/command.h"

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
  const std::map<std::string, uint32_t> time_units{{"s", 1}, {"m", 60}, {"h", 3600}, {"d", 86'400}};
  return command.add_option(name, seconds, description)->transform(CLI::AsNumberWithUnit(time_units));
}

EventLoop& get_main_loop() {
  static const std::unique_ptr<SystemEnvironment> environment = SystemEnvironment::create();
  static EventLoop& loop = environment->create_event_loop("main", Priority::kForeground);
  return loop;
}

}  // namespace sidedb
