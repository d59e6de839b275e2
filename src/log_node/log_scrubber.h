// Finds damaged log entries that no reader touches. PeerSynchronizer then starts the repair.
#pragma once

#include "log_node/log_store.h"

namespace sidedb {

// Verifies the retained log on disk, slowly, with a pause of scrub_interval_ms before each pass. Never returns.
Task<> scrub_log(LogStore& store, const Settings& settings);

}  // namespace sidedb
