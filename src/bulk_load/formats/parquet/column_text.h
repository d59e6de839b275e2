// Writes the values of a Parquet column as the text of an SQL type. Lists fill arrays; elsewhere nested values are
// JSON.
#pragma once

#include "bulk_load/formats/parquet/schema.h"
#include "duckdb_adapter/parquet_reader.h"
#include "types/sql_type.h"

namespace sidedb {

// kFeatureNotSupported, naming the Parquet type, if field has no exact form in target whatever its values.
Status check_conversion(const ParquetField& field, TypeId target);

// The value at row is not NULL, and check_conversion() has succeeded.
Status append_column_text(std::string& output, const ParquetField& field, const ParquetVector& vector, size_t row,
                          TypeId target);

}  // namespace sidedb
