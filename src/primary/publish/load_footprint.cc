#include "primary/publish/load_footprint.h"

#include "bulk_load/constraints/load_constraints.h"
#include "primary/publish/load_key_filters.h"
#include "primary/rows/cache_entry.h"

namespace sidedb {
namespace {

Cell find_cell(std::string_view row, ColumnId column) {
  for (RowReader reader(row); reader.read_next();) {
    if (reader.get_column() == column) return reader.get_cell();
  }
  return {};
}

}  // namespace

LoadFootprint::LoadFootprint(const Catalog& catalog, OpenLoad load, const LoadConstraints& constraints,
                             LoadKeyFiltersPointer key_filters, std::shared_ptr<const CorrectedRows> corrected_rows)
    : load_(std::move(load)), key_filters_(std::move(key_filters)), corrected_rows_(std::move(corrected_rows)) {
  for (const MapId id : load_.begin.tables) {
    LoadedTable& table = tables_[id];
    table.has_checked_merges = load_.begin.mode == LoadMode::kUpdate && constraints.get_tables().contains(id);
    for (const Index& index : catalog.find_table(id)->indexes) {
      if (!index.is_unique) continue;
      std::ranges::copy(index.list_read_columns(), std::back_inserter(table.unique_columns));
    }
  }
  const auto add_guard = [&](MapId map, ClaimKind kind) { guards_[map] = std::max(guards_[map], kind); };
  for (const auto& [id, table] : constraints.get_tables()) {
    for (const CheckedUniqueIndex& index : table.unique_indexes) add_guard(index.key.map, ClaimKind::kUniqueValue);
  }
  for (const CheckedForeignKey& key : constraints.get_foreign_keys()) {
    const bool references_index = key.parent_key.map != key.parent_key.table;
    if (key.adds_references) {
      add_guard(key.parent_key.table, ClaimKind::kPossibleRemoval);
      if (references_index) index_parents_.insert(key.parent_key.table);
    }
    // A transaction could add a value that the load lacks to a row that the load replaces, and reference it. In mode
    // kDelete, its lock on that row conflicts by itself.
    if (key.removes_values && references_index && load_.begin.mode != LoadMode::kDelete) {
      add_guard(key.parent_key.map, ClaimKind::kReferencedValue);
      tables_.at(key.parent_key.table).removes_referenced_values = true;
    }
  }
}

std::vector<MapId> LoadFootprint::list_maps() const {
  std::vector<MapId> maps = load_.begin.tables;
  for (const auto& [map, kind] : guards_) {
    if (!tables_.contains(map)) maps.push_back(map);
  }
  return maps;
}

bool LoadFootprint::conflicts_with_lock(const CacheEntry& entry, RowLockMode mode) const {
  if (mode == RowLockMode::kUpdate && entry.version.row && index_parents_.contains(entry.map)) return true;
  if (!entry.is_in_load) return false;
  // A lock on an absent key precedes an insert, which the load would overwrite or delete.
  const RowPointer& current_row = entry.version.row;
  const RowPointer published_row = entry.compute_published_row(load_);
  if (!current_row || !published_row) return true;
  const LoadedTable& table = tables_.at(entry.map);
  // A commit after the last check for concurrent writes would be overwritten, even by an unchanged row.
  if (mode != RowLockMode::kKeyShare && load_.begin.snapshot_lsn) return true;
  if (mode != RowLockMode::kKeyShare) return table.has_checked_merges || *published_row != *current_row;
  return std::ranges::any_of(table.unique_columns, [&](ColumnId column) {
    const Cell cell = find_cell(*current_row, column);
    // The lock does not keep a concurrent writer from replacing a NULL.
    return cell.kind == CellKind::kAbsent || cell.kind == CellKind::kNull || cell != find_cell(*published_row, column);
  });
}

bool LoadFootprint::rewrites_referenced_row(const CacheEntry& entry, RowLockMode mode) const {
  return entry.is_in_load && mode != RowLockMode::kKeyShare && tables_.at(entry.map).removes_referenced_values;
}

std::optional<ClaimKind> LoadFootprint::find_guard(MapId map) const {
  const auto guard = guards_.find(map);
  return guard == guards_.end() ? std::nullopt : std::optional(guard->second);
}

bool LoadFootprint::may_contain(MapId table, std::string_view key) const {
  return may_contain_key(load_, table, key) && (!key_filters_ || key_filters_->may_contain(table, key));
}

bool may_contain_key(const OpenLoad& load, MapId table, std::string_view key) {
  if (std::ranges::count(load.begin.tables, table) == 0) return false;
  const auto bound = load.seal.key_upper_bounds.find(table);
  return bound == load.seal.key_upper_bounds.end() || key < bound->second;
}

}  // namespace sidedb
