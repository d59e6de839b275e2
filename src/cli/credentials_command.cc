#include "cli/credentials_command.h"

#include <absl/strings/escaping.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>

#include "cli/credentials_rotation.h"
#include "cli/server_certificate.h"
#include "pgwire/endpoint_credentials.h"
#include "runtime/credential_files.h"
#include "runtime/file_system.h"

namespace sidedb {
namespace {

constexpr size_t kSecretBytes = 32;
constexpr size_t kPasswordBytes = 16;

Result<std::string> choose_password() {
  const char* chosen_password = std::getenv("SIDEDB_PASSWORD");
  if (chosen_password == nullptr) return absl::BytesToHexString(generate_random_bytes(kPasswordBytes));
  std::string password = chosen_password;
  if (!password.empty() && std::ranges::all_of(password, absl::ascii_isprint)) return password;
  return Error{ErrorCode::kInvalidParameterValue, "SIDEDB_PASSWORD must consist of printable ASCII characters"};
}

Status write_credential_files(const std::string& directory, const ClusterConfig& cluster) {
  SIDEDB_ASSIGN(const std::string password, choose_password());
  SIDEDB_ASSIGN(const ServerCertificate certificate, generate_server_certificate(list_certificate_hosts(cluster)));
  const std::pair<std::string_view, std::string> files[] = {{kClusterSecretFile, generate_cluster_secret()},
                                                            {kServerKeyFile, certificate.private_key},
                                                            {kServerCertificateFile, certificate.certificate},
                                                            {kRootCertificateFile, certificate.certificate},
                                                            {kPasswordFile, format_password_file(password)}};
  FileSystem& file_system = get_system_file_system();
  SIDEDB_TRY(file_system.remove_path(directory));
  SIDEDB_TRY(file_system.create_directories(directory));
  for (const auto& [name, contents] : files) {
    SIDEDB_TRY(replace_file(file_system, fmt::format("{}/{}", directory, name), contents));
  }
  return Ok{};
}

Status create_cluster_credentials(const std::string& cluster_path) {
  SIDEDB_ASSIGN(const ClusterConfig cluster, read_cluster_config(cluster_path));
  std::string directory = cluster.credentials_directory;
  if (directory.empty())
    directory = std::filesystem::absolute(cluster_path).parent_path() / kDefaultCredentialsDirectory;
  SIDEDB_TRY(create_credentials(directory, cluster));
  if (cluster.credentials_directory.empty()) {
    std::ofstream file(cluster_path, std::ios::app);
    file << '\n' << format_cluster_config({.credentials_directory = std::string(kDefaultCredentialsDirectory)});
    if (!file.flush()) return make_error(ErrorCode::kIoError, "cannot append [security] to {}", cluster_path);
  }
  print_output("created {}; copy it and {} to every machine, and restart all nodes\n", directory, cluster_path);
  return Ok{};
}

}  // namespace

std::string generate_cluster_secret() { return absl::BytesToHexString(generate_random_bytes(kSecretBytes)) + "\n"; }

std::set<std::string> list_certificate_hosts(const ClusterConfig& cluster) {
  std::set<std::string> hosts{"localhost"};
  for (const NodeConfig* node : cluster.list_nodes()) hosts.insert(node->host);
  return hosts;
}

Status create_credentials(const std::string& directory, const ClusterConfig& cluster) {
  if (std::filesystem::exists(directory)) {
    return Error{ErrorCode::kDuplicateObject, fmt::format("{} exists already", directory), "",
                 "To replace the credentials, run \"sidedb credentials rotate prepare\"."};
  }
  const std::string temporary_directory = directory + ".new";
  const mode_t previous_mask = umask(S_IRWXG | S_IRWXO);
  const Status status = write_credential_files(temporary_directory, cluster);
  umask(previous_mask);
  SIDEDB_TRY(status);
  SIDEDB_TRY(get_system_file_system().rename_file(temporary_directory, directory));
  return get_system_file_system().sync_directory(std::filesystem::path(directory).parent_path());
}

void add_credentials_command(CLI::App& application) {
  CLI::App* credentials =
      application.add_subcommand("credentials", "Manage the cluster's secret, certificate and password");
  CLI::App* create = credentials->require_subcommand(1)->add_subcommand(
      "create", "Generate them, and name their directory in the cluster file if it names none");
  const CLI::Option* path = create->add_option("--cluster", "The cluster file")->type_name("FILE")->required();
  set_command_action(*create, [path] { return create_cluster_credentials(path->as<std::string>()); });
  CLI::App* rotate =
      credentials->add_subcommand("rotate", "Replace the secret and the certificate online, in three steps");
  rotate->require_subcommand(1);
  set_cluster_action(*rotate->add_subcommand("prepare", "Generate new ones, which nodes then accept too"),
                     prepare_rotation);
  set_cluster_action(*rotate->add_subcommand("activate", "Make the nodes use the new ones"), activate_rotation);
  set_cluster_action(*rotate->add_subcommand("finish", "Remove the old ones"), finish_rotation);
}

}  // namespace sidedb
