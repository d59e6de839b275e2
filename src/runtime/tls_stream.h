// TLS on top of another Stream.
#pragma once

#include "runtime/network.h"
#include "runtime/tls_context.h"

namespace sidedb {

enum class TlsUsage : uint8_t {
  kEncryption,
  kHandshakeOnly,  // both sides continue without TLS once they have authenticated each other
};

// The results of a handshake between nodes.
struct TlsSession {
  std::string connection_id;  // the same on both ends; neither can choose it
  std::string key_identity;   // of the pre-shared key
  std::string server_name;    // that the client has sent
};

struct TlsOptions {
  ConnectionSide side = ConnectionSide::kServer;
  TlsUsage usage = TlsUsage::kEncryption;
  Executor* handshake_pool = nullptr;  // computes the handshake; null for the calling loop
  std::string server_name;             // that a client sends, unless it is empty
  TlsSession* session = nullptr;       // if it is not null, a successful handshake sets it
};

// Performs the handshake, and reads no byte beyond it. Closing transport ends it. kInvalidAuthorization if either side
// refuses the other.
Task<Result<std::unique_ptr<Stream>>> start_tls(std::unique_ptr<Stream> transport, const TlsContext& context,
                                                TlsOptions options);

}  // namespace sidedb
