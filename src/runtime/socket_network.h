// The network of SystemEnvironment: TCP, and between nodes on a loopback address Unix sockets, which cost far less CPU
// per message.
#pragma once

#include "runtime/network.h"

namespace sidedb {

// Works on EpollEventLoops.
Network& get_socket_network();
// Makes this process authenticate itself and its peers with the cluster secret in directory, and lets it listen on
// addresses other than loopback. Call it before the process uses the network. An empty directory means no credentials.
// The process follows later changes of the files.
Status set_node_credentials(const std::string& directory);
// TlsContext::list_key_identities() of the secrets in use; empty without credentials.
std::vector<std::string> list_node_key_identities();
// The bytes that this process has written to its streams.
uint64_t count_sent_bytes();

}  // namespace sidedb
