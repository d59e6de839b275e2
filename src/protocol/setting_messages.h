#pragma once

#include "common/setting_overrides.h"

namespace sidedb {

// The committed ones that a log node has applied. It is served on the bulk address.
struct ReadSettingOverrides {
  static constexpr std::string_view kMethod = "log.read_setting_overrides";
  using Response = SettingOverrides;
};

}  // namespace sidedb
