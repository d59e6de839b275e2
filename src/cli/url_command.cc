#include "cli/url_command.h"

#include "common/connection_url.h"
#include "pgwire/endpoint_credentials.h"

namespace sidedb {
namespace {

Status print_url(const ClusterConfig& cluster, SqlEndpoint endpoint, const UrlOptions& options) {
  const std::string url = format_connection_url(cluster, endpoint, options);
  if (url.empty()) return Error{ErrorCode::kUndefinedObject, "the cluster has no node that serves this endpoint"};
  print_output("{}\n", url);
  return Ok{};
}

}  // namespace

void add_url_command(CLI::App& application) {
  static const std::map<std::string, SqlEndpoint> endpoints{{"primary", SqlEndpoint::kPrimary},
                                                            {"scan", SqlEndpoint::kScan},
                                                            {"stable-primary", SqlEndpoint::kStablePrimary}};
  CLI::App* command = application.add_subcommand("url", "Print the connection URL of a SQL endpoint");
  const CLI::Option* endpoint =
      command->add_option("ENDPOINT", "The endpoint")->required()->check(CLI::IsMember(endpoints));
  CLI::Option* user = command->add_option("--user", "A role other than the administrator")->type_name("NAME");
  const CLI::Option* with_password =
      command->add_flag("--with-password", "Include the administrator's password, for drivers without passfile")
          ->excludes(user);
  set_cluster_action(*command, [=](const ClusterConfig& cluster) -> Status {
    UrlOptions options;
    if (*user) options.user = user->as<std::string>();
    if (*with_password && !cluster.credentials_directory.empty()) {
      SIDEDB_ASSIGN(options.password, read_administrator_password(cluster.credentials_directory));
    }
    return print_url(cluster, endpoints.at(endpoint->as<std::string>()), options);
  });
}

}  // namespace sidedb
