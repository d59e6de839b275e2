// The files in a cluster's credentials directory. docs/access.md describes them. These functions block.
#pragma once

#include <string>
#include <string_view>

#include "common/result.h"

namespace sidedb {

// Every node and command proves that it knows the contents of this file.
constexpr std::string_view kClusterSecretFile = "cluster.secret";
// What the SQL endpoints present to clients, in PEM.
constexpr std::string_view kServerCertificateFile = "server.crt";
constexpr std::string_view kServerKeyFile = "server.key";

// kConfigFileError if the file cannot be read, or if its group or other users have access to it.
Result<std::string> read_secret_file(const std::string& directory, std::string_view name);

// From OpenSSL's generator, for secrets.
std::string generate_random_bytes(size_t size);

}  // namespace sidedb
