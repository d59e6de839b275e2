#pragma once

#include <string_view>

namespace sidedb {

// True for the settings that are either on or off, and so also take true and false.
inline bool is_switch_setting(std::string_view name) {
  return name == "disable_isolation" || name == "disable_read_confirmation" || name == "force_distribution" ||
         name == "force_offload" || name == "log_disks_can_roll_back";
}

}  // namespace sidedb
