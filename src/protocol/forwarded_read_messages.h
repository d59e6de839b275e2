// Reads of the primary that pass through another page server. See journal/read-forwarding.md.
#pragma once

#include "protocol/page_server_messages.h"
#include "runtime/environment.h"
#include "runtime/log_identity.h"

namespace sidedb {

// The time for which a forwarder waits for ForwardRead::server.
constexpr Duration kForwardedReadTimeout = 500ms;

// On the RPC address. The receiver serves read if it is server, and otherwise forwards it there. The response is
// nullopt after any failure of that, whose cause the primary learns by asking server itself.
template <typename Read>
struct ForwardRead {
  static_assert(std::same_as<Read, ReadRows> || std::same_as<Read, ReadRange>);
  static constexpr std::string_view kMethod =
      std::same_as<Read, ReadRows> ? "page_server.forward_read_rows" : "page_server.forward_read_range";
  using Response = std::optional<typename Read::Response>;

  NodeName server;
  LogIdentity primary;  // server checks it as it checks the sender of a direct request
  // The receiver responds at a multiple of this interval on its clock, so that responses share packets. Zero: at once.
  uint32_t response_interval_microseconds = 0;
  Read read;
};

}  // namespace sidedb
