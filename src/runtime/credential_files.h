// The files in a cluster's credentials directory. docs/access.md describes them. These functions block.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"

namespace sidedb {

// Every node and command proves that it knows the contents of this file.
constexpr std::string_view kClusterSecretFile = "cluster.secret";
// During a rotation, a peer may know one of these instead.
constexpr std::string_view kNextSecretFile = "cluster.secret.next";
constexpr std::string_view kPreviousSecretFile = "cluster.secret.previous";
// What the SQL endpoints present to clients, in PEM.
constexpr std::string_view kServerCertificateFile = "server.crt";
constexpr std::string_view kServerKeyFile = "server.key";

// Every RpcServer answers it with TlsContext::list_key_identities() of its secrets.
struct ListKeyIdentities {
  static constexpr std::string_view kMethod = "node.list_key_identities";
  static constexpr bool kIsForAnyCluster = true;
  using Response = std::vector<std::string>;
};

std::vector<std::string> list_credential_paths(const std::string& directory,
                                               std::initializer_list<std::string_view> names);

// kConfigFileError if the file cannot be read, or if its group or other users have access to it.
Result<std::string> read_secret_file(const std::string& directory, std::string_view name);

// From OpenSSL's generator, for secrets.
std::string generate_random_bytes(size_t size);

}  // namespace sidedb
