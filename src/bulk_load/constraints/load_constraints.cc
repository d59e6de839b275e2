#include "bulk_load/constraints/load_constraints.h"

#include <absl/algorithm/container.h>

#include "bulk_load/key_spellings.h"

namespace sidedb {
namespace {

using TablePointer = std::shared_ptr<const Table>;

// The tables of load, and those that a foreign key links to one of them.
std::map<MapId, TablePointer> list_related_tables(const Catalog& catalog, const BeginLoad& load) {
  std::map<MapId, TablePointer> tables;
  const auto add_table = [&](const TablePointer& table) {
    if (table) tables.emplace(table->id, table);
  };
  for (const MapId id : load.tables) {
    const TablePointer table = catalog.find_table(id);
    if (!table) continue;
    add_table(table);
    for (const ForeignKey& key : table->foreign_keys) add_table(catalog.find_table(key.referenced_table));
    for (const ObjectId child : table->referencing_tables) add_table(catalog.find_table(child));
  }
  return tables;
}

std::vector<ColumnId> list_column_ids(std::span<const KeyColumn> key) {
  std::vector<ColumnId> columns(key.size());
  std::ranges::transform(key, columns.begin(), &KeyColumn::column);
  return columns;
}

SearchKey make_search_key(const Table& table, MapId map, const std::string& name, std::span<const KeyColumn> key,
                          size_t prefix_size) {
  const Index prefix{.name = name, .columns = {key.begin(), key.first(prefix_size).end()}};
  return {table.id, map, IndexCodec(table, prefix), KeyCodec(table, name, key)};
}

SearchKey make_index_key(const Table& table, const Index& index) {
  return {table.id, index.id, IndexCodec(table, index), KeyCodec(table, index.name, index.columns)};
}

SearchKey make_parent_key(const Table& parent, const ForeignKey& key) {
  const auto index = std::ranges::find(parent.indexes, key.referenced_index, &Index::get_object_id);
  if (index != parent.indexes.end()) return make_index_key(parent, *index);
  return make_search_key(parent, parent.id, parent.primary_key_name, parent.primary_key, parent.primary_key.size());
}

std::optional<SearchKey> find_child_key(const Table& child, const ForeignKey& key) {
  const size_t size = key.columns.size();
  const auto starts_with_columns = [&](std::span<const KeyColumn> parts) {
    return parts.size() >= size && std::ranges::is_permutation(list_column_ids(parts.first(size)), key.columns);
  };
  if (std::set(key.columns.begin(), key.columns.end()).size() < size) return std::nullopt;
  if (starts_with_columns(child.primary_key)) {
    return make_search_key(child, child.id, child.primary_key_name, child.primary_key, size);
  }
  const auto index = std::ranges::find_if(child.indexes, [&](const Index& candidate) {
    return candidate.is_plain() && starts_with_columns(candidate.columns);
  });
  if (index == child.indexes.end()) return std::nullopt;
  return make_search_key(child, index->id, index->name, index->columns, size);
}

}  // namespace

Result<std::optional<std::string>> CheckedUniqueIndex::encode_value(std::span<const Cell> cells) const {
  std::string value;
  SIDEDB_ASSIGN(const IndexValueKind kind, key.prefix_codec.append_value(value, cells));
  return kind == IndexValueKind::kUnique ? std::optional(std::move(value)) : std::nullopt;
}

class LoadConstraints::Builder {
 public:
  Builder(LoadConstraints& output, const BeginLoad& load, const UpdatedColumns& updated_columns)
      : output_(output), load_(load), updated_columns_(updated_columns) {}

  void add_unique_indexes(const TablePointer& table) {
    for (const Index& index : table->indexes) {
      const std::vector<ColumnId> columns = index.list_read_columns();
      if (!index.is_unique || !writes_any_column(*table, columns)) continue;
      add_columns(table, columns).unique_indexes.push_back({&index, make_index_key(*table, index)});
    }
  }

  void add_checks(const TablePointer& table) {
    for (const CheckConstraint& check : table->checks) {
      const bool is_checked_by_record =
          std::ranges::all_of(check.columns, [&](ColumnId column) { return is_in_input(*table, column); });
      // As for an UPDATE, a row that violates a NOT VALID check cannot be updated in any column.
      const bool may_be_violated = is_loaded(*table) && load_.mode == LoadMode::kUpdate &&
                                   (!check.is_validated || has_key_with_several_spellings(*table, check.columns));
      if (is_checked_by_record || !(may_be_violated || writes_any_column(*table, check.columns))) continue;
      add_columns(table, check.columns).checks.push_back(check);
    }
  }

  void add_foreign_key(const TablePointer& child, const ForeignKey& key, const TablePointer& parent) {
    const auto is_enforced = [&](const Table& table) { return !load_.statement || table.enforces_foreign_key(key); };
    const bool adds_references = is_enforced(*child) && writes_any_column(*child, key.columns);
    const bool removes_values = is_enforced(*parent) && removes_any_value(*parent, key.referenced_columns);
    if (!adds_references && !removes_values) return;
    add_columns(child, key.columns);
    add_columns(parent, key.referenced_columns);
    output_.foreign_keys_.push_back(
        {&key, child->id, make_parent_key(*parent, key), find_child_key(*child, key), adds_references, removes_values});
  }

 private:
  bool is_loaded(const Table& table) const { return absl::c_linear_search(load_.tables, table.id); }

