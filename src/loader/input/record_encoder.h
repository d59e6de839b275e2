// Validates the records of a split and encodes each as a row with its key in every map of the table.
#pragma once

#include "loader/csv/csv_split.h"
#include "loader/csv/csv_tokenizer.h"
#include "loader/input/row_layout.h"
#include "storage/shared_symbols.h"
#include "types/table_codec.h"

namespace sidedb {

// Allocates nothing per record.
class RecordEncoder {
 public:
  // Both arguments must outlive the encoder, which modifies text. layout.sources has one element per column.
  RecordEncoder(const RowLayout& layout, SplitText& text, uint64_t first_record_index = 0);

  // From now on, the rows hold coded strings in these columns.
  void set_coded_columns(const CodedColumns& columns);

  bool is_at_end() const { return tokenizer_.is_at_end(); }
  // The error's message names the column and the value, but not the file or the line. No call may follow an error.
  Status encode_next_record();

  // These describe the last record. The line offset counts from the line in which the split's range begins.
  uint64_t get_line_offset() const { return line_offset_; }
  std::string_view get_row() const { return row_; }
  // In the order of Table::list_maps().
  std::span<const std::string> get_keys() const { return keys_; }

 private:
  Status check_field_count(std::span<const CsvField> fields) const;
  Status convert_fields(std::span<const CsvField> fields);
  CsvField get_default_field(const ColumnSource& source);

  const RowLayout& layout_;
  const TableCodec codec_;
  const bool is_truncated_;
  const uint64_t skipped_line_count_;
  CsvTokenizer tokenizer_;
  uint64_t record_index_;
  uint64_t line_offset_ = 0;
  std::vector<std::pair<size_t, std::shared_ptr<SymbolEncoder>>> encoders_;  // with the indexes of their columns
  CellArena arena_;
  std::vector<Cell> cells_;
  std::string row_;
  std::vector<std::string> keys_;
};

// "(a, b)=(1, x)" for an encoded row of table.
std::string format_primary_key(const Table& table, std::string_view row);

}  // namespace sidedb
