#include "bulk_load/input/record_encoder.h"

#include <absl/strings/ascii.h>
#include <simdjson.h>

#include "bulk_load/formats/json_lines.h"
#include "bulk_load/formats/tokenizer_factory.h"
#include "bulk_load/input/input_errors.h"
#include "bulk_load/input/value_spelling.h"
#include "records/character_mask.h"
#include "types/big_endian.h"

namespace sidedb {
namespace {

constexpr size_t kBatchCellCount = 8192;
constexpr size_t kBatchTextBytes = size_t{128} << 10;
constexpr size_t kBatchConvertedBytes = size_t{1} << 20;

std::unique_ptr<Tokenizer> create_record_tokenizer(const TextSyntax& syntax, const RowLayout& layout) {
  if (syntax.format != FileFormat::kJsonLines) return create_tokenizer(syntax);
  std::vector<JsonField> fields;
  fields.reserve(layout.field_names.size());
  for (const std::string& name : layout.field_names) fields.push_back({name});
  for (size_t i = 0; i < layout.sources.size(); ++i) {
    const std::optional<uint32_t>& index = layout.sources[i].field_index;
    if (!index) continue;
    fields[*index].is_required = layout.requires_all_fields;
    const TypeId type = layout.table->columns[i].type.id;
    fields[*index].keeps_quotes = is_json_type(type);
    fields[*index].has_decimal_comma = is_number_type(type) && has_declared_spelling(layout.value_format, type);
  }
  return create_json_tokenizer(syntax, std::move(fields));
}

bool is_blank_field(const TextField& field) { return field.text.find_first_not_of(" \t") == std::string_view::npos; }

}  // namespace

void append_hidden_key(std::string& output, const GenerationSeed& seed, uint64_t record_index) {
  output.append(3, '\0');
  append_big_endian(output, seed.load.value);
  append_big_endian(output, (uint64_t{seed.split} << 32) + record_index);
}

Result<RecordEncoder> RecordEncoder::create(const InputFile& file, const RowLayout& layout) {
  SIDEDB_ASSIGN(FieldConverter converter, FieldConverter::create(layout, file));
  return RecordEncoder(file, layout, std::move(converter));
}

RecordEncoder::RecordEncoder(const InputFile& file, const RowLayout& layout, FieldConverter converter)
    : layout_(layout),
      column_count_(layout.table->columns.size()),
      converter_(std::move(converter)),
      tokenizer_(create_record_tokenizer(file.syntax, layout)),
      null_text_(file.parquet_rows ? std::nullopt : std::optional(file.syntax.null_text)),
      keys_(1 + layout.table->indexes.size()) {}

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
  const std::string_view records = bytes.substr(text.records_offset);
  is_valid_utf8_ = simdjson::validate_utf8(records) && records.find('\0') == std::string_view::npos;
  skipped_line_count_ = count_occurrences(bytes.substr(0, text.records_offset), tokenizer_->get_line_terminator());
  tokenizer_->start_text(std::span(text.bytes).subspan(text.records_offset));
  next_record_ = line_offsets_.size();
  batch_status_ = Ok{};
}

uint64_t RecordEncoder::count_records(SplitText& text) {
  tokenizer_->start_text(std::span(text.bytes).subspan(text.records_offset));
  uint64_t record_count = 0;
  while (!tokenizer_->is_at_end() && (tokenizer_->read_record() || tokenizer_->can_continue())) ++record_count;
  return record_count;
}

Status RecordEncoder::encode_next_record() {
  if (is_batch_used()) {
    line_offset_ = error_line_offset_;
    return batch_status_;
  }
  const size_t record = next_record_++;
  line_offset_ = line_offsets_[record];
  const size_t* const offsets = &key_offsets_[record * keys_.size()];
  for (size_t i = 0; i < keys_.size(); ++i) keys_[i] = {key_bytes_.data() + offsets[i], offsets[i + 1] - offsets[i]};
  row_.clear();
  converter_.get_row_builder().append_row(row_, get_cells(record));
  return Ok{};
}