  bool is_in_input(const Table& table, ColumnId column) const {
    const auto entry = updated_columns_.find(table.id);
    return entry == updated_columns_.end() || absl::c_linear_search(entry->second, column);
  }

  // Whether a row that exists before and after the load may get another value in one of columns.
  bool changes_any_column(const Table& table, std::span<const ColumnId> columns) const {
    return load_.policy != ConflictPolicy::kFail && std::ranges::any_of(columns, [&](ColumnId column) {
             return is_in_input(table, column) &&
                    std::ranges::count(table.primary_key, column, &KeyColumn::column) == 0;
           });
  }

  bool writes_any_column(const Table& table, std::span<const ColumnId> columns) const {
    if (!is_loaded(table) || load_.mode == LoadMode::kDelete) return false;
    return load_.mode != LoadMode::kUpdate || changes_any_column(table, columns);
  }

  bool removes_any_value(const Table& table, std::span<const ColumnId> columns) const {
    if (!is_loaded(table)) return false;
    return load_.mode == LoadMode::kDelete || load_.mode == LoadMode::kReplaceTable || !load_.reverted_label.empty() ||
           changes_any_column(table, columns);
  }

  CheckedTable& add_columns(const TablePointer& table, std::span<const ColumnId> columns) {
    CheckedTable& checked =
        output_.tables_.try_emplace(table->id, table, TableCodec(*table), is_loaded(*table)).first->second;
    for (const ColumnId column : columns) {
      if (!absl::c_linear_search(checked.columns, column)) checked.columns.push_back(column);
    }
    return checked;
  }

  LoadConstraints& output_;
  const BeginLoad& load_;
  const UpdatedColumns& updated_columns_;
};

LoadConstraints::LoadConstraints(const Catalog& catalog, const BeginLoad& load, const UpdatedColumns& updated_columns)
    : mode_(load.mode), policy_(load.policy), time_zone_name_(load.time_zone), statement_(load.statement) {
  Builder builder(*this, load, updated_columns);
  for (const auto& [id, table] : list_related_tables(catalog, load)) {
    builder.add_unique_indexes(table);
    builder.add_checks(table);
    for (const ForeignKey& key : table->foreign_keys) {
      if (const TablePointer parent = catalog.find_table(key.referenced_table))
        builder.add_foreign_key(table, key, parent);
    }
  }
}

const CheckedUniqueIndex* LoadConstraints::find_unique_index(MapId map) const {
  for (const auto& [id, table] : tables_) {
    for (const CheckedUniqueIndex& index : table.unique_indexes) {
      if (index.key.map == map) return &index;
    }
  }
  return nullptr;
}

bool LoadConstraints::checks_loaded_rows(MapId table) const {
  return (tables_.contains(table) && !get_table(table).checks.empty()) ||
         std::ranges::any_of(foreign_keys_, [&](const auto& key) { return key.adds_references && key.child == table; });
}

bool LoadConstraints::checks_replaced_rows(MapId table) const {
  return std::ranges::any_of(foreign_keys_,
                             [&](const auto& key) { return key.removes_values && key.parent_key.table == table; });
}

bool LoadConstraints::checks_write(MapId table, bool is_deletion) const {
  const auto entry = tables_.find(table);
  if (entry == tables_.end()) return false;
  if (!is_deletion && (!entry->second.unique_indexes.empty() || !entry->second.checks.empty())) return true;
  return std::ranges::any_of(foreign_keys_, [&](const CheckedForeignKey& key) {
    return (key.child == table && !is_deletion) ||
           (key.parent_key.table == table && (is_deletion || key.parent_key.map != table));
  });
}

bool LoadConstraints::needs_preview(MapId table, KeyScope scope,
                                    absl::FunctionRef<bool(MapId)> may_change_index) const {
  const CheckedTable& checked = get_table(table);
  const bool is_merged = scope == KeyScope::kAny && mode_ == LoadMode::kUpdate;
  // Any write may change what the load makes of such a row.
  const bool affects_load = is_merged || (scope == KeyScope::kAny && policy_ == ConflictPolicy::kKeepNewer);
  // An insert changes all indexes, and makes a record of mode kUpdate take effect.
  const bool may_be_insert = std::ranges::all_of(checked.definition->indexes, may_change_index, &Index::id);
  if (is_merged && (may_be_insert || !checked.checks.empty())) return true;
  return std::ranges::any_of(foreign_keys_, [&](const CheckedForeignKey& key) {
    const auto may_change_value = [&](MapId map) { return affects_load || map == table || may_change_index(map); };
    const SearchKey& parent_key = key.parent_key;
    if (parent_key.table == table && parent_key.map != table && may_change_value(parent_key.map)) return true;
    if (key.child != table) return false;
    if (is_merged && key.definition->columns.size() > 1) return true;
    // Otherwise the row references a parent that its writer or the loaders have found, and that the load keeps.
    return key.removes_values && may_change_value(key.child_key ? key.child_key->map : table);
  });
}

Status check_definitions_are_current(const Catalog& catalog, const BeginLoad& load, Lsn seal_lsn) {
  for (const auto& [id, table] : list_related_tables(catalog, load)) {
    if (table->schema_lsn <= seal_lsn) continue;
    return make_error(ErrorCode::kLoadNotSealed, R"(DDL changed table "{}" after the seal of load "{}")", table->name,
                      load.label);
  }
  return Ok{};
}

}  // namespace sidedb
