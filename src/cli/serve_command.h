// The `sidedb serve` command.
#pragma once

#include "cli/command.h"

namespace sidedb {

void add_serve_command(CLI::App& application);

}  // namespace sidedb
