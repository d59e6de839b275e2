// Writes the scalar values of a Parquet file as text that the input function of an SQL type reads without loss.
#pragma once

#include "bulk_load/formats/parquet/schema.h"
#include "types/sql_type.h"

namespace sidedb {

// bytes is the physical value of field, whose kind is a supported scalar. target is the type that will read the text.
// The error's message is about the value.
Status append_scalar_text(std::string& output, const ParquetField& field, std::string_view bytes, TypeId target);

}  // namespace sidedb
