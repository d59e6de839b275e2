// Rejects, with kProtocolViolation, the requests that a loader's tasks could not run safely.
#pragma once

#include "loader/messages.h"

namespace sidedb {

Status check_split(const InputSplit& split);
Status check_map_request(const MapSplit& request);

}  // namespace sidedb
