// RPC connections for the work of sessions, whose count must not depend on the count of sessions.
#pragma once

#include "runtime/rpc.h"

namespace sidedb {

// The channel to address that all coroutines of the calling event loop share. It closes when the last one releases it.
std::shared_ptr<RpcChannel> acquire_shared_channel(const Address& address);
// Later calls of acquire_shared_channel() return another channel, so that the unanswered calls of this one are freed.
void retire_shared_channel(const std::shared_ptr<RpcChannel>& channel);

}  // namespace sidedb
