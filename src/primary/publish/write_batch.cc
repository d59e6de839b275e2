#include "primary/publish/write_batch.h"

namespace sidedb {

Status WriteBatch::add_commit(WriteSet& commit) {
  const auto is_written = [&](MapId index) { return commit.find_map_writes(index) != nullptr; };
  for (const auto& [map, versions] : commit.get_maps()) {
    const MapId table = map->get_id();
    if (!constraints_.get_tables().contains(table) && std::ranges::count(load_.begin.tables, table) == 0) continue;
    for (const auto& [key, version] : versions) {
      if (version.row) {
        SIDEDB_TRY(add_row({table, key, *version.row}, is_written));
      } else {
        add_deletion(table, key);
      }
    }
  }
  return Ok{};
}

Status WriteBatch::add_publish(const PublishedRows& publish) {
  for (const auto& [table, rows] : *publish.rows) {
    for (const auto& [key, row] : rows) {
      const bool is_deletion =
          publish.load.mode == LoadMode::kDelete || (!publish.load.reverted_label.empty() && row.empty());
      if (publish.load.mode == LoadMode::kUpsert && !is_deletion) {
        SIDEDB_TRY(add_row({table, key, row, /*is_published=*/true}, [](MapId /*index*/) { return true; }));
      } else if (is_deletion) {
        add_deletion(table, key);
      } else if (constraints_.checks_write(table, /*is_deletion=*/false)) {
        previewed_keys[table].push_back(key);  // row has only the updated columns
      }
    }
  }
  return Ok{};
}

Status WriteBatch::add_row(const WrittenRow& row, absl::FunctionRef<bool(MapId)> may_change_index) {
  const bool may_be_in_input = may_contain_key(load_, row.table, row.key);
  if ((load_.begin.policy == ConflictPolicy::kFail || load_.begin.snapshot_lsn) && may_be_in_input)
    rows_with_forbidden_keys.push_back(row);
  if (!constraints_.checks_write(row.table, /*is_deletion=*/false)) return Ok{};
  const CheckedTable& table = constraints_.get_table(row.table);
  const bool may_be_loaded = may_be_in_input || (table.is_loaded && load_.begin.mode == LoadMode::kReplaceTable);
  if (constraints_.needs_preview(row.table, may_be_loaded ? KeyScope::kAny : KeyScope::kNotLoaded, may_change_index)) {
    previewed_keys[row.table].emplace_back(row.key);
    return Ok{};
  }
  // Under kKeepNewer, any write makes the row keep a value that the load may give to another.
  const bool may_replace_loaded_row = may_be_loaded && load_.begin.policy == ConflictPolicy::kKeepNewer;
  for (const CheckedUniqueIndex& index : table.unique_indexes) {
    if (!may_replace_loaded_row && !may_change_index(index.key.map)) continue;
    cells_.resize(table.definition->columns.size());
    SIDEDB_TRY(table.codec.decode_row(row.row, cells_));
    SIDEDB_ASSIGN(std::optional<std::string> value, index.encode_value(cells_));
    if (value) unique_values[index.key.map].push_back({row.table, row.key, *std::move(value)});
  }
  return Ok{};
}

void WriteBatch::add_deletion(MapId table, std::string_view key) {
  if (load_.begin.snapshot_lsn && may_contain_key(load_, table, key)) rows_with_forbidden_keys.push_back({table, key});
  if (constraints_.checks_write(table, /*is_deletion=*/true)) previewed_keys[table].emplace_back(key);
}

}  // namespace sidedb
