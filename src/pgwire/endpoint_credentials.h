// What a SQL endpoint or a gateway needs to encrypt connections and to check passwords.
#pragma once

#include "common/cluster_config.h"
#include "pgwire/scram.h"
#include "runtime/environment.h"
#include "runtime/reloaded_files.h"
#include "runtime/tls_context.h"

namespace sidedb {

// Immutable.
struct EndpointSecrets {
  std::unique_ptr<TlsContext> tls_context;
  std::string certificate_hash;
  // All endpoints derive the same salts from it, for the administrator and for users who do not exist.
  std::string cluster_secret;
  ScramVerifier administrator_verifier;
};

struct EndpointCredentials {
  std::unique_ptr<ReloadedValue<EndpointSecrets>> secrets;
  Executor& handshake_pool;
  Executor& gateway_handshake_pool;
};

// Null if cluster has no credentials. It blocks for some milliseconds, so call it while the node starts.
Result<std::shared_ptr<const EndpointCredentials>> read_endpoint_credentials(const ClusterConfig& cluster);

// The contents of kPasswordFile for the administrator's password, and the reverse.
std::string format_password_file(std::string_view password);
Result<std::string> read_administrator_password(const std::string& credentials_directory);

}  // namespace sidedb
