// Validates the records of a split and encodes each as a row with its key in every map of the table.
#pragma once

#include "bulk_load/formats/text_split.h"
#include "bulk_load/input/field_converter.h"
#include "bulk_load/input/input_errors.h"
#include "records/tokenizer.h"
#include "storage/encoding/shared_symbols.h"
#include "storage/encoding/value_index.h"

namespace sidedb {

// The hidden keys of transactions start with their term, which is never zero. So they are distinct from these, and
// still ascend after a load.
void append_hidden_key(std::string& output, const GenerationSeed& seed, uint64_t record_index);

struct RejectedInput {
  RecordError record;
  std::string primary_key;  // empty unless RowLayout::reports_rejected_keys and the record has a key
};

// Allocates nothing per record. It parses a batch of records ahead, to compress their strings column by column.
class RecordEncoder {
 public:
  // layout must outlive the encoder.
  static Result<RecordEncoder> create(const InputFile& file, const RowLayout& layout);

  // The rows will hold the forms of storage/encoding/shared_symbols.h in these columns, which must outlive the encoder.
  // Call it before the first record.
  void set_coded_columns(const CodedColumns& columns);
  // Continues with the records of text, which it modifies, and from which line offsets then count.
  void start_text(SplitText& text);
  // Sets the index in the split of the next record to be parsed, on which generated values depend.
  void set_record_index(uint64_t record_index) { record_index_ = record_index; }
  // At least the number of rows in text, which it modifies. It stops at malformed text.
  uint64_t count_records(SplitText& text);

  bool has_next_record() {
    if (is_batch_used() && batch_status_) read_batch();
    return !is_batch_used() || !batch_status_;
  }
  // Requires has_next_record(). The error's message names the column and the value, but not the file or the line. Only
  // start_text() may follow an error.
  Status encode_next_record();

  uint64_t get_skipped_record_count() const { return skipped_record_count_; }
  // The invalid records that were skipped since the last call. See RowLayout::maximum_rejected_count.
  std::vector<RejectedInput> take_rejected_records() { return std::exchange(rejected_records_, {}); }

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

  RecordEncoder(const InputFile& file, const RowLayout& layout, FieldConverter converter);

  bool is_batch_used() const { return next_record_ == line_offsets_.size(); }
  std::span<Cell> get_cells(size_t record) { return std::span(cells_).subspan(record * column_count_, column_count_); }
  void read_batch();
  Status encode_keys(std::span<const Cell> cells);
  void encode_column(CodedValues& coded);
  // Applies ValueFormat::trims_fields and has_quoted_nulls.
  std::span<const TextField> normalize_fields(std::span<const TextField> fields);
  // For a record that is not a valid row: skips it if it is empty and the policy allows that, or else returns error.
  Status skip_empty_record(std::span<const TextField> fields, Error error);
  // Returns false, or error if the record cannot be skipped. fields is empty for a malformed record.
  Result<bool> reject_record(Error error, std::span<const TextField> fields, std::span<Cell> cells);
  // Returns false for a record that is skipped or rejected.
  Result<bool> read_record(std::span<Cell> cells);

  const RowLayout& layout_;
  const size_t column_count_;
  FieldConverter converter_;
  bool is_truncated_ = false;
  bool is_valid_utf8_ = false;
  uint64_t skipped_line_count_ = 0;
  std::unique_ptr<Tokenizer> tokenizer_;
  std::optional<std::string> null_text_;  // nullopt for Parquet, in which no string means NULL
  std::vector<TextField> normalized_fields_;
  uint64_t record_index_ = 0;
  uint64_t skipped_record_count_ = 0;
  uint64_t line_offset_ = 0;
  uint64_t rejected_record_count_ = 0;
  std::vector<RejectedInput> rejected_records_;

  // The batch: its valid records, and the error that ended it, if any.
  CellArena arena_;
  std::vector<Cell> cells_;
  std::vector<uint64_t> line_offsets_;
  std::string key_bytes_;
  std::vector<size_t> key_offsets_;  // in key_bytes_, by record and map
  std::vector<CodedValues> coded_columns_;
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
