#include "backup/restored_definitions.h"

#include <absl/strings/strip.h>

#include "catalog/staging_tables.h"
#include "common/serialization.h"

namespace sidedb {

FinishFullRestore plan_full_restore(const Catalog& source,
                                    const std::map<MapId, std::shared_ptr<const Table>>& staging_tables) {
  FinishFullRestore step;
  for (const auto& [id, staging] : staging_tables) {
    step.tables.push_back(adopt_staging_maps(*source.find_table(id), *staging));
    step.catalog.tables[id] = staging->id;
  }
  Catalog objects = source;
  objects.tables = {};
  objects.maps = {};
  objects.open_loads = {};
  objects.holds = {};
  objects.extracts = {};
  step.catalog.source = serialize(objects);
  return step;
}

FinishTableRestore plan_table_restore(const Catalog& source, Table table, const Catalog& target,
                                      const QualifiedName& name) {
  FinishTableRestore step;
  const bool is_renamed = name != QualifiedName{table.schema_name, table.name};
  for (const auto& [id, sequence] : source.sequences) {
    if (!is_renamed && sequence.owner_table == table.id) step.sequences.push_back(sequence);
  }
  for (Column& column : table.columns) {
    ColumnDefault& value = column.default_value;
    if (value.kind != DefaultKind::kSequence) continue;
    const Sequence& sequence = source.sequences.at(value.sequence);
    if (!is_renamed && sequence.owner_table == table.id && sequence.owner_column == column.id) continue;
    const CatalogRelation shared = find_relation(target, QualifiedName{sequence.schema_name, sequence.name});
    if (!is_renamed && shared.sequence != nullptr) {
      value.sequence = shared.sequence->id;
    } else {
      value = {};
      column.identity = IdentityKind::kNone;
    }
  }
  const auto rename_index = [&](std::string& index_name) {
    if (!is_renamed || index_name.empty()) return;
    index_name = fmt::format("{}_{}", name.name, absl::StripPrefix(index_name, table.name + "_"));
  };
  rename_index(table.primary_key_name);
  for (Index& index : table.indexes) rename_index(index.name);
  table.schema_name = name.schema_name;
  table.name = name.name;
  table.foreign_keys.clear();
  table.referencing_tables.clear();
  table.triggers.clear();
  table.view_definition.clear();
  table.view_relations.clear();
  table.is_populated = true;
  step.table = std::move(table);
  return step;
}

Status check_columns_match(const Table& archived, const Table& current) {
  const auto is_same = [](const Column& left, const Column& right) {
    return left.name == right.name && left.type == right.type;
  };
  if (std::ranges::equal(archived.columns, current.columns, is_same)) return Ok{};
  Error error =
      make_error(ErrorCode::kDatatypeMismatch, "table \"{}\" had other columns at the restored position", current.name);
  error.hint = "Restore it under another name with --as.";
  return error;
}

}  // namespace sidedb
