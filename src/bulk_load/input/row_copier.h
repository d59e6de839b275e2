// Turns the rows of a table into the records of a TableCopy.
#pragma once

#include "bulk_load/input/check_evaluator.h"
#include "bulk_load/input/file_split.h"
#include "catalog/table_copy.h"
#include "sql/rows/enum_columns.h"
#include "sql/rows/row_builder.h"
#include "types/datetime.h"

namespace sidedb {

// For one thread at a time.
class RowCopier {
 public:
  // copy must outlive it. seed and row_index make the key of a target without a primary key.
  RowCopier(const TableCopy& copy, const GenerationSeed& seed);

  // Its errors are those of the DDL statement.
  Status copy_row(std::string_view key, std::string_view row, uint64_t row_index);
  // These are valid until the next call. The keys are those of RowBuilder::append_map_keys() for the target.
  std::span<const std::string_view> get_keys() const { return keys_; }
  std::string_view get_row() const { return row_; }
  // The sort memory of the record's entry in one of those maps.
  uint64_t estimate_entry_bytes(size_t map_index) const;

 private:
  Status convert_cells();

  const TableCopy& copy_;
  GenerationSeed seed_;
  Result<TimeZone> time_zone_;
  const int64_t timestamp_;  // for the clock functions of checks
  TableCodec source_codec_;
  RowBuilder builder_;
  const EnumColumns enum_columns_{*copy_.target};
  std::optional<IndexCodec> index_codec_;
  std::unique_ptr<CheckEvaluator> checks_;  // of the target; created for the first row
  std::vector<Cell> cells_;
  std::vector<Value> cast_values_;  // by column; cells_ may view them
  CellArena arena_;
  std::string primary_key_;
  std::string key_bytes_;
  std::vector<size_t> key_offsets_;
  std::vector<std::string_view> keys_;
  std::string row_;
};

}  // namespace sidedb
