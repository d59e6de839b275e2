// The output of commands with --json.
#pragma once

#include <nlohmann/json.hpp>

#include "cli/command.h"

namespace sidedb {

inline void print_json_line(const nlohmann::ordered_json& value) {
  print_output("{}\n", value.dump(-1, ' ', /*ensure_ascii=*/false, nlohmann::json::error_handler_t::replace));
}

}  // namespace sidedb
