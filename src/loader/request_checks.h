// Rejects, with kProtocolViolation, the requests that a loader's tasks could not run safely.
#pragma once

#include "protocol/loader_messages.h"

namespace sidedb {

Status check_split(const FileSplit& split);
Status check_split(const TableSplit& split);
// split is the input of request.
Status check_map_request(const MapSplit& request, const FileSplit& split);
Status check_map_request(const MapSplit& request, const TableSplit& split);

}  // namespace sidedb
