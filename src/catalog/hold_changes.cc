#include "catalog/hold_changes.h"

#include <algorithm>
#include <array>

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
  catalog.holds[change.name] = std::move(hold);
  return Ok{};
}

Status apply_hold_change(Catalog& catalog, const ReleaseHold& change) {
  if (!catalog.holds.contains(change.name) || catalog.holds.at(change.name)->lsn != change.lsn) {
    return make_error(ErrorCode::kUndefinedObject, "hold \"{}\" does not exist at LSN {}", change.name, change.lsn);
  }
  catalog.holds.erase(change.name);
  auto released = std::make_shared<std::vector<ReleaseHold>>(*catalog.released_holds);
  if (released->size() >= kMaximumReleasedHoldCount) released->erase(released->begin());
  released->push_back(change);
  catalog.released_holds = std::move(released);
  return Ok{};
}

std::string_view get_release_reason_name(HoldReleaseReason reason) {
  constexpr auto kNames = std::to_array<std::string_view>({"requested", "expired", "over_budget", "low_disk_space"});
  return kNames.at(static_cast<size_t>(reason));
}

}  // namespace sidedb
