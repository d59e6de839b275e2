#include "sql/system/user_object_catalogs.h"

#include "catalog/dependency.h"
#include "catalog/user_object_lookup.h"
#include "sql/ddl/user_object_usage.h"
#include "sql/functions/extensions.h"
#include "sql/system/object_literals.h"

namespace sidedb {
namespace {

constexpr uint32_t kPlPgSqlExtensionOid = 13'563;

uint32_t get_class_oid(const UserObject& object) {
  return object.is_type() ? kPgTypeOid : object.get_routine() != nullptr ? kPgProcOid : kPgExtensionOid;
}

void generate_enum_labels(const SystemCatalog& catalog, SystemRowSink add_row) {
  // Labels have no ObjectId. Their OIDs ascend in the order of creation, and are unique within pg_enum.
  uint32_t first_oid = kFirstUserOid;
  for (const auto& [id, object] : catalog.get_catalog().user_objects) {
    if (object->get_enum() == nullptr) continue;
    for (const EnumLabel& label : object->get_enum()->labels)
      add_row({first_oid + label.number, compute_oid(id), Value::make_float(label.sort_order), label.name});
    first_oid += kMaximumEnumLabelCount;
  }
}

void generate_extensions(const SystemCatalog& catalog, SystemRowSink add_row) {
  add_row({kPlPgSqlExtensionOid, kPlPgSqlName, kAdministratorRole.value, kCatalogSchemaOid, false, "1.0"});
  for (const auto& [id, object] : catalog.get_catalog().user_objects) {
    if (const Extension* extension = object->get_extension()) {
      add_row({compute_oid(id), object->name, get_object_access(*catalog.get_catalog().access, id).owner.value,
               catalog.find_schema(object->schema_name)->oid, true, extension->version});
    }
  }
}

void generate_available_extensions(const SystemCatalog& catalog, SystemRowSink add_row) {
  add_row({kPlPgSqlName, "1.0", "1.0", kPlPgSqlComment});
  for (const ExtensionDefinition& extension : list_extensions()) {
    const UserObjectPointer installed = find_extension(catalog.get_catalog(), extension.name);
    add_row({extension.name, extension.version,
             installed ? Value::make_string(installed->get_extension()->version) : Value(), extension.comment});
  }
}

}  // namespace

std::vector<SystemRelation> define_user_object_catalogs() {
  return {
      {3501, "pg_enum", "oid oid, enumtypid oid, enumsortorder float4, enumlabel name", generate_enum_labels},
      {kPgExtensionOid, "pg_extension",
       "oid oid, extname name, extowner oid, extnamespace oid, extrelocatable bool, extversion text, "
       "extconfig _oid NULL, extcondition _text NULL",
       generate_extensions},
      {0, "pg_available_extensions", "name name, default_version text, installed_version text, comment text",
       generate_available_extensions},
  };
}

void generate_user_object_comments(const SystemCatalog& catalog, SystemRowSink add_row) {
  for (const auto& [id, object] : catalog.get_catalog().user_objects) {
    if (!object->comment.empty()) add_row({compute_oid(id), get_class_oid(*object), 0, object->comment});
  }
}

void generate_user_object_dependencies(const SystemCatalog& catalog, SystemRowSink add_row) {
  for (const auto& [id, object] : catalog.get_catalog().user_objects) {
    const uint32_t oid = compute_oid(id);
    const uint32_t class_oid = get_class_oid(*object);
    add_row({class_oid, oid, 0, kPgNamespaceOid, catalog.find_schema(object->schema_name)->oid, 0, 'n'});
    if (object->extension) add_row({class_oid, oid, 0, kPgExtensionOid, compute_oid(object->extension), 0, 'e'});
    if (object->is_type()) add_row({kPgTypeOid, get_array_type(get_type_id(*object)), 0, kPgTypeOid, oid, 0, 'i'});
    std::set<uint32_t> used_oids = list_used_objects(*object);
    if (const UserRoutine* routine = object->get_routine()) {
      for (const RoutineParameter& parameter : routine->parameters)
        used_oids.merge(list_literal_oids(catalog.get_catalog(), Table(), parameter.default_expression));
    }
    add_usage_dependencies(catalog.get_catalog(), class_oid, oid, 0, used_oids, add_row);
  }
}

void add_usage_dependencies(const Catalog& catalog, uint32_t class_oid, uint32_t oid, int64_t column_number,
                            const std::set<uint32_t>& used_oids, SystemRowSink add_row) {
  // By DependencyKind.
  constexpr std::array<uint32_t, 5> kClassOids{kPgNamespaceOid, kPgClassOid, kPgTypeOid, kPgTypeOid, kPgProcOid};
  for (const uint32_t used_oid : used_oids) {
    if (const std::optional<Dependency> used = find_dependency(catalog, used_oid))
      add_row({class_oid, oid, column_number, kClassOids[static_cast<size_t>(used->kind)], used_oid, 0, 'n'});
  }
}

}  // namespace sidedb
