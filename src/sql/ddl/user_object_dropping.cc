// The methods of ObjectDropper for types, functions and extensions.
#include "catalog/materialized_view.h"
#include "catalog/user_object_lookup.h"
#include "sql/ddl/dependencies.h"
#include "sql/ddl/user_object_statements.h"
#include "sql/ddl/user_object_usage.h"

namespace sidedb {

Task<Status> ObjectDropper::drop_user_objects(std::set<ObjectId> objects, std::set<ObjectId> relations) {
  targets_.insert(objects.begin(), objects.end());
  SIDEDB_CO_TRY(co_await drop_relations(std::move(relations)));
  for (const ObjectId object : objects) SIDEDB_CO_TRY(co_await drop_user_object(object));
  co_return Ok{};
}

Task<Status> ObjectDropper::drop_user_object(ObjectId id) {
  co_await yield_to_loop();
  const CatalogPointer catalog = context_.get_catalog();
  const uint32_t oid = compute_oid(id);
  const UserObjectPointer object = find_user_object(*catalog, oid);
  if (!object) co_return Ok{};
  const std::string description = describe_user_object(context_, *object);
  // A function and a view that has its result type may depend on each other.
  if (!dropped_objects_.insert(id).second) co_return Ok{};
  SIDEDB_CO_TRY(co_await drop_dependent_objects(oid, description));
  for (const std::shared_ptr<const View>& view : list_view_definitions(*catalog)) {
    if (!list_used_objects(*view).contains(oid) || !find_relation(*context_.get_catalog(), view->id)) continue;
    if (!targets_.contains(view->id)) SIDEDB_CO_TRY(require_cascade(description, "view " + view->name));
    SIDEDB_CO_TRY(co_await drop_relation(view->id));
  }
  for (const auto& [map, table] : catalog->tables) {
    if (table->is_staging || targets_.contains(table->get_object_id()) ||
        !context_.get_catalog()->find_table(table->get_object_id()))
      continue;
    if (list_used_objects(*table).contains(oid))
      SIDEDB_CO_TRY(co_await drop_dependent_parts(table->get_object_id(), oid, description));
  }
  SIDEDB_CO_TRY(co_await drop_dependent_expressions(oid, description));
  co_return context_.change_catalog(DropUserObject{id});
}

Task<Status> ObjectDropper::drop_dependent_objects(uint32_t oid, std::string_view description) {
  const CatalogPointer catalog = context_.get_catalog();
  for (const auto& [id, object] : catalog->user_objects) {
    const bool is_member = object->extension && compute_oid(object->extension) == oid;
    if ((!is_member && !list_used_objects(*object).contains(oid)) || !context_.get_catalog()->user_objects.contains(id))
      continue;
    if (!is_member && !targets_.contains(id) && !targets_.contains(object->extension))
      SIDEDB_CO_TRY(require_cascade(description, describe_user_object(context_, *object)));
    SIDEDB_CO_TRY(co_await drop_user_object(id));
  }
  co_return Ok{};
}

Status ObjectDropper::drop_trigger(const Table& table, const Trigger& trigger, std::string_view description) {
  SIDEDB_TRY(require_cascade(description, fmt::format("trigger {} on table {}", trigger.name, table.name)));
  return context_.edit_table(table.get_object_id(), [&](Table& edited) {
    std::erase_if(edited.triggers, [&](const Trigger& other) { return other.id == trigger.id; });
  });
}

Task<Status> ObjectDropper::drop_dependent_parts(ObjectId table, uint32_t oid, std::string_view description) {
  SIDEDB_CO_ASSIGN(auto definition, context_.get_table(table));
  const auto check_part = [&](std::string_view noun, std::string_view name) {
    return require_cascade(description, fmt::format("{} {} of table {}", noun, name, definition->name));
  };
  if (is_cascade_) SIDEDB_CO_TRY(co_await context_.lock_table(table));
  for (const Column& column : definition->columns) {
    SIDEDB_CO_ASSIGN(const auto current, context_.get_table(table));
    // A generated column may have been dropped with its input.
    if (!list_used_objects(column).contains(oid) || current->find_column(column.name) == nullptr) continue;
    SIDEDB_CO_TRY(check_part("column", column.name));
    SIDEDB_CO_TRY(context_.check_table_not_in_use(*current));
    SIDEDB_CO_TRY(co_await drop_column(table, column.id));
  }
  SIDEDB_CO_ASSIGN(definition, context_.get_table(table));
  for (const Column& column : definition->columns) {
    if (list_dependencies(*context_.get_catalog(), *definition, column).contains(oid))
      SIDEDB_CO_TRY(co_await drop_default(*definition, column, description));
  }
  for (const CheckConstraint& check : definition->checks) {
    if (!list_dependencies(*context_.get_catalog(), *definition, check).contains(oid)) continue;
    SIDEDB_CO_TRY(check_part("constraint", check.name));
    SIDEDB_CO_TRY(co_await drop_constraint(table, check.name));
  }
  for (const Index& index : definition->indexes) {
    if (!list_used_objects(index).contains(oid)) continue;
    SIDEDB_CO_TRY(check_part("index", index.name));
    SIDEDB_CO_TRY(co_await drop_index(table, index.get_object_id()));
  }
  for (const Trigger& trigger : definition->triggers) {
    if (list_used_objects(trigger).contains(oid)) SIDEDB_CO_TRY(drop_trigger(*definition, trigger, description));
  }
  SIDEDB_CO_ASSIGN(definition, context_.get_table(table));
  if (!list_used_objects(*definition).contains(oid)) co_return Ok{};
  co_return make_error(ErrorCode::kObjectInUse,
                       "cannot drop {} while an index of table {} that uses it is being built or dropped", description,
                       definition->name);
}

}  // namespace sidedb
