// The `sidedb status` command.
#pragma once

#include "cli/command.h"

namespace sidedb {

void add_status_command(CLI::App& application);

}  // namespace sidedb
