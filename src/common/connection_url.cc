#include "common/connection_url.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <arpa/inet.h>
#include <fmt/ranges.h>

#include <algorithm>

namespace sidedb {
namespace {

// A client tries the next host of its URL after connect_timeout. A gateway may wait 5 s for a primary or scan worker.
constexpr int kPrimaryConnectSeconds = 3;
constexpr int kGatewayConnectSeconds = 10;
constexpr int kSingleHostConnectSeconds = 30;
// A client that waits for a reply gives up a silent server after 5 s.
constexpr std::string_view kKeepaliveParameters = "keepalives_idle=2&keepalives_interval=1&keepalives_count=3";
// The same while its request is not acknowledged. The scan endpoint's URL lacks it, because it also ends a connection
// whose server does not read for that long, as during a throttled load.
constexpr std::string_view kUserTimeoutParameter = "tcp_user_timeout=5000";

std::string encode_percent(std::string_view text) {
  std::string encoded;
  for (const char character : text) {
    const bool is_plain =
        absl::ascii_isalnum(character) || std::string_view("-._~").find(character) != std::string::npos;
    encoded += is_plain ? std::string(1, character) : fmt::format("%{:02X}", static_cast<uint8_t>(character));
  }
  return encoded;
}

std::string format_file_parameter(std::string_view name, const ClusterConfig& cluster, std::string_view file) {
  const std::string path = encode_percent(fmt::format("{}/{}", cluster.credentials_directory, file));
  return fmt::format("{}={}", name, absl::StrReplaceAll(path, {{"%2F", "/"}}));
}

std::vector<Address> list_addresses(const ClusterConfig& cluster, SqlEndpoint endpoint) {
  std::vector<const NodeConfig*> nodes =
      endpoint == SqlEndpoint::kPrimary ? cluster.list_primary_candidates() : cluster.list_active_nodes(Role::kGateway);
  if (endpoint == SqlEndpoint::kScan && nodes.empty()) nodes = cluster.list_nodes(Role::kScanWorker);
  std::vector<Address> addresses;
  addresses.reserve(nodes.size());
  for (const NodeConfig* node : nodes) {
    addresses.push_back(endpoint == SqlEndpoint::kStablePrimary ? node->get_bulk_address() : node->get_sql_address());
  }
  return addresses;
}

}  // namespace

bool is_loopback(const Address& address) {
  in_addr numeric{};
  return address.host == "localhost" || address.host == "::1" ||
         (inet_pton(AF_INET, address.host.c_str(), &numeric) == 1 &&
          ntohl(numeric.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET);
}

std::string format_connection_url(const ClusterConfig& cluster, SqlEndpoint endpoint, const UrlOptions& options) {
  std::vector<Address> addresses = list_addresses(cluster, endpoint);
  if (addresses.empty()) return "";
  std::vector<std::string> parameters;
  if (endpoint == SqlEndpoint::kPrimary) parameters.emplace_back("target_session_attrs=read-write");
  if (!cluster.credentials_directory.empty()) {
    if (options.user.empty() && options.password.empty()) {
      parameters.push_back(format_file_parameter("passfile", cluster, kPasswordFile));
    }
    // Loopback traffic does not leave the machine, and SCRAM does not reveal the password.
    if (std::ranges::all_of(addresses, is_loopback)) {
      parameters.emplace_back("sslmode=disable");
    } else {
      parameters.push_back("sslmode=verify-ca&" + format_file_parameter("sslrootcert", cluster, kRootCertificateFile));
    }
  }
  const int host_seconds = endpoint == SqlEndpoint::kPrimary ? kPrimaryConnectSeconds : kGatewayConnectSeconds;
  parameters.push_back(
      fmt::format("connect_timeout={}", addresses.size() > 1 ? host_seconds : kSingleHostConnectSeconds));
  parameters.emplace_back(kKeepaliveParameters);
  if (endpoint != SqlEndpoint::kScan) parameters.emplace_back(kUserTimeoutParameter);

  for (Address& address : addresses) {
    if (address.host.find(':') != std::string::npos) address.host = "[" + address.host + "]";
  }
  return fmt::format("postgresql://{}{}{}@{}/sidedb?{}", options.user.empty() ? "sidedb" : encode_percent(options.user),
                     options.password.empty() ? "" : ":", encode_percent(options.password), fmt::join(addresses, ","),
                     fmt::join(parameters, "&"));
}

}  // namespace sidedb
