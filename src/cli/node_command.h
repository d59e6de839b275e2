// sidedb node add|drain|remove
#pragma once

#include "cli/command.h"

namespace sidedb {

void add_node_command(CLI::App& application);

}  // namespace sidedb
