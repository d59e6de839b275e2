#include "pgwire/endpoint_credentials.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>

#include "catalog/access_control.h"
#include "runtime/credential_files.h"

namespace sidedb {
namespace {

// At a failover, all sessions of the gateways connect at once, and their transactions wait for that.
constexpr size_t kGatewayHandshakeThreadCount = 8;

// A line of libpq's password file starts with the host, the port, the database and the user.
std::string format_entry_prefix() { return fmt::format("*:*:*:{}:", kAdministratorName); }

Result<std::unique_ptr<EndpointSecrets>> read_endpoint_secrets(const std::string& directory) {
  SIDEDB_ASSIGN(std::unique_ptr<TlsContext> tls_context, TlsContext::create_for_sql_server(directory));
  SIDEDB_ASSIGN(const std::string secret, read_secret_file(directory, kClusterSecretFile));
  SIDEDB_ASSIGN(const std::string password, read_administrator_password(directory));
  std::string certificate_hash = tls_context->compute_certificate_hash();
  return std::make_unique<EndpointSecrets>(
      std::move(tls_context), std::move(certificate_hash), secret,
      compute_scram_verifier(password, derive_scram_salt(secret, kAdministratorName)));
}

}  // namespace

Result<std::shared_ptr<const EndpointCredentials>> read_endpoint_credentials(const ClusterConfig& cluster) {
  const std::string& directory = cluster.credentials_directory;
  if (directory.empty()) return nullptr;
  const auto paths =
      list_credential_paths(directory, {kServerKeyFile, kServerCertificateFile, kClusterSecretFile, kPasswordFile});
  SIDEDB_ASSIGN(auto secrets, ReloadedValue<EndpointSecrets>::create(
                                  paths, [directory] { return read_endpoint_secrets(directory); }));
  return std::make_shared<const EndpointCredentials>(
      std::move(secrets), get_environment().create_thread_pool("tls-handshake", 1, Priority::kForeground),
      get_environment().create_thread_pool("gateway-tls", kGatewayHandshakeThreadCount, Priority::kForeground));
}

std::string format_password_file(std::string_view password) {
  return format_entry_prefix() + absl::StrReplaceAll(password, {{"\\", "\\\\"}, {":", "\\:"}}) + "\n";
}

Result<std::string> read_administrator_password(const std::string& credentials_directory) {
  SIDEDB_ASSIGN(const std::string contents, read_secret_file(credentials_directory, kPasswordFile));
  std::string_view line = std::string_view(contents).substr(0, contents.find('\n'));
  if (!absl::ConsumePrefix(&line, format_entry_prefix()) || line.empty() ||
      !std::ranges::all_of(line, absl::ascii_isprint)) {
    return make_error(ErrorCode::kConfigFileError,
                      "the first line of {}/{} must be \"{}\" and a password of printable ASCII characters",
                      credentials_directory, kPasswordFile, format_entry_prefix());
  }
  return absl::StrReplaceAll(line, {{"\\\\", "\\"}, {"\\:", ":"}});
}

}  // namespace sidedb
