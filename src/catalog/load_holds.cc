#include "catalog/load_holds.h"

#include <algorithm>
#include <ranges>

#include "catalog/hold_changes.h"
#include "common/bytes.h"

namespace sidedb {
namespace {

// Each hold can keep one more version of a row. The limit for one table keeps its small loads from displacing the holds
// of other tables.
constexpr size_t kMaximumLoadHoldsPerTable = 16;
constexpr size_t kMaximumLoadHoldCount = 256;

std::string format_load_hold_name(std::string_view label) { return fmt::format("{}load:{}", kSystemHoldPrefix, label); }

// Releases the oldest of the selected holds if they are more than limit. The one with the most rows stays.
void limit_load_holds(Catalog& catalog, size_t limit, const auto& is_selected) {
  std::vector<const RetentionHold*> holds;
  for (const auto& [name, hold] : catalog.holds) {
    if (hold->load && is_selected(*hold)) holds.push_back(hold.get());
  }
  if (holds.size() <= limit) return;
  holds.erase(std::ranges::max_element(holds, {},
                                       [](const auto* hold) { return std::pair(hold->load->row_count, hold->lsn); }));
  const RetentionHold& oldest = **std::ranges::min_element(holds, {}, &RetentionHold::lsn);
  release_hold(catalog, {oldest.definition.name, oldest.lsn, HoldReleaseReason::kTooManyLoads});
}

}  // namespace

const RetentionHold* find_load_hold(const Catalog& catalog, std::string_view label) {
  const auto entry = catalog.holds.find(format_load_hold_name(label));
  return entry == catalog.holds.end() ? nullptr : entry->second.get();
}

Result<const RetentionHold*> get_load_hold(const Catalog& catalog, std::string_view label) {
  if (const RetentionHold* hold = find_load_hold(catalog, label)) return hold;
  Error error = make_error(ErrorCode::kSnapshotTooOld, "the rows from before load \"{}\" are not kept", label);
  error.detail = "No load has been published under this label, or its hold was released.";
  for (const ReleaseHold& release : *catalog.released_holds) {
    if (release.name == format_load_hold_name(label))
      error.detail = fmt::format("Its hold was released: {}.", get_release_reason_name(release.reason));
  }
  return error;
}

bool needs_tombstones_of_absent_keys(const Catalog& catalog, MapId table) {
  const auto is_load_hold_of_table = [&](const auto& entry) {
    return entry.second->load && std::ranges::binary_search(entry.second->maps, table);
  };
  const auto is_revert_of_table = [&](const auto& entry) {
    return !entry.second.begin.reverted_label.empty() && std::ranges::count(entry.second.begin.tables, table) > 0;
  };
  return catalog.cluster_version >= kClusterVersion2 && (std::ranges::any_of(catalog.holds, is_load_hold_of_table) ||
                                                         std::ranges::any_of(catalog.open_loads, is_revert_of_table));
}

void add_load_hold(Catalog& catalog, const OpenLoad& load) {
  const std::vector<MapId>& tables = load.begin.tables;
  const Lsn precedence = load.get_stamp(tables.front(), catalog.lsn).precedence;
  // Of equal precedences the last publish wins, and a revert has skipped only the keys of earlier ones.
  // Nor has it skipped the absent keys of a table that is replaced now, or the rows of a load that is reverted now.
  const bool affects_all_reverts = (load.begin.mode == LoadMode::kReplaceTable || !load.begin.reverted_label.empty()) &&
                                   catalog.cluster_version >= kClusterVersion2;
  std::erase_if(catalog.open_loads, [&](const auto& entry) {
    const BeginLoad& other = entry.second.begin;
    return entry.first != load.id && !other.reverted_label.empty() &&
           (other.since_lsn == precedence || affects_all_reverts) &&
           std::ranges::find_first_of(other.tables, tables) != other.tables.end();
  });
  if (load.seal.revertible_until <= load.seal.unix_microseconds) return;
  RetentionHold hold{
      .definition = {format_load_hold_name(load.begin.label), "load", tables, load.seal.revertible_until},
      .lsn = Lsn(catalog.lsn.value - 1),
      .last_lsn = catalog.lsn,
      .load = HeldLoad{precedence, load.seal.row_count}};
  // A revert builds new index entries, so indexes are merged and swept as without the hold.
  hold.maps = tables;
  std::ranges::sort(hold.maps);
  catalog.holds[hold.definition.name] = std::make_shared<RetentionHold>(hold);
  for (const MapId table : tables) {
    limit_load_holds(catalog, kMaximumLoadHoldsPerTable,
                     [&](const RetentionHold& other) { return std::ranges::binary_search(other.maps, table); });
  }
  limit_load_holds(catalog, kMaximumLoadHoldCount, [](const RetentionHold&) { return true; });
}

Result<Lsn> get_revert_precedence(const Catalog& catalog, const BeginLoad& begin) {
  SIDEDB_ASSIGN(const RetentionHold* hold, get_load_hold(catalog, begin.reverted_label));
  if (begin.policy != ConflictPolicy::kKeepNewer || begin.mode != LoadMode::kUpsert ||
      begin.tables != hold->definition.tables)
    return make_error(ErrorCode::kProtocolViolation, "load \"{}\" is not a valid revert", begin.label);
  // The corrections of a large write have the precedence of its publish, and its other rows one less.
  const bool is_corrected = hold->load->precedence.value + 1 == hold->last_lsn.value;
  return is_corrected && catalog.cluster_version >= kClusterVersion2 ? hold->last_lsn : hold->load->precedence;
}

std::string format_revert_label(std::string_view label) {
  std::string revert_label = fmt::format("revert:{}", label);
  return revert_label.size() <= kMaximumLabelBytes ? revert_label
                                                   : fmt::format("revert:{:016x}", compute_checksum(label));
}

}  // namespace sidedb
