// SQL types, identified by PostgreSQL's OIDs and type modifiers.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"

namespace sidedb {

// Array types have no enumerators, apart from the common ones: see get_array_type().
enum class TypeId : uint32_t {
  kUnspecified = 0,
  kBoolean = 16,
  kBytea = 17,
  kInternalChar = 18,  // "char"
  kName = 19,
  kBigint = 20,
  kSmallint = 21,
  kInt2Vector = 22,
  kInteger = 23,
  kRegproc = 24,
  kText = 25,
  kOid = 26,
  kXid = 28,
  kOidVector = 30,
  kJson = 114,
  kNodeTree = 194,  // pg_node_tree
  kCidr = 650,
  kReal = 700,
  kDouble = 701,
  kUnknown = 705,  // an untyped literal
  kInet = 869,
  kSmallintArray = 1005,
  kIntegerArray = 1007,
  kTextArray = 1009,
  kOidArray = 1028,
  kAclItem = 1033,
  kChar = 1042,
  kVarchar = 1043,
  kDate = 1082,
  kTime = 1083,
  kTimestamp = 1114,
  kTimestampTz = 1184,
  kInterval = 1186,
  kNumeric = 1700,
  kRegprocedure = 2202,
  kRegclass = 2205,
  kRegtype = 2206,
  kRecord = 2249,
  kVoid = 2278,
  kUuid = 2950,
  kJsonb = 3802,
  kRegnamespace = 4089,
  kRegrole = 4096,
  // Only in the signatures of functions.
  kAnyArray = 2277,
  kAnyElement = 2283,
  kAnyNonArray = 2776,
  kAnyEnum = 3500,
  kAnyCompatible = 5077,
  kAnyCompatibleArray = 5078,
};

// Lower OIDs are those of PostgreSQL's built-in objects. See compute_oid().
constexpr uint32_t kFirstUserOid = 16384;
constexpr uint32_t kOidsPerObject = 4;

// Where collations meet, the greatest prevails. The explicit ones come from a COLLATE clause of the expression.
enum class Collation : uint8_t { kDefault, kC, kExplicitDefault, kExplicitC, kExplicitUnicode };

struct SqlType {
  TypeId id = TypeId::kUnspecified;
  int32_t modifier = -1;  // as pg_attribute.atttypmod; -1 means none. That of an array applies to its elements

  Collation collation = Collation::kDefault;  // of an expression; see sql/expression/collation.h

  // No collation changes a value or its order.
  constexpr bool operator==(const SqlType& other) const { return id == other.id && modifier == other.modifier; }
};

// The limit of one text, bytea, JSON or array value.
constexpr size_t kMaximumValueBytes = size_t{16} << 20;

constexpr bool is_integer_type(TypeId id) {
  return id == TypeId::kSmallint || id == TypeId::kInteger || id == TypeId::kBigint;
}
constexpr bool is_float_type(TypeId id) { return id == TypeId::kReal || id == TypeId::kDouble; }
constexpr bool is_number_type(TypeId id) { return is_integer_type(id) || is_float_type(id) || id == TypeId::kNumeric; }
constexpr bool is_string_type(TypeId id) {
  return id == TypeId::kText || id == TypeId::kVarchar || id == TypeId::kChar || id == TypeId::kName;
}
constexpr bool is_timestamp_type(TypeId id) { return id == TypeId::kTimestamp || id == TypeId::kTimestampTz; }
constexpr bool is_datetime_type(TypeId id) { return id == TypeId::kDate || is_timestamp_type(id); }
// regclass and the like (types/object_reference.h).
constexpr bool is_object_reference_type(TypeId id) {
  return id == TypeId::kRegclass || id == TypeId::kRegtype || id == TypeId::kRegproc || id == TypeId::kRegprocedure ||
         id == TypeId::kRegnamespace || id == TypeId::kRegrole;
}
// The OID of a user's type is that of an object, and its array type has the next one. See types/enum_value.h.
constexpr bool is_enum_type(TypeId id) {
  return static_cast<uint32_t>(id) >= kFirstUserOid && static_cast<uint32_t>(id) % kOidsPerObject == 0;
}
constexpr bool is_network_type(TypeId id) { return id == TypeId::kInet || id == TypeId::kCidr; }
constexpr bool is_unsigned_type(TypeId id) { return id == TypeId::kOid || id == TypeId::kXid; }
constexpr bool is_json_type(TypeId id) { return id == TypeId::kJson || id == TypeId::kJsonb; }
// An array whose subscripts start at 0 and whose text form is a list separated by spaces.
constexpr bool is_vector_type(TypeId id) { return id == TypeId::kInt2Vector || id == TypeId::kOidVector; }
// True if a Value of the type is an integer.
constexpr bool has_integer_values(TypeId id) {
  return is_integer_type(id) || is_datetime_type(id) || id == TypeId::kBoolean || id == TypeId::kTime ||
         is_unsigned_type(id);
}
// False for kUnspecified, void, a polymorphic type, and the OID of a type that SideDB does not have.
bool is_supported_type(TypeId id);
// kFeatureNotSupported unless a table can have a column of the type.
Status check_column_type(TypeId id);

// kUnspecified if id is not an array or vector type.
TypeId get_element_type(TypeId id);
// kUnspecified if there are no arrays of element_type.
TypeId get_array_type(TypeId element_type);
inline bool is_array_type(TypeId id) { return get_element_type(id) != TypeId::kUnspecified; }
// Every type that a value can have, arrays included.
std::vector<TypeId> list_types();

// The modifier of a string or numeric type includes the size of PostgreSQL's length header.
constexpr int32_t kModifierOffset = 4;

constexpr SqlType make_string_type(TypeId id, int32_t length) { return {id, length + kModifierOffset}; }
constexpr SqlType make_numeric_type(int32_t precision, int32_t scale) {
  return {TypeId::kNumeric, (precision << 16 | (scale & 0x7ff)) + kModifierOffset};
}
// These three require a modifier. The scale may be negative or exceed the precision.
constexpr int32_t get_string_length(SqlType type) { return type.modifier - kModifierOffset; }
constexpr int32_t get_numeric_precision(SqlType type) { return (type.modifier - kModifierOffset) >> 16; }
constexpr int32_t get_numeric_scale(SqlType type) {
  return (((type.modifier - kModifierOffset) & 0x7ff) ^ 1024) - 1024;
}

// Resolves a lower-case SQL or pg_type name ("bigint", "int8") with the arguments in its parentheses.
// kFeatureNotSupported for PostgreSQL's other built-in types, kUndefinedObject for any other name.
Result<SqlType> resolve_type_name(std::string_view name, std::span<const int32_t> arguments = {});
// As format_type(): "character varying(5)". A user's type has the form of types/oid_qualifier.h.
std::string format_type_name(SqlType type);
inline std::string format_type_name(TypeId id) { return format_type_name(SqlType{id}); }
// pg_type.typname: "int8", or "_int8" for its array type.
std::string_view get_catalog_type_name(TypeId id);
// pg_type.typlen: the size of the binary form, or a negative number if it varies.
int16_t get_type_size(TypeId id);

}  // namespace sidedb
