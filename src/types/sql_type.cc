#include "types/sql_type.h"

#include <algorithm>
#include <array>

namespace sidedb {
namespace {

struct TypeDescriptor {
  TypeId id;
  std::string_view sql_name;
  std::string_view catalog_name;
  std::string_view alias;
  int16_t size;
};

constexpr auto kTypeDescriptors = std::to_array<TypeDescriptor>({
    {TypeId::kBigint, "bigint", "int8", "", 8},
    {TypeId::kInteger, "integer", "int4", "int", 4},
    {TypeId::kText, "text", "text", "", -1},
    {TypeId::kVarchar, "character varying", "varchar", "", -1},
    {TypeId::kNumeric, "numeric", "numeric", "decimal", -1},
    {TypeId::kTimestampTz, "timestamp with time zone", "timestamptz", "", 8},
    {TypeId::kSmallint, "smallint", "int2", "", 2},
    {TypeId::kBoolean, "boolean", "bool", "", 1},
    {TypeId::kDate, "date", "date", "", 4},
    {TypeId::kUuid, "uuid", "uuid", "", 16},
    {TypeId::kTimestamp, "timestamp without time zone", "timestamp", "", 8},
    {TypeId::kDouble, "double precision", "float8", "", 8},
    {TypeId::kReal, "real", "float4", "", 4},
    {TypeId::kChar, "character", "bpchar", "", -1},
    {TypeId::kBytea, "bytea", "bytea", "", -1},
    {TypeId::kJsonb, "jsonb", "jsonb", "", -1},
    {TypeId::kInterval, "interval", "interval", "", 16},
    {TypeId::kName, "name", "name", "", 64},
    {TypeId::kVoid, "void", "void", "", 4},
    {TypeId::kUnknown, "unknown", "unknown", "", -2},
});

constexpr auto kUnsupportedTypeNames = std::to_array<std::string_view>(
    {"bit",       "box",      "char",     "cidr", "circle", "daterange", "inet",     "int4range",
     "int8range", "json",     "jsonpath", "line", "lseg",   "macaddr",   "macaddr8", "money",
     "name",      "numrange", "oid",      "path", "pg_lsn", "point",     "polygon",  "record",
     "regclass",  "regproc",  "regtype",  "tid",  "time",   "timetz",    "tsquery",  "tsrange",
     "tstzrange", "tsvector", "varbit",   "void", "xid",    "xml"});

constexpr int32_t kMaximumStringLength = 10 << 20;
constexpr int32_t kMaximumNumericPrecision = 1000;
constexpr int32_t kMaximumTimestampPrecision = 6;

const TypeDescriptor* find_descriptor(TypeId id) {
  const auto* descriptor = std::ranges::find(kTypeDescriptors, id, &TypeDescriptor::id);
  return descriptor == kTypeDescriptors.end() ? nullptr : descriptor;
}

Result<SqlType> resolve_numeric_modifier(std::span<const int32_t> arguments) {
  if (arguments.size() > 2) return make_error(ErrorCode::kInvalidParameterValue, "invalid NUMERIC type modifier");
  const int32_t precision = arguments[0];
  const int32_t scale = arguments.size() == 2 ? arguments[1] : 0;
  if (precision < 1 || precision > kMaximumNumericPrecision) {
    return make_error(ErrorCode::kInvalidParameterValue, "NUMERIC precision {} must be between 1 and {}", precision,
                      kMaximumNumericPrecision);
  }
  if (scale < -kMaximumNumericPrecision || scale > kMaximumNumericPrecision) {
    return make_error(ErrorCode::kInvalidParameterValue, "NUMERIC scale {0} must be between -{1} and {1}", scale,
                      kMaximumNumericPrecision);
  }
  return make_numeric_type(precision, scale);
}

Result<SqlType> resolve_modifier(const TypeDescriptor& type, std::span<const int32_t> arguments) {
  if (arguments.empty()) return SqlType{type.id};
  if (type.id == TypeId::kNumeric) return resolve_numeric_modifier(arguments);
  if (type.id == TypeId::kInterval) {
    return make_error(ErrorCode::kFeatureNotSupported, "interval fields and precision are not supported");
  }
  if (type.id != TypeId::kVarchar && type.id != TypeId::kChar && !is_timestamp_type(type.id)) {
    return make_error(ErrorCode::kSyntaxError, "type modifier is not allowed for type \"{}\"", type.catalog_name);
  }
  if (arguments.size() != 1 || arguments[0] < 0) {
    return make_error(ErrorCode::kInvalidParameterValue, "invalid type modifier for type {}", type.sql_name);
  }
  if (is_timestamp_type(type.id)) return SqlType{type.id, std::min(arguments[0], kMaximumTimestampPrecision)};
  if (arguments[0] < 1 || arguments[0] > kMaximumStringLength) {
    return make_error(ErrorCode::kInvalidParameterValue, "length for type {} must be between 1 and {}", type.sql_name,
                      kMaximumStringLength);
  }
  return make_string_type(type.id, arguments[0]);
}

}  // namespace

bool is_supported_type(TypeId id) { return find_descriptor(id) != nullptr && !is_result_only_type(id); }

Result<SqlType> resolve_type_name(std::string_view name, std::span<const int32_t> arguments) {
  for (const TypeDescriptor& type : kTypeDescriptors) {
    if (is_result_only_type(type.id)) continue;
    if (name == type.sql_name || name == type.catalog_name || (!name.empty() && name == type.alias)) {
      return resolve_modifier(type, arguments);
    }
  }
  if (std::ranges::find(kUnsupportedTypeNames, name) != kUnsupportedTypeNames.end()) {
    return make_error(ErrorCode::kFeatureNotSupported, "type {} is not supported", name);
  }
  return make_error(ErrorCode::kUndefinedObject, "type \"{}\" does not exist", name);
}

std::string format_type_name(SqlType type) {
  const TypeDescriptor* descriptor = find_descriptor(type.id);
  if (descriptor == nullptr) return fmt::format("OID {}", static_cast<uint32_t>(type.id));
  if (type.modifier < 0) return std::string(descriptor->sql_name);
  if (type.id == TypeId::kNumeric) {
    return fmt::format("numeric({},{})", get_numeric_precision(type), get_numeric_scale(type));
  }
  if (is_timestamp_type(type.id)) {
    return fmt::format("timestamp({}) {} time zone", type.modifier, type.id == TypeId::kTimestamp ? "without" : "with");
  }
  return fmt::format("{}({})", descriptor->sql_name, get_string_length(type));
}

std::string_view get_catalog_type_name(TypeId id) {
  const TypeDescriptor* descriptor = find_descriptor(id);
  return descriptor == nullptr ? "unknown" : descriptor->catalog_name;
}

int16_t get_type_size(TypeId id) {
  const TypeDescriptor* descriptor = find_descriptor(id);
  return descriptor == nullptr ? int16_t{-1} : descriptor->size;
}

}  // namespace sidedb
