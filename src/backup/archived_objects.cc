#include "backup/archived_objects.h"

#include <ranges>

#include "catalog/databases.h"
#include "catalog/dependency.h"
#include "catalog/user_object_lookup.h"
#include "types/enum_value.h"
#include "types/record.h"

namespace sidedb {

ArchivedObjects::ArchivedObjects(const CatalogPointer& source, const CatalogPointer& target, bool is_own_history)
    : source_(select_database(source, ObjectId())),
      target_(select_database(target, ObjectId())),
      is_own_history_(is_own_history) {}

std::optional<uint32_t> ArchivedObjects::find_oid(uint32_t source_oid) const {
  if (source_oid < kFirstUserOid || (is_own_history_ && find_dependency(*target_, source_oid))) return source_oid;
  return find_oid_by_name(source_oid);
}

bool ArchivedObjects::is_same_type(TypeId source_type, TypeId target_type) const {
  const auto source_oid = static_cast<uint32_t>(source_type);
  const auto target_oid = static_cast<uint32_t>(target_type);
  return find_oid(source_oid) == target_oid || find_oid_by_name(source_oid) == target_oid;
}

Result<std::string> ArchivedObjects::convert_enum_text(TypeId source_type, std::string_view text) const {
  const UserObjectPointer source = find_user_type(*source_, source_type);
  const UserObjectPointer target = find_user_object(*target_, find_oid(static_cast<uint32_t>(source_type)).value_or(0));
  if (!source || !target) return make_error(ErrorCode::kUndefinedObject, "the type of \"{}\" does not exist", text);
  SIDEDB_ASSIGN(Value value, parse_text_value(source_type, text));
  if (is_identical(compute_oid(source->id), compute_oid(target->id))) {
    SIDEDB_ASSIGN(value, resolve_enum_value(encode_enum_definition(*source), source_type, value));
  }
  SIDEDB_ASSIGN(value, resolve_enum_value(encode_enum_definition(*target), source_type, value));
  return format_value(source_type, value);
}

std::optional<uint32_t> ArchivedObjects::find_oid_by_name(uint32_t source_oid) const {
  const std::optional<Dependency> dependency = find_dependency(*source_, source_oid);
  if (!dependency) return std::nullopt;
  const QualifiedName& name = dependency->name;
  if (dependency->kind == DependencyKind::kSchema) {
    const Schema* schema = target_->find_schema(name.name);
    if (schema == nullptr) return std::nullopt;
    return schema->id ? compute_oid(schema->id) : kInitialSchemaOid;
  }
  if (dependency->kind == DependencyKind::kType) {
    const UserObjectPointer type = find_user_type(*target_, name, {});
    if (!type) return std::nullopt;
    return compute_oid(type->id) + source_oid % kOidsPerObject;  // that of an array type follows
  }
  if (dependency->kind == DependencyKind::kFunction) {
    const UserRoutine* routine = find_user_object(*source_, source_oid)->get_routine();
    for (const UserObjectPointer& overload : list_user_routines(*target_, name, {})) {
      if (routine != nullptr && has_same_signature(*routine, *overload->get_routine()))
        return compute_oid(overload->id);
    }
    return std::nullopt;
  }
  const CatalogRelation relation = find_relation(*target_, name);
  if (!relation) return std::nullopt;
  if (dependency->kind == DependencyKind::kRowType) {
    if (relation.kind != RelationKind::kTable && relation.kind != RelationKind::kView) return std::nullopt;
    return compute_oid(relation.get_object_id(), OidKind::kRowType);
  }
  return compute_oid(relation.get_object_id(),
                     relation.kind == RelationKind::kPrimaryKey ? OidKind::kPrimaryKeyIndex : OidKind::kObject);
}

bool ArchivedObjects::has_same_signature(const UserRoutine& source, const UserRoutine& target) const {
  const auto is_same = [&](SqlType source_type, SqlType target_type) {
    return find_oid(static_cast<uint32_t>(get_external_type(source_type).id)) ==
           static_cast<uint32_t>(get_external_type(target_type).id);
  };
  // Indexes and generated columns can call only the functions of extensions.
  if (source.language == RoutineLanguage::kInternal &&
      (target.language != source.language || target.body != source.body))
    return false;
  constexpr auto kInputs = std::views::filter(&RoutineParameter::is_input);
  return !target.is_procedure && source.returns_set == target.returns_set &&
         is_same(source.result_type, target.result_type) &&
         std::ranges::equal(source.parameters | kInputs, target.parameters | kInputs, is_same, &RoutineParameter::type,
                            &RoutineParameter::type);
}

}  // namespace sidedb
