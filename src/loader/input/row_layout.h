// Where each column of a table gets its value when one file is loaded.
#pragma once

#include <memory>
#include <optional>

#include "catalog/catalog_change.h"
#include "loader/input/input_file.h"

namespace sidedb {

struct SequenceValues {
  SequenceId sequence;
  int64_t first_value = 0;
  int64_t increment = 1;

  // For a split's record. Unsigned arithmetic keeps it defined beyond the reserved values.
  int64_t get_value(uint64_t record_index) const {
    return static_cast<int64_t>(first_value + record_index * increment);
  }
};

// At most one member is set; with none the column is NULL.
struct ColumnSource {
  std::optional<uint32_t> field_index;
  std::optional<std::string> constant_text;
  std::optional<SequenceValues> sequence_values;
};

struct RowLayout {
  std::shared_ptr<const Table> table;
  uint32_t field_count = 0;
  std::vector<ColumnSource> sources;  // one per column of table
};

// kFeatureNotSupported if table has no primary key or has a unique index.
Status check_table_is_loadable(const Table& table);

// Matches file's header to table's columns: exactly, or else ignoring ASCII case. Under kFail the other columns take
// their defaults, with timestamp_text as the current time and sequence values still to be assigned.
Result<RowLayout> bind_header(const InputFile& file, std::shared_ptr<const Table> table, ConflictPolicy policy,
                              const std::string& timestamp_text);

}  // namespace sidedb
