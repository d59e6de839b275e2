// Validates the records of a split and encodes each as a row with its key in every map of the table.
#pragma once

#include "loader/csv/csv_split.h"
#include "loader/csv/csv_tokenizer.h"
#include "loader/input/row_layout.h"
#include "storage/shared_symbols.h"
#include "types/table_codec.h"

namespace sidedb {

// Allocates nothing per record. It parses a batch of records ahead, to compress their strings column by column.
class RecordEncoder {
 public:
  // Both arguments must outlive the encoder, which modifies text. layout.sources has one element per column.
  RecordEncoder(const RowLayout& layout, SplitText& text, uint64_t first_record_index = 0);

  // The rows will hold coded strings in these columns. Call it before the first record.
  void set_coded_columns(const CodedColumns& columns);

  bool is_at_end() const { return is_batch_used() && batch_status_ && tokenizer_.is_at_end(); }
  // The error's message names the column and the value, but not the file or the line. No call may follow an error.
  Status encode_next_record();

  // These describe the last record. The line offset counts from the line in which the split's range begins.
  uint64_t get_line_offset() const { return line_offset_; }
  std::string_view get_row() const { return row_; }
  // In the order of Table::list_maps().
  std::span<const std::string> get_keys() const { return keys_; }

 private:
  struct CodedValues {
    size_t column_index;
    std::shared_ptr<SymbolEncoder> encoder;
    std::vector<std::string_view> values;  // per record of the batch
  };

  bool is_batch_used() const { return next_record_ == line_offsets_.size(); }
  std::span<Cell> get_cells(size_t record) { return std::span(cells_).subspan(record * column_count_, column_count_); }
  void read_batch();
  Status read_record(std::span<Cell> cells);
  Status check_field_count(std::span<const CsvField> fields) const;
  Status convert_fields(std::span<const CsvField> fields, std::span<Cell> cells);
  CsvField get_default_field(const ColumnSource& source);

  const RowLayout& layout_;
  const TableCodec codec_;
  const size_t column_count_;
  const bool is_truncated_;
  const uint64_t skipped_line_count_;
  CsvTokenizer tokenizer_;
  uint64_t record_index_;
  uint64_t line_offset_ = 0;

  // The batch: its valid records, and the error that ended it, if any.
  CellArena arena_;
  std::vector<Cell> cells_;
  std::vector<uint64_t> line_offsets_;
  std::vector<CodedValues> coded_columns_;
  size_t batch_text_bytes_ = 0;
  Status batch_status_ = Ok{};
  uint64_t error_line_offset_ = 0;
  size_t next_record_ = 0;

  std::string row_;
  std::vector<std::string> keys_;
};

// "(a, b)=(1, x)" for an encoded row of table.
std::string format_primary_key(const Table& table, std::string_view row);

}  // namespace sidedb
