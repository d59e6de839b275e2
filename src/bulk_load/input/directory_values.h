// The columns that a partitioned export stores only in its directories' names, as in day=2024-01-31/a.parquet.
#pragma once

#include "bulk_load/input/input_file.h"
#include "catalog/catalog_change.h"

namespace sidedb {

// Each text has the spelling of its type's input function. nullopt is NULL.
using DirectoryValues = std::map<ColumnId, std::optional<std::string>>;

// Covers the columns of table that a load in mode reads, and that are neither fields of file nor ignored.
Result<DirectoryValues> parse_directory_values(const InputFile& file, const Table& table, const ReadOptions& options,
                                               LoadMode mode);

}  // namespace sidedb
