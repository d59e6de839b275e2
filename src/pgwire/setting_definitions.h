// The run-time parameters that every endpoint has.
#pragma once

#include "pgwire/session_settings.h"

namespace sidedb {

std::span<const SettingDefinition> get_common_setting_definitions();

// A number with an optional unit (us, ms, s, min, h, d), rounded to milliseconds, which are also the default unit.
std::optional<std::chrono::milliseconds> parse_timeout(std::string_view text);

}  // namespace sidedb
