// The `sidedb bench` command.
#pragma once

#include "cli/command.h"

namespace sidedb {

void add_bench_command(CLI::App& application);

}  // namespace sidedb
