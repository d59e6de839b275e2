#include "loader/input/record_encoder.h"

#include <absl/strings/str_cat.h>

#include "loader/csv/character_mask.h"

namespace sidedb {
namespace {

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
      is_truncated_(text.is_truncated),
      skipped_line_count_(count_occurrences<'\n'>(std::string_view(text.bytes).substr(0, text.records_offset))),
      tokenizer_(std::span(text.bytes).subspan(text.records_offset)),
      record_index_(first_record_index),
      cells_(layout.table->columns.size()),
      keys_(1 + layout.table->indexes.size()) {}

void RecordEncoder::set_coded_columns(const CodedColumns& columns) {
  for (size_t i = 0; i < cells_.size(); ++i) {
    const CodedColumn* coded = find_column_entry(columns, layout_.table->columns[i].id);
    if (coded != nullptr) encoders_.emplace_back(i, coded->encoder);
  }
}

Status RecordEncoder::encode_next_record() {
  line_offset_ = skipped_line_count_ + tokenizer_.get_line_offset();
  SIDEDB_ASSIGN(const std::span<const CsvField> fields, tokenizer_.read_record());
  if (is_truncated_ && is_at_end()) {
    return make_error(ErrorCode::kProgramLimitExceeded, "the record is longer than {} bytes", kMaximumRecordBytes);
  }
  SIDEDB_TRY(check_field_count(fields));
  SIDEDB_TRY(convert_fields(fields));
  ++record_index_;

  for (std::string& key : keys_) key.clear();
  SIDEDB_TRY(codec_.append_primary_key(keys_[0], cells_));
  for (size_t i = 1; i < keys_.size(); ++i) SIDEDB_TRY(codec_.append_index_key(keys_[i], i - 1, cells_, keys_[0]));
  for (const auto& [index, encoder] : encoders_) cells_[index].bytes = encoder->encode_string(cells_[index].bytes);
  row_.clear();
  codec_.append_row(row_, cells_);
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

Status RecordEncoder::convert_fields(std::span<const CsvField> fields) {
  arena_.clear();
  for (size_t i = 0; i < cells_.size(); ++i) {
    const Column& column = layout_.table->columns[i];
    const ColumnSource& source = layout_.sources[i];
    const CsvField field = source.field_index ? fields[*source.field_index] : get_default_field(source);
    if (field.is_null) {
      if (column.is_not_null) {
        return make_error(ErrorCode::kNotNullViolation,
                          "column \"{}\", value NULL (an unquoted empty field): violates not-null constraint",
                          column.name);
      }
      cells_[i] = Cell::make_null();
      continue;
    }
    const Result<Cell> cell = parse_cell(column.type, field.text, TimeZone{}, arena_);
    if (!cell) [[unlikely]] {
      return make_error(cell.get_error().code, "column \"{}\", value {}: {:.{}}", column.name, format_field(field.text),
                        cell.get_error().message, kMaximumReportedMessageBytes);
    }
    cells_[i] = *cell;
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
