// `sidedb export`.
#pragma once

#include "cli/command.h"

namespace sidedb {

void add_export_command(CLI::App& application);

}  // namespace sidedb
