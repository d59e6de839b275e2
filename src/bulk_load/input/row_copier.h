// Turns the rows of a table into the records of a TableCopy.
#pragma once

#include "bulk_load/input/file_split.h"
#include "catalog/table_copy.h"
#include "types/datetime.h"
#include "types/table_codec.h"

namespace sidedb {

// For one thread at a time.
class RowCopier {
 public:
  // copy must outlive it. seed and row_index make the key of a target without a primary key.
  RowCopier(const TableCopy& copy, const GenerationSeed& seed);

  // Its errors are those of the DDL statement.
  Status copy_row(std::string_view key, std::string_view row, uint64_t row_index);
  // These are valid until the next call. The keys are in the order of the target's Table::list_maps().
  std::span<const std::string_view> get_keys() const { return keys_; }
  std::string_view get_row() const { return row_; }
  // The sort memory of the record's entry in one of those maps.
  uint64_t estimate_entry_bytes(size_t map_index) const;

 private:
  Status cast_cells();

  const TableCopy& copy_;
  GenerationSeed seed_;
  Result<TimeZone> time_zone_;
  TableCodec source_codec_;
  TableCodec target_codec_;
  std::optional<KeyCodec> index_codec_;
  std::vector<Cell> cells_;
  std::vector<Value> cast_values_;  // by column; cells_ may view them
  CellArena arena_;
  std::vector<std::string> key_buffers_;
  std::vector<std::string_view> keys_;
  std::string row_;
};

}  // namespace sidedb
