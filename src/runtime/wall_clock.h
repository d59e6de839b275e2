// The wall-clock time in the unit of stored formats.
#pragma once

#include "runtime/environment.h"

namespace sidedb {

// Since 1970. Valid on any executor.
inline int64_t get_unix_microseconds() {
  return get_environment().get_wall_time().time_since_epoch() / std::chrono::microseconds(1);
}

}  // namespace sidedb
