// The `sidedb loads list` and `sidedb loads abort` commands.
#pragma once

#include "cli/command.h"

namespace sidedb {

void add_loads_command(CLI::App& application);

}  // namespace sidedb
