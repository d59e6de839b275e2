// The first packet of a connection, for servers and for proxies.
#pragma once

#include <map>
#include <variant>

#include "runtime/network.h"

namespace sidedb {

struct CancelKey {
  uint32_t process_id = 0;
  uint32_t secret = 0;

  auto operator<=>(const CancelKey&) const = default;
};

struct StartupRequest {
  uint16_t minor_version = 0;
  std::string user;
  std::string database;
  // Run-time parameters in the order of application: those of "options", then the others.
  std::vector<std::pair<std::string, std::string>> settings;
  std::vector<std::string> protocol_options;  // the names that start with "_pq_."
  const ClusterConfig* cluster = nullptr;     // that has received the request, if the server belongs to one
};

struct StartupPacket {
  std::variant<StartupRequest, CancelKey> request;
  std::string bytes;  // the whole packet, for a proxy to forward
};

// The length and the request code.
constexpr size_t kStartupHeaderBytes = 8;

// bytes is a whole StartupMessage or CancelRequest, of at least kStartupHeaderBytes.
Result<StartupPacket> parse_startup_packet(const std::string& bytes);

// Writes an ErrorResponse of severity FATAL, ignoring a failure. The caller then closes stream.
Task<> send_fatal_error(Stream& stream, Error error);

}  // namespace sidedb
