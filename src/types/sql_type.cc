#include "types/sql_type.h"
#include "types/oid_qualifier.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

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
  uint32_t array_oid = 0;
};

constexpr auto kTypeDescriptors = std::to_array<TypeDescriptor>({
    {TypeId::kBigint, "bigint", "int8", "", 8, 1016},
    {TypeId::kInteger, "integer", "int4", "int", 4, 1007},
    {TypeId::kText, "text", "text", "", -1, 1009},
    {TypeId::kVarchar, "character varying", "varchar", "", -1, 1015},
    {TypeId::kNumeric, "numeric", "numeric", "decimal", -1, 1231},
    {TypeId::kTimestampTz, "timestamp with time zone", "timestamptz", "", 8, 1185},
    {TypeId::kSmallint, "smallint", "int2", "", 2, 1005},
    {TypeId::kBoolean, "boolean", "bool", "", 1, 1000},
    {TypeId::kDate, "date", "date", "", 4, 1182},
    {TypeId::kUuid, "uuid", "uuid", "", 16, 2951},
    {TypeId::kTimestamp, "timestamp without time zone", "timestamp", "", 8, 1115},
    {TypeId::kDouble, "double precision", "float8", "", 8, 1022},
    {TypeId::kReal, "real", "float4", "", 4, 1021},
    {TypeId::kChar, "character", "bpchar", "", -1, 1014},
    {TypeId::kBytea, "bytea", "bytea", "", -1, 1001},
    {TypeId::kJsonb, "jsonb", "jsonb", "", -1, 3807},
    {TypeId::kInterval, "interval", "interval", "", 16, 1187},
    {TypeId::kName, "name", "name", "", 64, 1003},
    {TypeId::kJson, "json", "json", "", -1, 199},
    {TypeId::kTime, "time without time zone", "time", "", 8, 1183},
    {TypeId::kInet, "inet", "inet", "", -1, 1041},
    {TypeId::kCidr, "cidr", "cidr", "", -1, 651},
    {TypeId::kOid, "oid", "oid", "", 4, 1028},
    {TypeId::kXid, "xid", "xid", "", 4, 1011},
    {TypeId::kInternalChar, "\"char\"", "char", "", 1, 1002},
    {TypeId::kRegclass, "regclass", "regclass", "", 4, 2210},
    {TypeId::kRegtype, "regtype", "regtype", "", 4, 2211},
    {TypeId::kRegproc, "regproc", "regproc", "", 4, 1008},
    {TypeId::kRegprocedure, "regprocedure", "regprocedure", "", 4, 2207},
    {TypeId::kRegnamespace, "regnamespace", "regnamespace", "", 4, 4090},
    {TypeId::kRegrole, "regrole", "regrole", "", 4, 4097},
    {TypeId::kInt2Vector, "int2vector", "int2vector", "", -1, 1006},
    {TypeId::kOidVector, "oidvector", "oidvector", "", -1, 1013},
    {TypeId::kAclItem, "aclitem", "aclitem", "", 16, 1034},
    {TypeId::kNodeTree, "pg_node_tree", "pg_node_tree", "", -1},
    {TypeId::kRecord, "record", "record", "", -1, 2287},
    {TypeId::kVoid, "void", "void", "", 4},
    {TypeId::kUnknown, "unknown", "unknown", "", -2},
});

// PostgreSQL's other built-in types, separated by spaces.
constexpr std::string_view kUnsupportedTypeNames =
    "any anyarray anycompatible anycompatiblearray anycompatiblemultirange anycompatiblenonarray anycompatiblerange "
    "anyelement anyenum anymultirange anynonarray anyrange bit box cid circle cstring datemultirange daterange "
    "event_trigger fdw_handler gtsvector index_am_handler int4multirange int4range int8multirange int8range "
    "internal jsonpath language_handler line lseg macaddr macaddr8 money nummultirange numrange path "
    "pg_brin_bloom_summary pg_brin_minmax_multi_summary pg_ddl_command pg_dependencies pg_lsn pg_mcv_list "
    "pg_ndistinct pg_snapshot point polygon refcursor regcollation regconfig regdictionary regoper regoperator "
    "table_am_handler tid timetz trigger tsm_handler tsmultirange tsquery tsrange tstzmultirange tstzrange tsvector "
    "txid_snapshot varbit void xid8 xml";

// By the OID of an array or vector type.
constexpr auto kElementTypeOids = [] {
  std::array<uint16_t, std::ranges::max(kTypeDescriptors, {}, &TypeDescriptor::array_oid).array_oid + 1> oids{};
  for (const TypeDescriptor& type : kTypeDescriptors) {
    if (type.array_oid != 0) oids[type.array_oid] = static_cast<uint16_t>(type.id);
  }
  oids[static_cast<size_t>(TypeId::kInt2Vector)] = static_cast<uint16_t>(TypeId::kSmallint);
  oids[static_cast<size_t>(TypeId::kOidVector)] = static_cast<uint16_t>(TypeId::kOid);
  return oids;
}();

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
  const bool has_precision = is_timestamp_type(type.id) || type.id == TypeId::kTime;
  if (type.id != TypeId::kVarchar && type.id != TypeId::kChar && !has_precision) {
    return make_error(ErrorCode::kSyntaxError, "type modifier is not allowed for type \"{}\"", type.catalog_name);
  }
  if (arguments.size() != 1 || arguments[0] < 0) {
    return make_error(ErrorCode::kInvalidParameterValue, "invalid type modifier for type {}", type.sql_name);
  }
  if (has_precision) return SqlType{type.id, std::min(arguments[0], kMaximumTimestampPrecision)};
  if (arguments[0] < 1 || arguments[0] > kMaximumStringLength) {
    return make_error(ErrorCode::kInvalidParameterValue, "length for type {} must be between 1 and {}", type.sql_name,
                      kMaximumStringLength);
  }
  return make_string_type(type.id, arguments[0]);
}

}  // namespace

