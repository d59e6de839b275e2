// SQL types, identified by PostgreSQL's OIDs and type modifiers.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "common/result.h"

namespace sidedb {

enum class TypeId : uint32_t {
  kUnspecified = 0,
  kBoolean = 16,
  kBytea = 17,
  kName = 19,  // only of expressions, like kVoid
  kBigint = 20,
  kSmallint = 21,
  kInteger = 23,
  kText = 25,
  kReal = 700,
  kDouble = 701,
  kUnknown = 705,  // an untyped literal
  kChar = 1042,
  kVarchar = 1043,
  kDate = 1082,
  kTimestamp = 1114,
  kTimestampTz = 1184,
  kInterval = 1186,
  kNumeric = 1700,
  kVoid = 2278,
  kUuid = 2950,
  kJsonb = 3802,
};

struct SqlType {
  TypeId id = TypeId::kUnspecified;
  int32_t modifier = -1;  // as pg_attribute.atttypmod; -1 means none

  bool operator==(const SqlType&) const = default;
};

// The limit of one text, bytea or jsonb value.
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
// Such a type can be that of a result, but not of a column or a parameter.
constexpr bool is_result_only_type(TypeId id) { return id == TypeId::kName || id == TypeId::kVoid; }
// False for kUnspecified, a result-only type, and an OID that is not an enumerator.
bool is_supported_type(TypeId id);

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
// As format_type(): "character varying(5)".
std::string format_type_name(SqlType type);
inline std::string format_type_name(TypeId id) { return format_type_name(SqlType{id}); }
// pg_type.typname: "int8".
std::string_view get_catalog_type_name(TypeId id);
// pg_type.typlen: the size of the binary form, or a negative number if it varies.
int16_t get_type_size(TypeId id);

}  // namespace sidedb
