#include "catalog/user_object_lookup.h"

#include <algorithm>
#include <ranges>

#include "types/enum_value.h"
#include "types/oid_qualifier.h"

namespace sidedb {
namespace {

// In the order of search_path.
std::vector<UserObjectPointer> list_named_objects(const Catalog& catalog, const QualifiedName& name,
                                                  const SearchPath& search_path) {
  std::vector<UserObjectPointer> objects;
  if (const std::optional<uint32_t> oid = parse_oid_qualifier(name.schema_name)) {
    if (UserObjectPointer object = find_user_object(catalog, *oid)) objects.push_back(std::move(object));
    return objects;
  }
  const std::string qualifier(resolve_schema_alias(name.schema_name, search_path));
  for (const std::string& schema_name : qualifier.empty() ? std::span(search_path) : std::span(&qualifier, 1)) {
    for (const auto& [id, object] : catalog.user_objects) {
      if (object->name == name.name && object->schema_name == schema_name) objects.push_back(object);
    }
  }
  return objects;
}

}  // namespace

std::vector<TypeId> UserRoutine::list_input_types() const {
  std::vector<TypeId> types;
  for (const RoutineParameter& parameter : parameters) {
    if (parameter.is_input()) types.push_back(parameter.type.id);
  }
  return types;
}

bool has_same_input_types(const UserRoutine& left, const UserRoutine& right) {
  constexpr auto kInputs = std::views::filter(&RoutineParameter::is_input);
  return std::ranges::equal(left.parameters | kInputs, right.parameters | kInputs, {}, &RoutineParameter::type,
                            &RoutineParameter::type);
}

UserObjectPointer find_user_object(const Catalog& catalog, int64_t oid) {
  if (oid < kFirstUserOid || oid > UINT32_MAX) return nullptr;
  const auto found = catalog.user_objects.find(ObjectId((oid - kFirstUserOid) / kOidsPerObject));
  if (found == catalog.user_objects.end()) return nullptr;
  const int64_t offset = oid - compute_oid(found->first);
  return offset == 0 || (offset == 1 && found->second->is_type()) ? found->second : nullptr;
}

UserObjectPointer find_user_type(const Catalog& catalog, TypeId type) {
  UserObjectPointer object = find_user_object(catalog, static_cast<uint32_t>(type));
  return object && object->is_type() ? object : nullptr;
}

UserObjectPointer find_user_routine(const Catalog& catalog, int64_t oid) {
  UserObjectPointer object = find_user_object(catalog, oid);
  return object && object->get_routine() != nullptr ? object : nullptr;
}

UserObjectPointer find_extension(const Catalog& catalog, std::string_view name) {
  for (const auto& [id, object] : catalog.user_objects) {
    if (object->get_extension() != nullptr && object->name == name) return object;
  }
  return nullptr;
}

UserObjectPointer find_user_type(const Catalog& catalog, const QualifiedName& name, const SearchPath& search_path) {
  for (UserObjectPointer& object : list_named_objects(catalog, name, search_path)) {
    if (object->is_type()) return std::move(object);
  }
  return nullptr;
}

std::vector<UserObjectPointer> list_user_routines(const Catalog& catalog, const QualifiedName& name,
                                                  const SearchPath& search_path) {
  std::vector<UserObjectPointer> routines;
  for (UserObjectPointer& object : list_named_objects(catalog, name, search_path)) {
    const auto hides_object = [&](const UserObjectPointer& earlier) {
      return has_same_input_types(*earlier->get_routine(), *object->get_routine());
    };
    if (name.schema_name.empty() && is_temporary_schema(object->schema_name)) continue;
    if (object->get_routine() != nullptr && std::ranges::none_of(routines, hides_object))
      routines.push_back(std::move(object));
  }
  return routines;
}

bool is_user_object_visible(const Catalog& catalog, const UserObject& object, const SearchPath& search_path) {
  const QualifiedName name{"", object.name};
  if (!object.is_type())
    return std::ranges::count(list_user_routines(catalog, name, search_path), object.id, &UserObject::id) > 0;
  const UserObjectPointer found = find_user_type(catalog, name, search_path);
  return found && found->id == object.id && !resolve_type_name(object.name);
}

NamedObject describe_object(const UserObject& object) {
  return {object.is_type() ? ObjectKind::kType : ObjectKind::kFunction, object.id, object.name};
}

std::string encode_enum_definition(const UserObject& type) {
  std::string definition = type.name;
  for (const EnumLabel& label : type.get_enum()->labels) append_enum_label(definition, label.name, label.sort_key);
  return definition;
}

}  // namespace sidedb
