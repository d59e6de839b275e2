#pragma once

#include "cli/command.h"

namespace sidedb {

void add_holds_command(CLI::App& application);

}  // namespace sidedb
