// The libpq URLs of a cluster's SQL endpoints.
#pragma once

#include "common/cluster_config.h"

namespace sidedb {

enum class SqlEndpoint : uint8_t {
  kPrimary,        // the primary and its standbys
  kStablePrimary,  // the gateways' addresses that follow the primary
  kScan,           // the gateways, or without any the scan workers
};

struct UrlOptions {
  std::string user;      // empty: the administrator
  std::string password;  // empty: an administrator's URL names the password file, so that it holds no secret
};

// Empty if no node serves endpoint.
std::string format_connection_url(const ClusterConfig& cluster, SqlEndpoint endpoint, const UrlOptions& options = {});

// Judges by the text of the host, without resolving it.
bool is_loopback(const Address& address);

}  // namespace sidedb
