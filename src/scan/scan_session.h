// One SQL connection to a scan worker.
#pragma once

#include "scan/scan_services.h"

namespace sidedb {

std::vector<SettingDefinition> list_scan_settings(const Settings& settings);
std::unique_ptr<SessionHandler> create_scan_session(const ScanServices& services, SessionContext& connection);

}  // namespace sidedb
