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
};

struct StartupPacket {
  std::variant<StartupRequest, CancelKey> request;
  std::string bytes;  // the whole packet, for a proxy to forward
};

// Declines requests for SSL and GSS encryption, then reads one packet and no byte beyond it. It closes stream if the
// packet is not complete within timeout. After an error other than kUnavailable, call send_fatal_error().
Task<Result<StartupPacket>> read_startup_packet(Stream& stream, Duration timeout = 60s);

// Writes an ErrorResponse of severity FATAL, ignoring a failure. The caller then closes stream.
Task<> send_fatal_error(Stream& stream, Error error);

}  // namespace sidedb
