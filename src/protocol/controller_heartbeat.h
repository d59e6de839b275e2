// The RPC by which controllers learn from the primary whether the active one still works.
#pragma once

#include "common/ids.h"

namespace sidedb {

// For the primary. Returns the milliseconds since the last heartbeat of the latest epoch, or since the primary's start.
struct SendControllerHeartbeat {
  static constexpr std::string_view kMethod = "primary.send_controller_heartbeat";
  using Response = uint64_t;
  Lsn epoch;  // of the active controller; zero only reads the result
};

}  // namespace sidedb
