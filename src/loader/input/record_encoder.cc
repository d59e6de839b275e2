#include "loader/input/record_encoder.h"

#include <absl/strings/str_cat.h>

#include "loader/csv/character_mask.h"

namespace sidedb {
namespace {

constexpr size_t kBatchCellCount = 8192;
constexpr size_t kBatchTextBytes = size_t{128} << 10;
constexpr size_t kMaximumReportedValueBytes = 100;
constexpr size_t kMaximumReportedMessageBytes = 300;

std::string format_field(std::string_view text) {
  return fmt::format("{:?}{}", text.substr(0, kMaximumReportedValueBytes),
                     text.size() > kMaximumReportedValueBytes ? "..." : "");
}

}  // namespace

RecordEncoder::RecordEncoder(const RowLayout& layout, SplitText& text, uint64_t first_record_index)
    : layout_(layout),
      codec_(*layout.table),
      column_count_(layout.table->columns.size()),
      is_truncated_(text.is_truncated),
      skipped_line_count_(count_occurrences<'\n'>(std::string_view(text.bytes).substr(0, text.records_offset))),
      tokenizer_(std::span(text.bytes).subspan(text.records_offset)),
      record_index_(first_record_index),
      keys_(1 + layout.table->indexes.size()) {}

void RecordEncoder::set_coded_columns(const CodedColumns& columns) {
  for (size_t i = 0; i < column_count_; ++i) {
    const CodedColumn* coded = find_column_entry(columns, layout_.table->columns[i].id);
    if (coded != nullptr) coded_columns_.push_back({i, coded->encoder});
  }
}

Status RecordEncoder::encode_next_record() {
  if (is_batch_used() && batch_status_) read_batch();
  if (is_batch_used()) {
    line_offset_ = error_line_offset_;
    return batch_status_;
  }
  const size_t record = next_record_++;
  const std::span<Cell> cells = get_cells(record);
  line_offset_ = line_offsets_[record];
  for (std::string& key : keys_) key.clear();
  SIDEDB_TRY(codec_.append_primary_key(keys_[0], cells));
  for (size_t i = 1; i < keys_.size(); ++i) SIDEDB_TRY(codec_.append_index_key(keys_[i], i - 1, cells, keys_[0]));
  for (const CodedValues& coded : coded_columns_) cells[coded.column_index].bytes = coded.values[record];
  row_.clear();
  codec_.append_row(row_, cells);
  return Ok{};
}

void RecordEncoder::read_batch() {
  arena_.clear();
  line_offsets_.clear();
  next_record_ = batch_text_bytes_ = 0;
  while (!tokenizer_.is_at_end() && line_offsets_.size() * column_count_ < kBatchCellCount &&
         batch_text_bytes_ < kBatchTextBytes) {
    error_line_offset_ = skipped_line_count_ + tokenizer_.get_line_offset();
    cells_.resize(std::max(cells_.size(), (line_offsets_.size() + 1) * column_count_));
    batch_status_ = read_record(get_cells(line_offsets_.size()));
    if (!batch_status_) break;
    line_offsets_.push_back(error_line_offset_);
  }
  for (auto& [column_index, encoder, values] : coded_columns_) {
    values.resize(line_offsets_.size());
    for (size_t record = 0; record < values.size(); ++record) values[record] = get_cells(record)[column_index].bytes;
    encoder->encode_strings(values);
  }
}

Status RecordEncoder::read_record(std::span<Cell> cells) {
  SIDEDB_ASSIGN(const std::span<const CsvField> fields, tokenizer_.read_record());
  if (is_truncated_ && tokenizer_.is_at_end()) {
    return make_error(ErrorCode::kProgramLimitExceeded, "the record is longer than {} bytes", kMaximumRecordBytes);
  }
  SIDEDB_TRY(check_field_count(fields));
  SIDEDB_TRY(convert_fields(fields, cells));
  ++record_index_;
  return Ok{};
}

Status RecordEncoder::check_field_count(std::span<const CsvField> fields) const {
  if (fields.size() == layout_.field_count) [[likely]]
    return Ok{};
  if (fields.size() == 1 && fields[0].is_null) return make_error(ErrorCode::kBadCopyFileFormat, "the line is empty");
  const std::string counts =
      fmt::format("the header has {} fields and the record has {}", layout_.field_count, fields.size());
  for (size_t i = 0; i < layout_.sources.size(); ++i) {
    if (layout_.sources[i].field_index != fields.size()) continue;
    return make_error(ErrorCode::kBadCopyFileFormat, "missing data for column \"{}\": {}",
                      layout_.table->columns[i].name, counts);
  }
  return make_error(ErrorCode::kBadCopyFileFormat, "extra data after the last column, ending with {}: {}",
                    format_field(fields.back().text), counts);
}

Status RecordEncoder::convert_fields(std::span<const CsvField> fields, std::span<Cell> cells) {
  for (size_t i = 0; i < cells.size(); ++i) {
    const Column& column = layout_.table->columns[i];
    const ColumnSource& source = layout_.sources[i];
    const CsvField field = source.field_index ? fields[*source.field_index] : get_default_field(source);
    if (field.is_null) {
      if (column.is_not_null) {
        return make_error(ErrorCode::kNotNullViolation,
                          "column \"{}\", value NULL (an unquoted empty field): violates not-null constraint",
                          column.name);
      }
      cells[i] = Cell::make_null();
      continue;
    }
    const Result<Cell> cell = parse_cell(column.type, field.text, TimeZone{}, arena_);
    if (!cell) [[unlikely]] {
      return make_error(cell.get_error().code, "column \"{}\", value {}: {:.{}}", column.name, format_field(field.text),
                        cell.get_error().message, kMaximumReportedMessageBytes);
    }
    cells[i] = *cell;
    batch_text_bytes_ += field.text.size();
  }
  return Ok{};
}

CsvField RecordEncoder::get_default_field(const ColumnSource& source) {
  if (source.constant_text) return {*source.constant_text};
  if (!source.sequence_values) return {.is_null = true};
  std::string& text = arena_.allocate_string();
  absl::StrAppend(&text, source.sequence_values->get_value(record_index_));
  return {text};
}

std::string format_primary_key(const Table& table, std::string_view row) {
  const TableCodec codec(table);
  std::vector<Cell> cells(table.columns.size());
  const Status status = codec.decode_row(row, cells);
  return status ? codec.get_primary_key_codec().format_key(cells) : fmt::format("({})", status.get_error());
}

}  // namespace sidedb
