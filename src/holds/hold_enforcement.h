// The controller's release of retention holds that have expired or take too much space.
#pragma once

#include <functional>

#include "holds/hold_client.h"

namespace sidedb {

// The holds that have expired or exceed their budget. If there is none, the oldest that takes space on a server that is
// low on it.
std::vector<ReleaseHold> plan_hold_releases(const Catalog& catalog, const HoldUsageByServer& usages,
                                            int64_t unix_microseconds);

// Proposes those releases periodically. get_active_catalog returns null while the controller is not the active one.
// Never returns.
Task<> enforce_hold_limits(const ClusterConfig& cluster, std::function<CatalogPointer()> get_active_catalog);

}  // namespace sidedb
