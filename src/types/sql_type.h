// SQL types, identified by PostgreSQL's OIDs and type modifiers.
#pragma once

#include <cstdint>

namespace sidedb {

enum class TypeId : uint32_t {
  kUnspecified = 0,
  kBoolean = 16,
  kBytea = 17,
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
  kUuid = 2950,
  kJsonb = 3802,
};

struct SqlType {
  TypeId id = TypeId::kUnspecified;
  int32_t modifier = -1;  // as pg_attribute.atttypmod; -1 means none

  bool operator==(const SqlType&) const = default;
};

}  // namespace sidedb
