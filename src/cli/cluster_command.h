// The `sidedb cluster` command.
#pragma once

#include "cli/command.h"

namespace sidedb {

void add_cluster_command(CLI::App& application);

}  // namespace sidedb
