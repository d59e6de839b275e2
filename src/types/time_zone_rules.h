// The IANA time zone rules, which are compiled into the executable. With each host's own files, a loader, the primary
// and a scan worker could convert the same value differently.
#pragma once

#include <absl/time/time.h>

#include <optional>
#include <string_view>

namespace sidedb {

// name is in any letter case. Thread-safe.
std::optional<absl::TimeZone> find_iana_time_zone(std::string_view name);

}  // namespace sidedb
