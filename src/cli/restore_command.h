// The `sidedb restore` command.
#pragma once

#include "cli/command.h"

namespace sidedb {

void add_restore_command(CLI::App& application);

}  // namespace sidedb
