#include "backup/later_loads.h"

#include "catalog/load_holds.h"
#include "types/table_codec.h"

namespace sidedb {
namespace {

using VersionsByKey = std::map<std::string, RowVersion>;

// The versions that request returns for the keys of selection.
Task<Result<VersionsByKey>> read_selected_versions(PageClient& pages, ExportRows request,
                                                   const std::vector<KeyedVersion>& selection) {
  VersionsByKey versions;
  for (std::optional range = KeyRange{selection.front().key, make_next_key(selection.back().key)}; range;) {
    request.range = *range;
    SIDEDB_CO_ASSIGN(RangeReadResult batch, co_await pages.export_rows(request));
    for (auto& [key, version] : batch.rows) {
      if (std::ranges::binary_search(selection, key, {}, &KeyedVersion::key)) versions[key] = std::move(version);
    }
    range = batch.remaining;
  }
  co_return versions;
}

// Equal for equal values, also if a column was added between two versions. nullopt for a tombstone.
Result<std::optional<std::string>> normalize_version(const TableCodec& codec, const RowVersion& version,
                                                     std::span<Cell> cells) {
  if (version.kind == VersionKind::kTombstone) return std::optional<std::string>();
  SIDEDB_TRY(codec.decode_row(version.row, cells));
  std::string row;
  codec.append_row(row, cells);
  return std::optional(std::move(row));
}

Error make_returned_value_error(const Table& table, std::string_view key, std::string_view later_label) {
  Error error = make_error(ErrorCode::kObjectNotInPrerequisiteState,
                           "a later load has keys of this load in table \"{}\" and was reverted, so they would keep "
                           "this load's values",
                           table.name);
  error.detail = fmt::format("Load \"{}\" was the last to write {}.", later_label, key);
  error.hint =
      "Nothing was reverted. Revert the later revert, then this load, and then the first of those two reverts.";
  return error;
}

}  // namespace

Task<Result<LoadsByLabel>> read_published_loads(ClusterClients& clients, Lsn lsn) {
  LoadsByLabel loads;
  for (std::string first_label;;) {
    SIDEDB_CO_ASSIGN(const LabelPage page, co_await clients.read_labels(first_label, UINT32_MAX));
    if (page.loads.empty()) break;
    first_label = page.loads.rbegin()->first + '\0';
    for (const auto& [label, load] : page.loads) {
      if (load.publish_lsn <= lsn) loads[label] = load;
    }
  }
  co_return loads;
}

bool is_load_reverted(const LoadsByLabel& loads, const std::string& label) {
  const auto revert = loads.find(format_revert_label(label));
  return revert != loads.end() && revert->second.is_revert && !is_load_reverted(loads, revert->first);
}

LaterLoads find_later_loads(const LoadsByLabel& loads, Lsn reverted_lsn) {
  LaterLoads later_loads;
  for (const auto& [label, load] : loads) {
    if (load.publish_lsn <= reverted_lsn) continue;
    for (const MapId table : load.tables) {
      if (load.is_revert || is_load_reverted(loads, label)) {
        later_loads.reverted_publishes[table][load.publish_lsn] = label;
      } else if (load.mode == LoadMode::kReplaceTable) {
        later_loads.replaced_tables.insert(table);
      }
    }
  }
  return later_loads;
}

Task<Status> check_no_value_has_returned(PageClient& pages, const TableSplit& split, const LaterLoads& later_loads) {
  const Table& table = *split.copy.source;
  if (!later_loads.reverted_publishes.contains(table.id)) co_return Ok{};
  const std::map<Lsn, std::string>& labels = later_loads.reverted_publishes.at(table.id);
  const Lsn publish_lsn = split.reverted_lsn;
  const TableCodec codec(table);
  std::vector<Cell> cells(table.columns.size());
  for (std::optional range = split.range; range;) {
    ExportRows request{.map = table.id, .range = *range, .lsn = publish_lsn, .reverted_lsn = publish_lsn};
    SIDEDB_CO_ASSIGN(const RangeReadResult earlier, co_await pages.export_rows(request));
    range = earlier.remaining;
    if (earlier.rows.empty()) continue;
    request = {.map = table.id, .lsn = publish_lsn, .since_lsn = Lsn(publish_lsn.value - 1)};
    SIDEDB_CO_ASSIGN(VersionsByKey loaded, co_await read_selected_versions(pages, request, earlier.rows));
    request = {.map = table.id, .lsn = split.lsn, .since_lsn = publish_lsn};
    SIDEDB_CO_ASSIGN(VersionsByKey current, co_await read_selected_versions(pages, request, earlier.rows));
    for (const auto& [key, earlier_version] : earlier.rows) {
      const auto label = labels.find(current[key].stamp.visibility);
      if (label == labels.end()) continue;
      SIDEDB_CO_ASSIGN(const auto current_row, normalize_version(codec, current[key], cells));
      SIDEDB_CO_ASSIGN(const auto loaded_row, normalize_version(codec, loaded[key], cells));
      SIDEDB_CO_ASSIGN(const auto earlier_row, normalize_version(codec, earlier_version, cells));
      if (current_row != loaded_row || current_row == earlier_row) continue;
      // One of the two is a row, whose cells were decoded last.
      const std::string key_text =
          table.primary_key.empty() ? "such a row" : "key " + codec.get_primary_key_codec().format_key(cells);
      co_return make_returned_value_error(table, key_text, label->second);
    }
  }
  co_return Ok{};
}

}  // namespace sidedb
