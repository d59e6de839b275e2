#include "runtime/running_settings.h"

namespace sidedb {
namespace {

const Settings* running_settings = nullptr;

}  // namespace

void set_running_settings(const Settings& settings) { running_settings = &settings; }

Result<SettingNumbers> list_running_settings() {
  if (running_settings == nullptr) return Error{ErrorCode::kUndefinedObject, "this process runs no node"};
  return list_setting_values(*running_settings);
}

}  // namespace sidedb
