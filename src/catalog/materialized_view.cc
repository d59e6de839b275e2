#include "catalog/materialized_view.h"

namespace sidedb {

std::shared_ptr<const View> make_defining_view(const Table& table) {
  return std::make_shared<View>(table.get_object_id(), table.schema_name, table.name, table.view_definition,
                                table.columns, table.view_relations);
}

std::vector<std::shared_ptr<const View>> list_view_definitions(const Catalog& catalog) {
  std::vector<std::shared_ptr<const View>> views;
  views.reserve(catalog.views.size());
  for (const auto& [id, view] : catalog.views) views.push_back(view);
  for (const auto& [id, table] : catalog.tables) {
    if (table->is_materialized_view()) views.push_back(make_defining_view(*table));
  }
  return views;
}

Status check_is_changeable(const Table& table) {
  if (!table.is_materialized_view()) return Ok{};
  return make_error(ErrorCode::kWrongObjectType, "cannot change materialized view \"{}\"", table.name);
}

Status check_is_populated(const Table& table) {
  if (table.is_populated) return Ok{};
  return Error{ErrorCode::kObjectNotInPrerequisiteState,
               fmt::format("materialized view \"{}\" has not been populated", table.name), "",
               "Use the REFRESH MATERIALIZED VIEW command."};
}

}  // namespace sidedb
