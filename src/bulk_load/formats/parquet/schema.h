// What the stored values of a Parquet file mean, according to its footer. See journal/parquet-types.md.
#pragma once

#include "bulk_load/formats/parquet/thrift.h"
#include "common/result.h"
#include "types/datetime.h"

namespace sidedb {

enum class ParquetKind : uint8_t {
  kUnsupported,
  kBoolean,
  kSigned,
  kUnsigned,
  kFloat,  // of 2, 4 or 8 bytes
  kIntegerDecimal,
  kBinaryDecimal,  // big-endian two's complement
  kString,
  kJson,
  kBinary,
  kUuid,
  kDate,
  kTime,
  kTimestamp,
  kInt96,
  kDuration,
  kInterval,
  kStruct,
  kList,  // one child
  kMap,   // two children
};

struct ParquetField {
  std::string name;
  ParquetKind kind = ParquetKind::kUnsupported;
  std::string unsupported_type;
  size_t value_bytes = 0;       // of INT96 and FIXED_LEN_BYTE_ARRAY
  int scale = 0;                // the decimal digits after the point: of a decimal, or of the seconds of a time
  bool is_always_null = false;  // its logical type is NULL, whatever its kind
  bool is_instant = false;      // a timestamp in UTC, and not a local time
  bool has_infinities = false;  // the greatest date or timestamp and its negation are infinite
  // The writer may have counted the days before this one, since 1970, in another calendar.
  std::optional<int64_t> first_certain_day;
  // The zone that determines the day of an instant; nullopt if the file names an unknown one.
  std::optional<TimeZone> time_zone = TimeZone();
  std::vector<ParquetField> children;
  // A group is read as a struct. If that is collapsed, the vector of its only child takes its place.
  bool is_collapsed = false;
};

struct ParquetColumn {
  ParquetField field;
  // Its column chunks in each row group.
  size_t first_leaf = 0;
  size_t leaf_count = 0;
};

struct ParquetSchema {
  std::vector<ParquetColumn> columns;
  // Encoded schema elements for the same data without logical types, and with INT96 as 12 bytes.
  std::string physical_elements;
  size_t element_count = 0;
};

// metadata is the footer's FileMetaData. kBadCopyFileFormat if the schema is malformed; an unknown type is no error.
Result<ParquetSchema> parse_parquet_schema(const ThriftStruct& metadata);

// The name of a field in ParquetSchema::physical_elements.
std::string format_physical_name(size_t child_index);

Error make_parquet_error(std::string_view problem);

}  // namespace sidedb
