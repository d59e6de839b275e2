// The settings with which this process's node runs.
#pragma once

#include "common/result.h"
#include "common/setting_overrides.h"

namespace sidedb {

// Every RpcServer answers it.
struct GetRunningSettings {
  static constexpr std::string_view kMethod = "node.get_running_settings";
  using Response = SettingNumbers;
};

// Before the first RpcServer. settings lives until the process exits.
void set_running_settings(const Settings& settings);
Result<SettingNumbers> list_running_settings();

}  // namespace sidedb
