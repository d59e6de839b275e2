// The `sidedb backup` command.
#pragma once

#include "cli/command.h"

namespace sidedb {

void add_backup_command(CLI::App& application);

}  // namespace sidedb
