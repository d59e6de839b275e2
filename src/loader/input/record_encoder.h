// Validates the records of a split and encodes each as a row with its key in every map of the table.
#pragma once

#include "loader/csv/csv_split.h"
#include "loader/csv/csv_tokenizer.h"
#include "loader/input/row_layout.h"
#include "storage/shared_symbols.h"
#include "storage/value_index.h"
#include "types/table_codec.h"

namespace sidedb {

// Allocates nothing per record. It parses a batch of records ahead, to compress their strings column by column.
class RecordEncoder {
 public:
  // Both arguments must outlive the encoder, which modifies text. layout.sources has one element per column.
  RecordEncoder(const RowLayout& layout, SplitText& text, uint64_t first_record_index = 0);

  // The rows will hold the forms of storage/shared_symbols.h in these columns, which must outlive the encoder. Call it
  // before the first record.
  void set_coded_columns(const CodedColumns& columns);
  // Continues with the records of another text, from which line offsets then count. Requires is_at_end().
  void start_text(SplitText& text);

  bool is_at_end() const { return is_batch_used() && batch_status_ && tokenizer_.is_at_end(); }
  // The error's message names the column and the value, but not the file or the line. No call may follow an error.
  Status encode_next_record();

  // These describe the last record. The line offset counts from the line in which the split's range begins.
  uint64_t get_line_offset() const { return line_offset_; }
  std::string_view get_row() const { return row_; }
  // In the order of Table::list_maps().
  std::span<const std::string_view> get_keys() const { return keys_; }

 private:
  struct CodedValues {
    size_t column_index;
    std::shared_ptr<SymbolEncoder> encoder;  // null if the column has shared values
    ValueIndex value_index;
    std::vector<std::string_view> values;  // per record of the batch
  };
  // A copy of what convert_fields() needs for most fields, in few cache lines.
  struct FieldConversion {
    uint32_t field_index = kNoField;
    SqlType type;
    uint32_t maximum_text_bytes = 0;  // valid text up to this size is its own cell
  };
  static constexpr uint32_t kNoField = UINT32_MAX;

  bool is_batch_used() const { return next_record_ == line_offsets_.size(); }
  std::span<Cell> get_cells(size_t record) { return std::span(cells_).subspan(record * column_count_, column_count_); }
  void read_batch();
  Status encode_keys(std::span<const Cell> cells);
  void encode_column(CodedValues& coded);
  Status read_record(std::span<Cell> cells);
  Status check_field_count(std::span<const CsvField> fields) const;
  Status convert_fields(std::span<const CsvField> fields, std::span<Cell> cells);
  Status convert_null(size_t column_index, Cell& cell) const;
  Status convert_text(size_t column_index, std::string_view text, Cell& cell);
  CsvField get_default_field(const ColumnSource& source);

  const RowLayout& layout_;
  const TableCodec codec_;
  const size_t column_count_;
  std::vector<FieldConversion> conversions_;  // per column
  bool is_truncated_ = false;
  bool is_valid_utf8_ = false;
  uint64_t skipped_line_count_ = 0;
  CsvTokenizer tokenizer_{{}};
  uint64_t record_index_;
  uint64_t line_offset_ = 0;

  // The batch: its valid records, and the error that ended it, if any.
  CellArena arena_;
  std::vector<Cell> cells_;
  std::vector<uint64_t> line_offsets_;
  std::string key_bytes_;
  std::vector<size_t> key_offsets_;  // in key_bytes_, by record and map
  std::vector<CodedValues> coded_columns_;
  size_t batch_text_bytes_ = 0;
  Status batch_status_ = Ok{};
  uint64_t error_line_offset_ = 0;
  size_t next_record_ = 0;

  std::string row_;
  std::string primary_key_;
  std::vector<std::string_view> keys_;
};

// "(a, b)=(1, x)" for an encoded row of table.
std::string format_primary_key(const Table& table, std::string_view row);

}  // namespace sidedb
