// The self-signed certificate of a new cluster's SQL endpoints.
#pragma once

#include <set>
#include <string>

#include "common/result.h"

namespace sidedb {

// Both are in PEM.
struct ServerCertificate {
  std::string certificate;
  std::string private_key;
};

// An ECDSA P-256 key, and a certificate for hosts, which are names or IP addresses. It is valid for 100 years, because
// nothing renews it.
Result<ServerCertificate> generate_server_certificate(const std::set<std::string>& hosts);

}  // namespace sidedb
