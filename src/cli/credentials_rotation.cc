#include "cli/credentials_rotation.h"

#include <fmt/ranges.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>
#include <sstream>

#include "cli/command.h"
#include "cli/credentials_command.h"
#include "cli/server_certificate.h"
#include "cluster_admin/node_calls.h"
#include "common/diagnostics.h"
#include "log_client/log_reader.h"
#include "runtime/credential_files.h"
#include "runtime/file_system.h"
#include "runtime/tls_context.h"

namespace sidedb {
namespace {

constexpr Duration kReloadTimeout = 5s;
constexpr std::string_view kNextKeyFile = "server.key.next";
constexpr std::string_view kNextCertificateFile = "server.crt.next";
constexpr std::string_view kNextRootFile = "root.crt.next";

class CredentialsDirectory {
 public:
  explicit CredentialsDirectory(const ClusterConfig& cluster) : path_(cluster.credentials_directory) {
    umask(S_IRWXG | S_IRWXO);
  }

  bool has_file(std::string_view name) const { return std::filesystem::exists(path_ / name); }
  // Empty if there is no such file.
  std::string read_file(std::string_view name) const {
    return (std::ostringstream() << std::ifstream(path_ / name).rdbuf()).str();
  }
  Status write_file(std::string_view name, std::string_view contents) const {
    return replace_file(get_system_file_system(), path_ / name, contents);
  }
  // Does nothing if there is no source.
  Status move_file(std::string_view source, std::string_view destination) const {
    if (!has_file(source)) return Ok{};
    SIDEDB_TRY(get_system_file_system().rename_file(path_ / source, path_ / destination));
    return get_system_file_system().sync_directory(path_);
  }
  bool has_other_secret(std::string_view name) const {
    return has_file(name) && read_file(name) != read_file(kClusterSecretFile);
  }

 private:
  const std::filesystem::path path_;
};

Error make_step_error(std::string_view expected_step) {
  return make_error(ErrorCode::kObjectNotInPrerequisiteState, "the next step is \"sidedb credentials rotate {}\"",
                    expected_step);
}

// The log names the nodes that the cluster file lacks.
Task<Status> read_all_members(const ClusterConfig& cluster) {
  static const std::unique_ptr<LogReader> log_reader = LogReader::create(cluster);
  SIDEDB_CO_ASSIGN(const Lsn lsn, co_await log_reader->read_latest_lsn(kReloadTimeout));
  co_return co_await log_reader->refresh_members(lsn, kReloadTimeout);
}

// A step would cut off a node that has not loaded the secrets of the previous one.
Task<Status> wait_for_node_secrets(const ClusterConfig& cluster) {
  SIDEDB_CO_TRY(co_await read_all_members(cluster));
  SIDEDB_CO_ASSIGN(const auto context, TlsContext::create_for_nodes(cluster.credentials_directory));
  std::vector<NodeConfig> nodes;
  for (const NodeConfig* node : cluster.list_nodes()) nodes.push_back(*node);
  for (const TimePoint deadline = get_monotonic_time() + kReloadTimeout;; co_await sleep_for(100ms)) {
    std::vector<NodeName> outdated_nodes;
    std::vector<NodeName> silent_nodes;
    const auto responses = co_await call_nodes(nodes, ListKeyIdentities{});
    for (const auto& [name, identities] : responses) {
      if (!identities) silent_nodes.push_back(name);
      if (identities && *identities != context->list_key_identities()) outdated_nodes.push_back(name);
    }
    if (outdated_nodes.empty()) {
      if (silent_nodes.empty()) co_return Ok{};
      print_diagnostic("warning: no answer from {}; they need the latest credentials to return\n",
                       fmt::join(silent_nodes, ", "));
      co_return Ok{};
    }
    if (get_monotonic_time() < deadline) continue;
    co_return make_error(ErrorCode::kUnavailable, "copy {} to the machines of these nodes first: {}",
                         cluster.credentials_directory, fmt::join(outdated_nodes, ", "));
  }
}

Status check_nodes_have_secrets(const ClusterConfig& cluster) {
  if (cluster.credentials_directory.empty()) {
    return Error{ErrorCode::kObjectNotInPrerequisiteState, "the cluster has no credentials", "",
                 "Run \"sidedb credentials create\"."};
  }
  return run_synchronously(get_main_loop(), [&] { return wait_for_node_secrets(cluster); });
}

}  // namespace

Status prepare_rotation(const ClusterConfig& cluster) {
  SIDEDB_TRY(check_nodes_have_secrets(cluster));
  const CredentialsDirectory directory(cluster);
  if (directory.has_other_secret(kNextSecretFile)) return make_step_error("activate");
  if (directory.has_other_secret(kPreviousSecretFile)) return make_step_error("finish");
  const std::string certificate = directory.read_file(kServerCertificateFile);
  const bool is_self_signed =
      !certificate.empty() && directory.read_file(kRootCertificateFile).starts_with(certificate);
  if (is_self_signed) {
    SIDEDB_ASSIGN(const ServerCertificate next, generate_server_certificate(list_certificate_hosts(cluster)));
    SIDEDB_TRY(directory.write_file(kNextKeyFile, next.private_key));
    SIDEDB_TRY(directory.write_file(kNextCertificateFile, next.certificate));
    SIDEDB_TRY(directory.write_file(kNextRootFile, next.certificate));
    SIDEDB_TRY(directory.write_file(kRootCertificateFile, certificate + next.certificate));
  }
  SIDEDB_TRY(directory.write_file(kNextSecretFile, generate_cluster_secret()));
  print_output(
      "Copy {} to every machine{}. Then run \"sidedb credentials rotate activate\".\n", cluster.credentials_directory,
      is_self_signed ? ", and its root.crt to the SQL clients" : "; the certificate of your own authority stays");
  return Ok{};
}

Status activate_rotation(const ClusterConfig& cluster) {
  SIDEDB_TRY(check_nodes_have_secrets(cluster));
  const CredentialsDirectory directory(cluster);
  if (!directory.has_other_secret(kNextSecretFile))
    return make_step_error(directory.has_other_secret(kPreviousSecretFile) ? "finish" : "prepare");
  SIDEDB_TRY(directory.move_file(kNextKeyFile, kServerKeyFile));
  SIDEDB_TRY(directory.move_file(kNextCertificateFile, kServerCertificateFile));
  SIDEDB_TRY(directory.write_file(kPreviousSecretFile, directory.read_file(kClusterSecretFile)));
  SIDEDB_TRY(directory.move_file(kNextSecretFile, kClusterSecretFile));
  print_output("Copy {} to every machine. Then run \"sidedb credentials rotate finish\".\n",
               cluster.credentials_directory);
  return Ok{};
}

Status finish_rotation(const ClusterConfig& cluster) {
  SIDEDB_TRY(check_nodes_have_secrets(cluster));
  const CredentialsDirectory directory(cluster);
  if (directory.has_other_secret(kNextSecretFile)) return make_step_error("activate");
  if (!directory.has_other_secret(kPreviousSecretFile)) return make_step_error("prepare");
  SIDEDB_TRY(directory.move_file(kNextRootFile, kRootCertificateFile));
  // A deletion would not reach the other machines with a plain copy.
  SIDEDB_TRY(directory.write_file(kPreviousSecretFile, directory.read_file(kClusterSecretFile)));
  print_output("Copy {} to every machine. The old credentials are then refused.\n", cluster.credentials_directory);
  return Ok{};
}

}  // namespace sidedb
