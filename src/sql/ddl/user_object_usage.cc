#include "sql/ddl/user_object_usage.h"

#include "sql/binder/bind_context.h"
#include "sql/system/user_object_names.h"
#include "types/record.h"

namespace sidedb {
namespace {

void add_used_type(std::set<uint32_t>& oids, SqlType type) {
  if (is_enum_type(get_scalar_type(type.id))) oids.insert(static_cast<uint32_t>(get_scalar_type(type.id)));
  if (is_row_type(type) && get_external_type(type).id != TypeId::kRecord)
    oids.insert(static_cast<uint32_t>(get_external_type(type).id));
}

}  // namespace

std::set<uint32_t> list_used_objects(const Column& column) {
  std::set<uint32_t> oids = list_named_oids(column.generation_expression);
  add_used_type(oids, column.type);
  return oids;
}

std::set<uint32_t> list_used_objects(const Index& index) {
  std::set<uint32_t> oids = list_named_oids(index.predicate);
  for (const KeyColumn& part : index.columns) oids.merge(list_named_oids(part.expression));
  return oids;
}

std::set<uint32_t> list_used_objects(const Trigger& trigger) {
  std::set<uint32_t> oids = list_named_oids(trigger.condition);
  oids.insert(compute_oid(trigger.function));
  return oids;
}

std::set<uint32_t> list_used_objects(const Table& table) {
  std::set<uint32_t> oids;
  for (const Column& column : table.columns) {
    oids.merge(list_used_objects(column));
    oids.merge(list_named_oids(column.default_value.expression));
  }
  for (const CheckConstraint& check : table.checks) oids.merge(list_named_oids(check.expression));
  for (const Trigger& trigger : table.triggers) oids.merge(list_used_objects(trigger));
  for (const Index& index : table.indexes) oids.merge(list_used_objects(index));
  for (const Index& index : table.pending_indexes) oids.merge(list_used_objects(index));
  return oids;
}

std::set<uint32_t> list_used_objects(const View& view) {
  std::set<uint32_t> oids = list_named_oids(view.definition);
  for (const Column& column : view.columns) add_used_type(oids, column.type);
  return oids;
}

std::set<uint32_t> list_used_objects(const UserObject& object) {
  std::set<uint32_t> oids;
  if (const UserRoutine* routine = object.get_routine()) {
    add_used_type(oids, routine->result_type);
    for (const RoutineParameter& parameter : routine->parameters) {
      add_used_type(oids, parameter.type);
      oids.merge(list_named_oids(parameter.default_expression));
    }
  }
  return oids;
}

void update_environment(const Catalog& catalog, Table& table, const Index& new_index) {
  table.environment = {catalog.character_rules};
  if (catalog.user_objects.empty()) return;
  std::set<uint32_t> oids = list_used_objects(table);
  oids.merge(list_used_objects(new_index));
  for (const uint32_t oid : oids) {
    const UserObjectPointer object = find_user_object(catalog, oid);
    // Only the primary runs the bodies of functions.
    if (object && (object->is_type() || object->get_routine()->language == RoutineLanguage::kInternal))
      table.environment.objects.push_back(object);
  }
}

}  // namespace sidedb
