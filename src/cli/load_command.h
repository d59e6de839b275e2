// The `sidedb load` command.
#pragma once

#include "bulk_load/load_driver.h"
#include "cli/command.h"

namespace sidedb {

void add_load_command(CLI::App& application);

// The process's driver, which is created at the first call. Call it on the main loop.
LoadDriver& get_load_driver(const ClusterConfig& cluster);

}  // namespace sidedb
