// Converts between the names and the OIDs of objects. reference_type is regclass, regtype or the like.
#pragma once

#include "common/error_reason.h"
#include "sql/system/system_catalog.h"

namespace sidedb {

struct Function;

// With kFeatureNotSupported: the name may be that of an object of PostgreSQL that SideDB lacks.
constexpr ErrorReason kMissingBuiltinObject{"resolve_object_name"};

// name is in SQL's syntax. The error for an unknown name is PostgreSQL's for the kind of object.
Result<uint32_t> resolve_object_name(const SystemCatalog& catalog, TypeId reference_type, std::string_view name);
// Empty if no object has the OID.
std::string format_object_name(const SystemCatalog& catalog, TypeId reference_type, int64_t oid);

// format_type_name(), but in a form that means the same type when it is parsed: "character" would have length 1.
std::string format_type_with_modifier(SqlType type);
// Null if no row of pg_proc has the OID.
const Function* find_procedure(int64_t oid);
std::string format_parameter_types(const SystemCatalog& catalog, const Function& procedure, std::string_view separator);

}  // namespace sidedb
