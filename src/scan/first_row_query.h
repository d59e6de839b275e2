// Answers FindFirstRow.
#pragma once

#include "protocol/scan_messages.h"
#include "scan/scan_session.h"

namespace sidedb {

// On the loop of the sessions.
Task<Result<FindFirstRow::Response>> find_first_row(ScanServices services, FindFirstRow request);

}  // namespace sidedb
