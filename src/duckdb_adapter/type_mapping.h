// The DuckDB representation of each SQL type, and the conversion of single values.
//
//   numeric(p <= 18, s)   DECIMAL(p, s)
//   any other numeric     the exact numeric type: a BLOB of the value's key encoding followed by its text. Bytewise
//                         order is numeric order, and comparisons use only the key, so 1.0 equals 1.00.
//   char(n)               the padded text type: a VARCHAR that loses its trailing spaces in comparisons and casts
//   jsonb                 JSON, in canonical form
//
// The other types map to their namesakes; DuckDB counts dates and timestamps from 1970.
#pragma once

#include <absl/functional/function_ref.h>

#include <duckdb/common/types/vector.hpp>
#include <optional>

#include "types/cell.h"

namespace sidedb {

const duckdb::LogicalType& get_exact_numeric_type();
const duckdb::LogicalType& get_padded_text_type();

// Throws kFeatureNotSupported for a type that SideDB does not have.
duckdb::LogicalType get_logical_type(SqlType type);
// The closest SQL type, without a modifier. Throws kFeatureNotSupported for lists, structs and the like.
TypeId get_sql_type(const duckdb::LogicalType& type);
// True if ValueReader accepts type. Any other is first cast to get_logical_type(get_sql_type(type)).
bool is_readable_type(const duckdb::LogicalType& type);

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

inline Int128 convert_hugeint(duckdb::hugeint_t value) { return Int128{value.upper} << 64 | value.lower; }
inline std::string_view get_view(const duckdb::string_t& string) { return {string.GetData(), string.GetSize()}; }

// The key part of an exact numeric.
std::string_view get_numeric_key(std::string_view exact_numeric);
Numeric decode_exact_numeric(std::string_view exact_numeric);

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
  duckdb::UnifiedVectorFormat format_;
};

// vector is flat, has a type that get_logical_type() returns or any DECIMAL, and is not yet NULL at row.
void write_value(duckdb::Vector& vector, size_t row, const Value& value);

duckdb::Value convert_to_duckdb_value(SqlType type, const Value& value);
Value convert_from_duckdb_value(const duckdb::Value& value);

// Computes result row by row, from the values of inputs. A row with a NULL input is NULL.
using RowFunction = absl::FunctionRef<Result<Value>(std::span<const Value>)>;
void evaluate_rows(std::span<duckdb::Vector> inputs, size_t row_count, duckdb::Vector& result, RowFunction function);

}  // namespace sidedb
