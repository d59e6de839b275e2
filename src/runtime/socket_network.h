// The network of SystemEnvironment: TCP, and between nodes on a loopback address Unix sockets, which cost far less CPU
// per message. Internal to this library.
#pragma once

#include "runtime/network.h"

namespace sidedb {

// Works on EpollEventLoops.
Network& get_socket_network();
// The bytes that this process has written to its streams.
uint64_t count_sent_bytes();

}  // namespace sidedb
