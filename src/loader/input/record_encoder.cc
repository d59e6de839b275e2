#include "loader/input/record_encoder.h"

#include <absl/strings/str_cat.h>

#include "loader/csv/character_mask.h"
#include "types/utf8.h"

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

uint32_t get_maximum_text_bytes(SqlType type) {
  if (type.id == TypeId::kVarchar && type.modifier >= 0) return get_string_length(type);
  return is_string_type(type.id) && type.modifier < 0 ? kMaximumValueBytes : 0;
}

}  // namespace

RecordEncoder::RecordEncoder(const RowLayout& layout, SplitText& text, uint64_t first_record_index)
    : layout_(layout),
      codec_(*layout.table),
      column_count_(layout.table->columns.size()),
      record_index_(first_record_index),
      keys_(1 + layout.table->indexes.size()) {
  for (size_t i = 0; i < column_count_; ++i) {
    const SqlType type = layout.table->columns[i].type;
    conversions_.push_back({layout.sources[i].field_index.value_or(kNoField), type, get_maximum_text_bytes(type)});
  }
  start_text(text);
}

void RecordEncoder::set_coded_columns(const CodedColumns& columns) {
  for (size_t i = 0; i < column_count_; ++i) {
    const CodedColumn* coded = find_column_entry(columns, layout_.table->columns[i].id);
    if (coded == nullptr) continue;
    ValueIndex& value_index = coded_columns_.emplace_back(i, coded->encoder).value_index;
    for (uint32_t code = 0; const std::string_view value : coded->dictionary->get_values())
      value_index.add_value(value, code++);
  }
}

void RecordEncoder::start_text(SplitText& text) {
  const std::string_view bytes = text.bytes;
  is_truncated_ = text.is_truncated;
  // Delimiters and quotes are whole characters, so every field of a valid text is valid.
  is_valid_utf8_ = validate_utf8(bytes.substr(text.records_offset)).is_ok();
  skipped_line_count_ = count_occurrences<'\n'>(bytes.substr(0, text.records_offset));
  tokenizer_ = CsvTokenizer(std::span(text.bytes).subspan(text.records_offset));
}

Status RecordEncoder::encode_next_record() {
  if (is_batch_used() && batch_status_) read_batch();
  if (is_batch_used()) {
    line_offset_ = error_line_offset_;
    return batch_status_;
  }
  const size_t record = next_record_++;
  line_offset_ = line_offsets_[record];
  const size_t* const offsets = &key_offsets_[record * keys_.size()];
  for (size_t i = 0; i < keys_.size(); ++i) keys_[i] = {key_bytes_.data() + offsets[i], offsets[i + 1] - offsets[i]};
  row_.clear();
  codec_.append_row(row_, get_cells(record));
  return Ok{};
}

void RecordEncoder::read_batch() {
  arena_.clear();
  line_offsets_.clear();
  key_bytes_.clear();
  key_offsets_.assign(1, 0);
  next_record_ = batch_text_bytes_ = 0;
  while (!tokenizer_.is_at_end() && line_offsets_.size() * column_count_ < kBatchCellCount &&
         batch_text_bytes_ < kBatchTextBytes) {
    error_line_offset_ = skipped_line_count_ + tokenizer_.get_line_offset();
    cells_.resize(std::max(cells_.size(), (line_offsets_.size() + 1) * column_count_));
    batch_status_ = read_record(get_cells(line_offsets_.size()));
    if (!batch_status_) break;
    line_offsets_.push_back(error_line_offset_);
  }
  for (CodedValues& coded : coded_columns_) encode_column(coded);
}

void RecordEncoder::encode_column(CodedValues& coded) {
  const size_t record_count = line_offsets_.size();
  const auto get_cell = [&](size_t record) -> Cell& { return cells_[record * column_count_ + coded.column_index]; };
  if (coded.encoder == nullptr) {
    for (size_t record = 0; record < record_count; ++record) {
      Cell& cell = get_cell(record);
      if (cell.kind != CellKind::kBytes) continue;
      if (const std::optional<uint32_t> code = coded.value_index.find_code(cell.bytes))
        cell = Cell::make_integer(*code);
    }
    return;
  }
  coded.values.resize(record_count);
  for (size_t record = 0; record < record_count; ++record) coded.values[record] = get_cell(record).bytes;
  coded.encoder->encode_strings(coded.values);
  for (size_t record = 0; record < record_count; ++record) get_cell(record).bytes = coded.values[record];
}

Status RecordEncoder::encode_keys(std::span<const Cell> cells) {
  primary_key_.clear();
  SIDEDB_TRY(codec_.append_primary_key(primary_key_, cells));
  key_offsets_.push_back(key_bytes_.append(primary_key_).size());
  for (size_t i = 1; i < keys_.size(); ++i) {
    SIDEDB_TRY(codec_.append_index_key(key_bytes_, i - 1, cells, primary_key_));
    key_offsets_.push_back(key_bytes_.size());
  }
  return Ok{};
}

Status RecordEncoder::read_record(std::span<Cell> cells) {
  SIDEDB_ASSIGN(const std::span<const CsvField> fields, tokenizer_.read_record());
  if (is_truncated_ && tokenizer_.is_at_end()) {
    return make_error(ErrorCode::kProgramLimitExceeded, "the record is longer than {} bytes", kMaximumRecordBytes);
  }
  SIDEDB_TRY(check_field_count(fields));
  SIDEDB_TRY(convert_fields(fields, cells));
  ++record_index_;
  return encode_keys(cells);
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
    const FieldConversion& conversion = conversions_[i];
    const bool is_default = conversion.field_index == kNoField;
    const auto [text, is_null] = is_default ? get_default_field(layout_.sources[i]) : fields[conversion.field_index];
    batch_text_bytes_ += text.size();
    if (!text.empty() && text.size() <= conversion.maximum_text_bytes && is_valid_utf8_ && !is_default) {
      cells[i] = Cell::make_bytes(text);
    } else if (Status status = is_null ? convert_null(i, cells[i]) : convert_text(i, text, cells[i]); !status)
        [[unlikely]] {
      return status;
    }
  }
  return Ok{};
}

Status RecordEncoder::convert_null(size_t column_index, Cell& cell) const {
  const Column& column = layout_.table->columns[column_index];
  cell = Cell::make_null();
  if (!column.is_not_null) return Ok{};
  return make_error(ErrorCode::kNotNullViolation,
                    "column \"{}\", value NULL (an unquoted empty field): violates not-null constraint", column.name);
}

[[gnu::always_inline]] inline Status RecordEncoder::convert_text(size_t column_index, std::string_view text,
                                                                 Cell& cell) {
  const Result<Cell> parsed = parse_cell(conversions_[column_index].type, text, TimeZone{}, arena_);
  if (!parsed) [[unlikely]] {
    return make_error(parsed.get_error().code, "column \"{}\", value {}: {:.{}}",
                      layout_.table->columns[column_index].name, format_field(text), parsed.get_error().message,
                      kMaximumReportedMessageBytes);
  }
  // A copy of the whole cell would wait for the narrower stores that have just written it.
  cell = parsed->kind == CellKind::kInteger ? Cell::make_integer(parsed->integer) : *parsed;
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
