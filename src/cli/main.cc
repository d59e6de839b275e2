#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include "cli/backup_command.h"
#include "cli/bench_command.h"
#include "cli/cluster_command.h"
#include "cli/command.h"
#include "cli/credentials_command.h"
#include "cli/export_command.h"
#include "cli/holds_command.h"
#include "cli/load_command.h"
#include "cli/loads_command.h"
#include "cli/log_command.h"
#include "cli/node_command.h"
#include "cli/primary_command.h"
#include "cli/restore_command.h"
#include "cli/serve_command.h"
#include "cli/settings_command.h"
#include "cli/status_command.h"
#include "cli/url_command.h"

namespace {

void raise_open_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// CLI11 splits a value in brackets as a list, unless each of its characters is doubled.
std::string escape_brackets(std::string_view value) {
  if (!value.starts_with('[') || !value.ends_with(']')) return std::string(value);
  std::string escaped;
  for (const char character : value) escaped.append(2, character);
  return escaped;
}

// The arguments in a form that CLI11 takes literally, in the reverse order that it expects.
std::vector<std::string> escape_arguments(std::span<char*> arguments) {
  std::vector<std::string> escaped;
  for (const std::string_view argument : arguments) {
    const size_t separator = argument.starts_with("--") ? argument.find('=') : std::string_view::npos;
    if (separator == std::string_view::npos) {
      escaped.push_back(escape_brackets(argument));
    } else if (separator + 1 < argument.size()) {
      escaped.push_back(std::string(argument.substr(0, separator + 1)) +
                        escape_brackets(argument.substr(separator + 1)));
    } else {
      // After "--name=", CLI11 would take the next argument as the value.
      escaped.emplace_back(argument.substr(0, separator));
      escaped.emplace_back();
    }
  }
  std::ranges::reverse(escaped);
  return escaped;
}

}  // namespace

int main(int argc, char** argv) {
  raise_open_file_limit();
  spdlog::set_default_logger(spdlog::stderr_logger_mt("sidedb"));
  spdlog::cfg::load_env_levels("SIDEDB_LOG_LEVEL");

  CLI::App application("SideDB: a transactional database with out-of-band loads and scans", "sidedb");
  application.set_version_flag("--version", "sidedb " SIDEDB_VERSION);
  application.require_subcommand(1);
  sidedb::add_backup_command(application);
  sidedb::add_bench_command(application);
  sidedb::add_cluster_command(application);
  sidedb::add_credentials_command(application);
  sidedb::add_export_command(application);
  sidedb::add_load_command(application);
  sidedb::add_loads_command(application);
  sidedb::add_holds_command(application);
  sidedb::add_log_command(application);
  sidedb::add_node_command(application);
  sidedb::add_primary_command(application);
  sidedb::add_restore_command(application);
  sidedb::add_serve_command(application);
  sidedb::add_settings_command(application);
  sidedb::add_status_command(application);
  sidedb::add_url_command(application);
  sidedb::add_value_checks(application);
  try {
    application.parse(escape_arguments({argv + 1, argv + argc}));
  } catch (const CLI::ParseError& error) {
    return sidedb::flush_output(application.exit(error) == 0 ? EXIT_SUCCESS : EXIT_FAILURE);
  }
}
