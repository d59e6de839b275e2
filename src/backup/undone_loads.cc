#include "backup/undone_loads.h"

#include <ranges>

#include "catalog/load_holds.h"

namespace sidedb {
namespace {

Error make_unheld_rows_error(std::string_view label, const Table& table) {
  return {ErrorCode::kSnapshotTooOld,
          fmt::format(R"(the revert would bring back rows of the reverted load "{}" in table "{}", and the rows from )"
                      "before that load are not kept",
                      label, table.name),
          "", "Nothing was reverted. Read the earlier rows with sidedb.snapshot_before_load, and load the right ones."};
}

}  // namespace

std::vector<UndoneLoad> find_undone_loads(const Catalog& catalog, LoadsByLabel loads, const std::string& label,
                                          Lsn publish_lsn, MapId table) {
  // If the load is itself a revert, this changes which of the earlier ones are in effect.
  loads[format_revert_label(label)] = {.publish_lsn = Lsn::get_maximum(), .is_revert = true};
  std::multimap<Lsn, std::string> earlier_labels;
  for (const auto& [earlier_label, load] : loads) {
    if (load.publish_lsn < publish_lsn && std::ranges::count(load.tables, table) > 0)
      earlier_labels.emplace(load.publish_lsn, earlier_label);
  }
  std::vector<UndoneLoad> undone_loads;
  Lsn last_revert_lsn;  // of the reverts of the loads so far
  // The reverts whose rows may be those of a load that was reverted after them.
  std::set<std::string> outdated_reverts;
  for (const auto& [lsn, earlier_label] : earlier_labels) {
    const bool is_held = find_load_hold(catalog, earlier_label) != nullptr;
    if (is_load_reverted(loads, earlier_label)) {
      const auto& [revert_label, revert] = *loads.find(format_revert_label(earlier_label));
      if (is_held && revert.publish_lsn < last_revert_lsn) outdated_reverts.insert(revert_label);
      last_revert_lsn = std::max(last_revert_lsn, revert.publish_lsn);
      undone_loads.push_back({lsn, revert.publish_lsn, is_held});
    } else if (is_held && outdated_reverts.contains(earlier_label)) {
      undone_loads.push_back({lsn, Lsn::get_maximum(), is_held});
    } else if (loads.at(earlier_label).mode == LoadMode::kReplaceTable) {
      undone_loads.clear();
    }
  }
  // Only these can be reached from publish_lsn.
  std::vector<UndoneLoad> reachable_loads;
  Lsn first_lsn = publish_lsn;
  for (const UndoneLoad& load : undone_loads | std::views::reverse) {
    if (load.revert_lsn < first_lsn) continue;
    reachable_loads.insert(reachable_loads.begin(), load);
    if (load.is_held) first_lsn = load.publish_lsn;
  }
  return reachable_loads;
}

Task<Status> check_earlier_rows_are_held(PageClient& pages, const TableSplit& split, const LoadsByLabel& loads) {
  const Table& table = *split.copy.source;
  std::map<Lsn, std::string> unheld_labels;
  for (const UndoneLoad& undone : split.undone_loads) {
    if (undone.is_held) continue;
    const auto& [label, load] =
        *std::ranges::find(loads, undone.publish_lsn, [](const auto& entry) { return entry.second.publish_lsn; });
    // Without its hold, no version shows which keys it has deleted.
    if (load.mode == LoadMode::kReplaceTable) co_return make_unheld_rows_error(label, table);
    unheld_labels[undone.publish_lsn] = label;
  }
  for (std::optional range = split.range; range && !unheld_labels.empty();) {
    ExportRows request{.map = table.id,
                       .range = *range,
                       .lsn = split.lsn,
                       .reverted_lsn = split.reverted_lsn,
                       .undone_loads = split.undone_loads};
    SIDEDB_CO_ASSIGN(const RangeReadResult batch, co_await pages.export_rows(std::move(request)));
    for (const auto& [key, version] : batch.rows) {
      if (const auto label = unheld_labels.find(version.stamp.visibility); label != unheld_labels.end())
        co_return make_unheld_rows_error(label->second, table);
    }
    range = batch.remaining;
  }
  co_return Ok{};
}

}  // namespace sidedb
