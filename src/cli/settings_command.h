#pragma once

#include "cli/command.h"

namespace sidedb {

void add_settings_command(CLI::App& application);

}  // namespace sidedb
