#include "catalog/hold_changes.h"

#include <algorithm>
#include <array>
#include <set>

namespace sidedb {
namespace {

constexpr size_t kMaximumHoldNameBytes = 256;
constexpr size_t kMaximumReleasedHoldCount = 64;

}  // namespace

Status apply_hold_change(Catalog& catalog, const CreateHold& change) {
  if (catalog.cluster_version < kClusterVersion1) {
    return make_error(ErrorCode::kFeatureNotSupported, "retention holds need cluster version {}", kClusterVersion1);
  }
  if (change.name.empty() || std::max(change.name.size(), change.owner.size()) > kMaximumHoldNameBytes) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "a hold's name must not be empty, and its name and owner have at most {} bytes",
                      kMaximumHoldNameBytes);
  }
  if (catalog.holds.contains(change.name)) {
    return make_error(ErrorCode::kDuplicateObject, "hold \"{}\" already exists", change.name);
  }
  // Log nodes have no positions for older times, so a longer window would never move.
  if (change.window_seconds > uint64_t{48} * 3600) {
    return make_error(ErrorCode::kInvalidParameterValue, "a hold's window is at most 48 hours");
  }
  if (change.name.starts_with(kSystemHoldPrefix)) {
    return make_error(ErrorCode::kInvalidParameterValue, "the prefix \"{}\" of hold names is reserved",
                      kSystemHoldPrefix);
  }
  const auto is_requested = [](const auto& entry) { return !entry.first.starts_with(kSystemHoldPrefix); };
  if (std::cmp_greater_equal(std::ranges::count_if(catalog.holds, is_requested), kMaximumHoldCount)) {
    return make_error(ErrorCode::kProgramLimitExceeded, "{} holds exist, which is the maximum", kMaximumHoldCount);
  }
  for (const MapId table : change.tables) {
    if (!catalog.find_table(table)) {
      return make_error(ErrorCode::kUndefinedTable, "table with id {} does not exist", table);
    }
  }
  auto hold = std::make_shared<RetentionHold>(change, catalog.lsn);
  for (const auto& [id, table] : catalog.tables) {
    if (change.tables.empty() ? table->is_staging : std::ranges::count(change.tables, id) == 0) continue;
    std::ranges::copy(table->list_maps(), std::back_inserter(hold->maps));
  }
  std::ranges::sort(hold->maps);
  if (change.window_seconds > 0) {
    hold->last_lsn = Lsn(Lsn::get_maximum().value - 1);
    for (const MapId table : change.tables) hold->followed_tables.push_back(catalog.find_table(table)->get_object_id());
  }
  catalog.holds[change.name] = std::move(hold);
  return Ok{};
}

Status apply_hold_change(Catalog& catalog, const ReleaseHold& change) {
  if (!catalog.holds.contains(change.name) || catalog.holds.at(change.name)->lsn != change.lsn) {
    return make_error(ErrorCode::kUndefinedObject, "hold \"{}\" does not exist at LSN {}", change.name, change.lsn);
  }
  if (!change.first_kept_lsn) {
    release_hold(catalog, change);
    return Ok{};
  }
  const auto hold = std::make_shared<RetentionHold>(*catalog.holds.at(change.name));
  if (hold->definition.window_seconds == 0 || change.first_kept_lsn < hold->lsn ||
      change.first_kept_lsn > catalog.lsn) {
    return make_error(ErrorCode::kInvalidParameterValue, "hold \"{}\" cannot move to LSN {}", change.name,
                      change.first_kept_lsn);
  }
  hold->lsn = change.first_kept_lsn;
  std::erase_if(hold->drop_lsns,
                [&](const auto& drop) { return drop.second <= hold->lsn && std::erase(hold->maps, drop.first) > 0; });
  catalog.holds[change.name] = hold;
  return Ok{};
}

void release_hold(Catalog& catalog, const ReleaseHold& change) {
  catalog.holds.erase(change.name);
  auto released = std::make_shared<std::vector<ReleaseHold>>(*catalog.released_holds);
  if (released->size() >= kMaximumReleasedHoldCount) released->erase(released->begin());
  released->push_back(change);
  catalog.released_holds = std::move(released);
}

void update_held_maps(Catalog& catalog) {
  const auto previous_holds = catalog.holds;
  for (const auto& [name, previous] : previous_holds) {
    const auto exists = [&](MapId table) { return catalog.tables.contains(table); };
    if (previous->load && !std::ranges::all_of(previous->definition.tables, exists))
      release_hold(catalog, {name, previous->lsn, HoldReleaseReason::kTableReplaced});
    if (previous->definition.window_seconds == 0) continue;
    const auto hold = std::make_shared<RetentionHold>(*previous);
    std::set<MapId> maps(hold->maps.begin(), hold->maps.end());
    for (const MapId map : maps) {
      if (!catalog.maps.contains(map)) hold->drop_lsns.try_emplace(map, catalog.lsn);
    }
    for (const auto& [id, table] : catalog.tables) {
      if (hold->followed_tables.empty() ? table->is_staging
                                        : std::ranges::count(hold->followed_tables, table->get_object_id()) == 0)
        continue;
      for (const MapId map : table->list_maps()) maps.insert(map);
    }
    hold->maps.assign(maps.begin(), maps.end());
    catalog.holds[name] = hold;
  }
}

std::string_view get_release_reason_name(HoldReleaseReason reason) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"requested", "expired", "over_budget", "low_disk_space", "too_many_loads", "table_replaced"});
  return kNames.at(static_cast<size_t>(reason));
}

}  // namespace sidedb