void RecordEncoder::read_batch() {
  // The arena would keep the capacity of every large value.
  if (converter_.get_converted_bytes() >= kBatchConvertedBytes) arena_ = {};
  arena_.clear();
  converter_.reset_converted_bytes();
  line_offsets_.clear();
  key_bytes_.clear();
  key_offsets_.assign(1, 0);
  next_record_ = 0;
  const size_t end_offset = tokenizer_->get_record_offset() + kBatchTextBytes;
  while (!tokenizer_->is_at_end() && line_offsets_.size() * column_count_ < kBatchCellCount &&
         converter_.get_converted_bytes() < kBatchConvertedBytes &&
         (line_offsets_.empty() || tokenizer_->get_record_offset() < end_offset)) {
    error_line_offset_ = skipped_line_count_ + tokenizer_->get_line_offset();
    cells_.resize(std::max(cells_.size(), (line_offsets_.size() + 1) * column_count_));
    const Result<bool> has_row = read_record(get_cells(line_offsets_.size()));
    if (!has_row) {
      batch_status_ = has_row.get_error();
      break;
    }
    if (*has_row) line_offsets_.push_back(error_line_offset_);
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
  if (layout_.table->primary_key.empty()) append_hidden_key(primary_key_, layout_.seed, record_index_);
  const RowBuilder& builder = converter_.get_row_builder();
  SIDEDB_TRY(builder.append_primary_key(primary_key_, cells));
  return builder.append_map_keys(key_bytes_, key_offsets_, cells, primary_key_);
}

std::span<const TextField> RecordEncoder::normalize_fields(std::span<const TextField> fields) {
  normalized_fields_.clear();
  for (const auto& [text, is_null, is_quoted] : fields) {
    const std::string_view trimmed = layout_.value_format.trims_fields ? absl::StripAsciiWhitespace(text) : text;
    const bool may_be_null = layout_.value_format.has_quoted_nulls || (!is_quoted && trimmed.size() < text.size());
    normalized_fields_.push_back({trimmed, is_null || (may_be_null && trimmed == null_text_)});
  }
  return normalized_fields_;
}

Status RecordEncoder::skip_empty_record(std::span<const TextField> fields, Error error) {
  // A blank line of JSON Lines has no fields.
  if (!fields.empty()) {
    const EmptyRecordPolicy policy = layout_.empty_record_policy;
    if (policy == EmptyRecordPolicy::kSkipNone || !std::ranges::all_of(fields, is_blank_field)) return error;
    const bool is_blank_line = fields.size() == 1 && layout_.field_names.size() > 1;
    if (policy == EmptyRecordPolicy::kSkipBlankLines && !is_blank_line) {
      error.hint = "All fields of the record are empty. To skip such records, pass --skip-empty-records.";
      return error;
    }
  }
  ++skipped_record_count_;
  return Ok{};
}

Result<bool> RecordEncoder::reject_record(Error error, std::span<const TextField> fields, std::span<Cell> cells) {
  if (rejected_record_count_ == layout_.maximum_rejected_count) return error;
  std::string key;
  if (layout_.reports_rejected_keys && !layout_.table->primary_key.empty()) {
    const Result<bool> has_key = converter_.convert_key_fields(fields, record_index_, cells, arena_);
    if (!has_key) {
      error.detail =
          "--max-errors cannot skip this record with --duplicates last: its primary key is unknown, so it "
          "may supersede an earlier record.";
      return error;
    }
    // No valid record has a key that cannot be encoded.
    if (*has_key && !converter_.get_row_builder().append_primary_key(key, cells)) key.clear();
  }
  ++rejected_record_count_;
  rejected_records_.push_back({{error_line_offset_, std::move(error)}, std::move(key)});
  return false;
}

Result<bool> RecordEncoder::read_record(std::span<Cell> cells) {
  Result<std::span<const TextField>> fields = tokenizer_->read_record();
  if (is_truncated_ && tokenizer_->is_at_end()) return make_record_size_error();
  if (!fields) [[unlikely]] {
    Error error = fields.get_error();
    if (tokenizer_->can_continue()) return reject_record(std::move(error), {}, cells);
    if (layout_.maximum_rejected_count > 0)
      error.detail = "This line cannot be skipped, because the boundaries of its record are ambiguous.";
    return error;
  }
  if (layout_.value_format.trims_fields || layout_.value_format.has_quoted_nulls) *fields = normalize_fields(*fields);
  const bool is_valid_utf8 = is_valid_utf8_ && tokenizer_->preserves_validity();
  if (const Status status = converter_.convert_fields(*fields, is_valid_utf8, record_index_, cells, arena_); !status) {
    const Status skip_status = skip_empty_record(*fields, status.get_error());
    if (skip_status) return false;
    return reject_record(skip_status.get_error(), *fields, cells);
  }
  if (const Status status = encode_keys(cells); !status) {
    key_offsets_.resize(line_offsets_.size() * keys_.size() + 1);
    key_bytes_.resize(key_offsets_.back());
    return reject_record(status.get_error(), *fields, cells);
  }
  ++record_index_;
  return true;
}

std::string format_primary_key(const Table& table, std::string_view row) {
  const TableCodec codec(table);
  std::vector<Cell> cells(table.columns.size());
  const Status status = codec.decode_row(row, cells);
  return status ? codec.get_primary_key_codec().format_key(cells) : fmt::format("({})", status.get_error());
}

}  // namespace sidedb