bool is_supported_type(TypeId id) {
  return id != TypeId::kVoid && (find_descriptor(id) != nullptr || is_array_type(id) || is_enum_type(id));
}

Status check_column_type(TypeId id) {
  const TypeId scalar = is_array_type(id) ? get_element_type(id) : id;
  if (is_supported_type(id) && !is_object_reference_type(scalar) && scalar != TypeId::kAclItem &&
      scalar != TypeId::kNodeTree && scalar != TypeId::kRecord && scalar != TypeId::kUnknown)
    return Ok{};
  return make_error(ErrorCode::kFeatureNotSupported, "a column of type {} is not supported", format_type_name(id));
}

TypeId get_element_type(TypeId id) {
  const auto oid = static_cast<size_t>(id);
  if (oid < kElementTypeOids.size()) return static_cast<TypeId>(kElementTypeOids[oid]);
  return is_enum_type(static_cast<TypeId>(oid - 1)) ? static_cast<TypeId>(oid - 1) : TypeId::kUnspecified;
}

TypeId get_array_type(TypeId element_type) {
  if (is_enum_type(element_type)) return static_cast<TypeId>(static_cast<uint32_t>(element_type) + 1);
  const TypeDescriptor* descriptor = find_descriptor(element_type);
  return static_cast<TypeId>(descriptor == nullptr ? 0 : descriptor->array_oid);
}

std::vector<TypeId> list_types() {
  std::vector<TypeId> types;
  for (const TypeDescriptor& type : kTypeDescriptors) {
    types.push_back(type.id);
    if (type.array_oid != 0) types.push_back(static_cast<TypeId>(type.array_oid));
  }
  return types;
}

Result<SqlType> resolve_type_name(std::string_view name, std::span<const int32_t> arguments) {
  for (const TypeDescriptor& type : kTypeDescriptors) {
    if (type.id == TypeId::kVoid) continue;
    if (type.array_oid != 0 && name.starts_with('_') && name.substr(1) == type.catalog_name) {
      SIDEDB_ASSIGN(const SqlType element_type, resolve_modifier(type, arguments));
      return SqlType{static_cast<TypeId>(type.array_oid), element_type.modifier};
    }
    if (name == type.sql_name || name == type.catalog_name || (!name.empty() && name == type.alias)) {
      return resolve_modifier(type, arguments);
    }
  }
  static const absl::flat_hash_set<std::string_view> kUnsupportedNames = absl::StrSplit(kUnsupportedTypeNames, ' ');
  if (kUnsupportedNames.contains(absl::StripPrefix(name, "_"))) {
    return make_error(ErrorCode::kFeatureNotSupported, "type {} is not supported", name);
  }
  return make_error(ErrorCode::kUndefinedObject, "type \"{}\" does not exist", name);
}

std::string format_type_name(SqlType type) {
  const TypeDescriptor* descriptor = find_descriptor(type.id);
  if (descriptor == nullptr && is_array_type(type.id))
    return format_type_name(SqlType{get_element_type(type.id), type.modifier}) + "[]";
  if (is_enum_type(type.id)) return format_oid_qualifier(static_cast<uint32_t>(type.id)) + ".enum";
  if (descriptor == nullptr) return fmt::format("OID {}", static_cast<uint32_t>(type.id));
  if (type.modifier < 0) return std::string(descriptor->sql_name);
  if (type.id == TypeId::kNumeric) {
    return fmt::format("numeric({},{})", get_numeric_precision(type), get_numeric_scale(type));
  }
  if (type.id == TypeId::kTime) return fmt::format("time({}) without time zone", type.modifier);
  if (is_timestamp_type(type.id)) {
    return fmt::format("timestamp({}) {} time zone", type.modifier, type.id == TypeId::kTimestamp ? "without" : "with");
  }
  return fmt::format("{}({})", descriptor->sql_name, get_string_length(type));
}

std::string_view get_catalog_type_name(TypeId id) {
  const TypeDescriptor* descriptor = find_descriptor(id);
  if (descriptor != nullptr) return descriptor->catalog_name;
  static const auto kArrayNames = [] {
    std::array<std::string, kTypeDescriptors.size()> names;
    for (size_t i = 0; i < names.size(); ++i) names[i] = fmt::format("_{}", kTypeDescriptors[i].catalog_name);
    return names;
  }();
  if (is_enum_type(id) || is_enum_type(get_element_type(id))) return is_enum_type(id) ? "enum" : "_enum";
  if (!is_array_type(id)) return "unknown";
  return kArrayNames[find_descriptor(get_element_type(id)) - kTypeDescriptors.data()];
}

int16_t get_type_size(TypeId id) {
  const TypeDescriptor* descriptor = find_descriptor(id);
  return descriptor != nullptr ? descriptor->size : is_enum_type(id) ? int16_t{4} : int16_t{-1};
}

}  // namespace sidedb
