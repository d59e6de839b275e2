// Finds the objects of an archived catalog in the catalog of a cluster, whose ids may denote other objects.
#pragma once

#include <optional>

#include "catalog/name_resolution.h"

namespace sidedb {

// If the archived position is one of the target's own log, an object that still exists is found by its id, and an enum
// label by its sort key, so both follow renames. Everything else is found by name.
class ArchivedObjects {
 public:
  ArchivedObjects(const CatalogPointer& source, const CatalogPointer& target, bool is_own_history);

  // Both have only the objects of the default database.
  const Catalog& get_source() const { return *source_; }
  const Catalog& get_target() const { return *target_; }

  // The OID in the target of the object with source_oid. A built-in object keeps its OID.
  std::optional<uint32_t> find_oid(uint32_t source_oid) const;
  // Whether a column of target_type counts as one of source_type.
  bool is_same_type(TypeId source_type, TypeId target_type) const;
  // Whether the two ids denote one object, and not only two of the same name.
  bool is_identical(uint32_t source_oid, uint32_t target_oid) const {
    return is_own_history_ && source_oid == target_oid;
  }
  // text is a value of source_type, which is an enum or an array of one. Fails if the target lacks a label.
  Result<std::string> convert_enum_text(TypeId source_type, std::string_view text) const;

 private:
  std::optional<uint32_t> find_oid_by_name(uint32_t source_oid) const;
  bool has_same_signature(const UserRoutine& source, const UserRoutine& target) const;

  CatalogPointer source_;
  CatalogPointer target_;
  bool is_own_history_;
};

}  // namespace sidedb
