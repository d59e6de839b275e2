// The DuckDB representation of each SQL type, and the conversion of single values.
//
//   numeric(p <= 18, s)   DECIMAL(p, s)
//   any other numeric     the exact numeric type: a BLOB of the value's key encoding, followed by its scale, its
//                         coefficient and a byte with the coefficient's size; or by its text if it is NaN or longer
//   interval              a BLOB of its length as a key, followed by its fields. DuckDB's own type compares
//                         differently, and its optimizer would take '1 day' and '24 hours' for the same value.
//   char(n)               VARCHAR, padded
//   jsonb                 VARCHAR, in canonical form
//   time, oid, xid        BIGINT
//   arrays, "char", regclass and the like: a BLOB of the Value's string
//
// The bytewise order of the first two BLOBs is the order of their values, and equal values have equal keys.
// The other types map to their namesakes; DuckDB counts dates and timestamps from 1970.
#pragma once

#include <duckdb/common/types/vector.hpp>
#include <optional>

#include "types/cell.h"

namespace sidedb {

const duckdb::LogicalType& get_exact_numeric_type();
const duckdb::LogicalType& get_interval_type();

// Throws kFeatureNotSupported for a type that SideDB does not have.
duckdb::LogicalType get_logical_type(SqlType type);
// Throws kInternalError if DuckDB has derived another type than the translator. The widths of DECIMALs may differ.
void check_vector_type(const duckdb::LogicalType& actual, const duckdb::LogicalType& expected);

// Stored dates and timestamps in DuckDB's form.
inline int32_t convert_stored_date(int64_t date) {
  if (is_finite_date(date)) return static_cast<int32_t>(date + kUnixEpochOffsetDays);
  return date > 0 ? kDateInfinity : -kDateInfinity;
}
// True if a timestamp is not converted by adding the offset between the epochs.
constexpr bool is_extreme_timestamp(int64_t timestamp) {
  return timestamp == kTimestampNegativeInfinity || timestamp >= kTimestampInfinity - kUnixEpochOffsetMicroseconds;
}
// Throws kFeatureNotSupported in the last 30 years of PostgreSQL's range, which DuckDB's does not reach.
int64_t convert_stored_timestamp(int64_t timestamp);
duckdb::hugeint_t convert_stored_uuid(const char* bytes);

inline Int128 convert_hugeint(duckdb::hugeint_t value) { return Int128{value.upper} << 64 | value.lower; }
inline std::string_view get_view(const duckdb::string_t& string) { return {string.GetData(), string.GetSize()}; }

// The key part of an exact numeric.
std::string_view get_numeric_key(std::string_view exact_numeric);
Numeric decode_exact_numeric(std::string_view exact_numeric);
std::string_view get_interval_key(std::string_view interval);
Interval decode_interval(std::string_view interval);

// Reads the first row_count rows of a vector, which must outlive it.
class ValueReader {
 public:
  ValueReader(duckdb::Vector& vector, size_t row_count);

  Value read_value(size_t row) const;

 private:
  template <typename T>
  const T& get_element(size_t index) const {
    return reinterpret_cast<const T*>(format_.data)[index];
  }
  Int128 read_integer(size_t index) const;

  const duckdb::LogicalType& type_;
  bool is_interval_;
  duckdb::UnifiedVectorFormat format_;
};

// vector is flat, has a type that get_logical_type() returns or any DECIMAL, and is not yet NULL at row.
void write_value(duckdb::Vector& vector, size_t row, const Value& value);

Value convert_from_duckdb_value(const duckdb::Value& value);

}  // namespace sidedb
