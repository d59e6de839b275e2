// Finds types, functions and extensions by name and by OID. The find_ functions return null if there is none.
#pragma once

#include "catalog/name_resolution.h"
#include "catalog/privileges.h"

namespace sidedb {

inline TypeId get_type_id(const UserObject& type) { return static_cast<TypeId>(compute_oid(type.id)); }

// Also by the OID of a type's array type.
UserObjectPointer find_user_object(const Catalog& catalog, int64_t oid);
// The type itself, or the element type of an array type.
UserObjectPointer find_user_type(const Catalog& catalog, TypeId type);
UserObjectPointer find_user_routine(const Catalog& catalog, int64_t oid);
UserObjectPointer find_extension(const Catalog& catalog, std::string_view name);

// A name may be qualified with format_oid_qualifier() in place of a schema.
UserObjectPointer find_user_type(const Catalog& catalog, const QualifiedName& name, const SearchPath& search_path);
// The overloads, without those that one with the same input types hides in search_path.
std::vector<UserObjectPointer> list_user_routines(const Catalog& catalog, const QualifiedName& name,
                                                  const SearchPath& search_path);
// Two row types differ too.
bool has_same_input_types(const UserRoutine& left, const UserRoutine& right);
// Whether its name without a schema denotes object.
bool is_user_object_visible(const Catalog& catalog, const UserObject& object, const SearchPath& search_path);

// Not for an extension.
NamedObject describe_object(const UserObject& object);
// The argument of resolve_enum_value().
std::string encode_enum_definition(const UserObject& type);

}  // namespace sidedb
