// The `sidedb loads revert` command.
#pragma once

#include "cli/command.h"

namespace sidedb {

void add_revert_command(CLI::App& loads_command);

}  // namespace sidedb
