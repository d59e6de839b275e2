// `sidedb primary switchover`.
#pragma once

#include "cli/command.h"

namespace sidedb {

void add_primary_command(CLI::App& application);

}  // namespace sidedb
