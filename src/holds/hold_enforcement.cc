#include "holds/hold_enforcement.h"

#include <spdlog/spdlog.h>

#include "catalog/hold_changes.h"
#include "runtime/wall_clock.h"

namespace sidedb {
namespace {

constexpr Duration kEnforcementInterval = 1s;

}  // namespace

std::vector<ReleaseHold> plan_hold_releases(const Catalog& catalog, const HoldUsageByServer& usages,
                                            int64_t unix_microseconds) {
  HoldUsageByServer low_space_usages = usages;
  std::erase_if(low_space_usages, [](const auto& entry) { return !entry.second.is_low_on_space; });
  std::vector<ReleaseHold> releases;
  std::optional<ReleaseHold> oldest;
  for (const auto& [name, hold] : catalog.holds) {
    const CreateHold& limits = hold->definition;
    if (limits.expiry_unix_microseconds != 0 && limits.expiry_unix_microseconds <= unix_microseconds) {
      releases.push_back({name, hold->lsn, HoldReleaseReason::kExpired});
    } else if (limits.budget_bytes != 0 && sum_held_bytes(usages, hold->lsn) > limits.budget_bytes) {
      releases.push_back({name, hold->lsn, HoldReleaseReason::kOverBudget});
    } else if (sum_held_bytes(low_space_usages, hold->lsn) > 0 && (!oldest || hold->lsn < oldest->lsn)) {
      oldest = {name, hold->lsn, HoldReleaseReason::kLowDiskSpace};
    }
  }
  if (releases.empty() && oldest) releases.push_back(*oldest);
  return releases;
}

Task<> enforce_hold_limits(const ClusterConfig& cluster, std::function<CatalogPointer()> get_active_catalog) {
  for (std::optional<HoldClient> client;; co_await sleep_for(kEnforcementInterval)) {
    const CatalogPointer catalog = get_active_catalog();
    if (!catalog || catalog->holds.empty()) continue;
    if (!client) client.emplace(cluster);
    const HoldUsageByServer usages = co_await client->measure_holds();
    const std::vector<ReleaseHold> releases = plan_hold_releases(*catalog, usages, get_unix_microseconds());
    for (const ReleaseHold& release : releases) {
      const Status status = co_await client->release_hold(release, catalog->controller_epoch);
      if (!status) break;  // the next round plans again
      spdlog::warn("released hold {:?} at LSN {}: {}", release.name, release.lsn,
                   get_release_reason_name(release.reason));
    }
  }
}

}  // namespace sidedb
