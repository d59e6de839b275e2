// sidedb credentials: generates the secret, the certificate and the password of a cluster.
#pragma once

#include <set>

#include "cli/command.h"

namespace sidedb {

// Where new credentials go, relative to the cluster file.
constexpr std::string_view kDefaultCredentialsDirectory = "credentials";

// Creates directory and its files atomically, readable only by their owner. The certificate names the hosts of cluster.
// The administrator's password is random unless the environment has SIDEDB_PASSWORD. kDuplicateObject if directory
// exists.
Status create_credentials(const std::string& directory, const ClusterConfig& cluster);

// The contents of a new kClusterSecretFile.
std::string generate_cluster_secret();
std::set<std::string> list_certificate_hosts(const ClusterConfig& cluster);

void add_credentials_command(CLI::App& application);

}  // namespace sidedb
