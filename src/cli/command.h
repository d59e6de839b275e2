// What the subcommands share. Each declares void add_NAME_command(CLI::App&) in its own header, for main.cc.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>

#include "common/cluster_config.h"
#include "runtime/system_environment.h"

namespace sidedb {

// Makes action the subcommand's callback. The process then exits without running destructors: with 0 on success, and
// otherwise, after printing the error, with 75 if a retry may succeed or 1 if it cannot. See also flush_output().
void set_command_action(CLI::App& command, std::function<Status()> action);

// Prints to standard output. Unlike fmt::print(), it does not throw if that fails; flush_output() reports it.
template <typename... Arguments>
void print_output(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  const std::string text = fmt::format(format, std::forward<Arguments>(arguments)...);
  std::fwrite(text.data(), 1, text.size(), stdout);
}

// Returns exit_code, unless that is 0 and standard output has failed: it then prints an error, and returns 74.
int flush_output(int exit_code);

// Reads the cluster file, and makes this process authenticate its connections with the file's credentials.
Result<ClusterConfig> open_cluster(const std::string& path);

// Adds the required option --cluster, and an action that receives the parsed file.
void set_cluster_file_action(CLI::App& command, std::function<Status(const ClusterConfig&)> action);
// The same, but the action's cluster also has the members of the log, if a log node is active.
void set_cluster_action(CLI::App& command, std::function<Status(const ClusterConfig&)> action);

// An option such as 12h, in s, m, h or d.
CLI::Option* add_duration_option(CLI::App& command, const std::string& name, uint32_t& seconds,
                                 const std::string& description);

// Makes the options of command and of its subcommands refuse an empty value, and read integers as decimal numbers. Call
// it after all options were added.
void add_value_checks(CLI::App& command);

// A foreground event loop that lives until the process exits, for run_synchronously().
EventLoop& get_main_loop();

}  // namespace sidedb
