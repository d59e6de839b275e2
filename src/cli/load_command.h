// The `sidedb load` command.
#pragma once

#include "bulk_load/load_driver.h"
#include "cli/command.h"

namespace sidedb {

void add_load_command(CLI::App& application);

// SIGINT and SIGTERM then set the result. A second signal ends the process, and its loads abort when their leases
// expire.
const std::atomic<bool>& cancel_on_signals();

// The process's driver, which is created at the first call. Call it on the main loop.
LoadDriver& get_load_driver(const ClusterConfig& cluster);

}  // namespace sidedb
