// The `sidedb url` command.
#pragma once

#include "cli/command.h"

namespace sidedb {

void add_url_command(CLI::App& application);

}  // namespace sidedb
