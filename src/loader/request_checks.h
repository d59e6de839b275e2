// Rejects, with kProtocolViolation, the requests that a loader's tasks could not run safely.
#pragma once

#include "bulk_load/loader_messages.h"

namespace sidedb {

Status check_split(const FileSplit& split);
Status check_split(const TableSplit& split);
// split is the input of request. plan is null if the task only counts records.
Status check_map_request(const MapSplit& request, const TablePlan* plan, const FileSplit& split);
Status check_map_request(const MapSplit& request, const TablePlan* plan, const TableSplit& split);

}  // namespace sidedb
