#include "cli/url_command.h"

namespace sidedb {

void add_url_command(CLI::App& application) {
  CLI::App* command = application.add_subcommand("url", "Print the connection URL of a SQL endpoint");
  const CLI::Option* endpoint =
      command->add_option("ENDPOINT", "The endpoint")->required()->check(CLI::IsMember({"primary", "scan"}));
  set_cluster_action(*command, [endpoint](const ClusterConfig& cluster) -> Status {
    fmt::print("{}\n",
               endpoint->as<std::string>() == "scan" ? cluster.format_scan_url() : cluster.format_primary_url());
    return Ok{};
  });
}

}  // namespace sidedb
