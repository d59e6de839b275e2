// Identifies by name an object that a stored definition refers to by its OID.
#pragma once

#include <optional>

#include "catalog/name_resolution.h"

namespace sidedb {

constexpr uint32_t kInitialSchemaOid = 2200;  // of the schema whose id is zero

enum class DependencyKind : uint8_t { kSchema, kRelation, kRowType, kType, kFunction };

struct Dependency {
  DependencyKind kind = DependencyKind::kRelation;
  QualifiedName name;  // a schema has only a name; an array type has that of its element type

  bool operator==(const Dependency&) const = default;
};

// nullopt if oid is that of a built-in object, or of none.
std::optional<Dependency> find_dependency(const Catalog& catalog, uint32_t oid);

}  // namespace sidedb
