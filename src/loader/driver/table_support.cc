#include "loader/driver/table_support.h"

namespace sidedb {

Status check_table_is_loadable(const Catalog& catalog, const Table& written_table, const LoadOptions& options) {
  const auto make_refusal = [&](std::string_view kind, const std::string& name) {
    return make_error(ErrorCode::kFeatureNotSupported, "checking {} \"{}\" in a load of table \"{}\" is not supported",
                      kind, name, written_table.name);
  };
  const auto is_changed = [&](ColumnId id) {
    if (options.mode != LoadMode::kUpdate) return options.mode != LoadMode::kDelete;
    return std::ranges::count(written_table.columns, id, &Column::id) > 0 &&
           std::ranges::count(written_table.primary_key, id, &KeyColumn::column) == 0;
  };
  for (const Index& index : written_table.indexes) {
    if (index.is_unique) return make_refusal("unique index", index.name);
  }
  for (const CheckConstraint& check : written_table.checks) {
    if (check.columns.empty() || std::ranges::any_of(check.columns, is_changed)) {
      return make_refusal("check constraint", check.name);
    }
  }
  for (const ForeignKey& key : written_table.foreign_keys) {
    if (std::ranges::any_of(key.columns, is_changed)) return make_refusal("foreign key", key.name);
  }
  if (options.mode != LoadMode::kDelete && options.mode != LoadMode::kReplaceTable) return Ok{};
  for (const ObjectId referencing_table : written_table.referencing_tables) {
    for (const ForeignKey& key : catalog.find_table(referencing_table)->foreign_keys) {
      if (key.referenced_table == written_table.get_object_id()) return make_refusal("foreign key", key.name);
    }
  }
  return Ok{};
}

}  // namespace sidedb
