// `sidedb log accept-data-loss`: resumes a log whose nodes cannot prove that they hold every acknowledged commit.
#pragma once

#include "cli/command.h"

namespace sidedb {

void add_log_command(CLI::App& application);

}  // namespace sidedb
