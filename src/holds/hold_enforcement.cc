#include "holds/hold_enforcement.h"

#include <spdlog/spdlog.h>

#include "catalog/hold_changes.h"
#include "runtime/wall_clock.h"

namespace sidedb {
namespace {

constexpr Duration kEnforcementInterval = 1s;
constexpr uint64_t kMinimumRevertBudgetBytes = uint64_t{32} << 20;
// Of the bytes of the current rows. It admits one refresh of a fifth of a table and the transactions after it, not two.
constexpr uint64_t kRevertBudgetPercent = 30;
// Of the rows of its tables.
constexpr uint64_t kLargeLoadPercent = 1;
constexpr uint64_t kStepsPerWindow = 16;

// Whether hold belongs to a load that is large for its tables, and that no load of a similar size has followed.
bool is_latest_large_load(const Catalog& catalog, const RetentionHold& hold, const HoldUsageByServer& usages) {
  uint64_t table_row_count = 0;
  for (const auto& [server, usage] : usages) {
    for (const MapId table : hold.definition.tables) {
      if (usage.row_count_by_map.contains(table))
        table_row_count += usage.row_count_by_map.at(table) / catalog.find_map(table)->replica_count;
    }
  }
  return hold.load->row_count * 100 >= table_row_count * kLargeLoadPercent &&
         std::ranges::none_of(catalog.holds, [&](const auto& entry) {
           const RetentionHold& later = *entry.second;
           return later.load && later.lsn > hold.lsn && later.load->row_count >= hold.load->row_count / 10 &&
                  std::ranges::find_first_of(later.maps, hold.definition.tables) != later.maps.end();
         });
}

// The latest refresh of any size is exempt, so that it can always be reverted.
bool exceeds_revert_budget(const Catalog& catalog, const RetentionHold& hold, const HoldUsageByServer& usages) {
  uint64_t live_bytes = 0;
  for (const auto& [server, usage] : usages) {
    if (usage.live_bytes_by_hold.contains(hold.lsn)) live_bytes += usage.live_bytes_by_hold.at(hold.lsn);
  }
  const uint64_t budget_bytes = std::max(kMinimumRevertBudgetBytes, live_bytes * kRevertBudgetPercent / 100);
  return sum_held_bytes(usages, hold.lsn) > budget_bytes && !is_latest_large_load(catalog, hold, usages);
}

// step_times has the last step of each window.
Task<> move_windows(HoldClient& client, const Catalog& catalog, std::map<std::string, TimePoint>& step_times) {
  std::erase_if(step_times, [&](const auto& entry) { return !catalog.holds.contains(entry.first); });
  for (const auto& [name, hold] : catalog.holds) {
    const Duration window = std::chrono::seconds(std::min<uint64_t>(hold->definition.window_seconds, UINT32_MAX));
    if (window == 0s ||
        (step_times.contains(name) && get_monotonic_time() - step_times[name] < window / kStepsPerWindow))
      continue;
    const Result<LsnBounds> bounds = co_await client.find_lsn_at_time(get_unix_microseconds() - window / 1us);
    if (!bounds) continue;
    step_times[name] = get_monotonic_time();
    if (bounds->lower <= hold->lsn) continue;
    std::ignore = co_await client.release_hold({.name = name, .lsn = hold->lsn, .first_kept_lsn = bounds->lower},
                                               catalog.controller_epoch);
  }
}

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
    } else if (hold->load ? exceeds_revert_budget(catalog, *hold, usages)
                          : limits.budget_bytes != 0 && sum_held_bytes(usages, hold->lsn) > limits.budget_bytes) {
      releases.push_back({name, hold->lsn, HoldReleaseReason::kOverBudget});
    } else if (sum_held_bytes(low_space_usages, hold->lsn) > 0 && (!oldest || hold->lsn < oldest->lsn)) {
      oldest = {name, hold->lsn, HoldReleaseReason::kLowDiskSpace};
    }
  }
  if (releases.empty() && oldest) releases.push_back(*oldest);
  return releases;
}

Task<> enforce_hold_limits(const ClusterConfig& cluster, std::function<CatalogPointer()> get_active_catalog) {
  std::map<std::string, TimePoint> window_step_times;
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
    co_await move_windows(*client, *catalog, window_step_times);
  }
}

}  // namespace sidedb
