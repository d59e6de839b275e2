#include "sql/copy/copy_reader.h"

#include "pgwire/message_io.h"
#include "records/copy_text.h"
#include "records/csv_tokenizer.h"
#include "types/cast.h"
#include "types/utf8.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumReportedCharacters = 100;

std::string format_context_value(std::string_view text) {
  if (!validate_utf8(text)) return "";
  const std::string_view prefix = get_character_prefix(text, kMaximumReportedCharacters);
  return fmt::format(": \"{}{}\"", prefix, prefix.size() < text.size() ? "..." : "");
}

Error make_missing_data_error(const ResultColumn& column) {
  return make_error(ErrorCode::kBadCopyFileFormat, "missing data for column \"{}\"", column.name);
}

std::unique_ptr<Tokenizer> create_line_tokenizer(const CopyFormat& format) {
  TextSyntax syntax{
      .delimiter = format.delimiter, .null_text = format.null_text, .quote = format.quote, .escape = format.escape};
  if (format.kind == CopyFormat::kCsv) return std::make_unique<CsvTokenizer>(syntax);
  syntax.line_terminator = '\0';  // never occurs: a line terminator within a line is an escaped one
  return create_copy_text_tokenizer(syntax);
}

Result<Value> decode_field(SqlType type, const RawParameter& field, TimeZone time_zone) {
  if (type.id == TypeId::kInterval && type.modifier >= 0 && field.bytes && field.format == WireFormat::kText)
    return parse_interval_with_fields(*field.bytes, type.modifier);
  SIDEDB_ASSIGN(Value value, decode_parameter(type.id, field, time_zone));
  return apply_modifier(type, std::move(value), CastContext::kAssignment);
}

}  // namespace

CopyReader::CopyReader(const CopyOptions& options, SessionContext& connection, ResultWriter& writer)
    : options_(options),
      connection_(connection),
      writer_(writer),
      time_zone_(connection.get_settings().get_time_zone()),
      framer_(options.format, options.columns.size()),
      tokenizer_(create_line_tokenizer(options.format)),
      expects_header_(options.format.has_header) {}

Task<Result<bool>> CopyReader::receive_data() {
  if (has_received_all_data_) co_return false;
  if (!std::exchange(has_requested_data_, true)) {
    std::string response;
    append_copy_in_response(response, options_.format, options_.columns.size());
    writer_.write_encoded_rows(response, 0);
  }
  const Result<std::optional<std::string_view>> data = co_await connection_.read_copy_data();
  if (!data) co_return add_line_context(data.get_error(), get_line_number() + 1);
  has_received_all_data_ = !*data;
  if (*data) {
    const DetachableSection section;
    framer_.append_data(**data);
  }
  SIDEDB_CO_TRY(memory_.set_bytes(connection_.get_computation_control().get_memory(), framer_.get_buffer_bytes()));
  co_return true;
}

Result<std::optional<std::span<char>>> CopyReader::take_record() {
  while (true) {
    Result<std::optional<std::span<char>>> record = framer_.take_record(has_received_all_data_);
    if (!record) return add_line_context(record.get_error(), get_line_number() + 1);
    if (!*record || !std::exchange(expects_header_, false)) return record;
    if (const Status status = options_.matches_header ? check_header(**record) : Ok{}; !status) {
      return add_line_context(status.get_error(), get_line_number());
    }
  }
}

Result<bool> CopyReader::take_row(std::span<Value> values) {
  SIDEDB_ASSIGN(const std::optional<std::span<char>> record, take_record());
  if (!record) return false;
  expansion_bytes_ = 0;
  const bool is_binary = options_.format.kind == CopyFormat::kBinary;
  SIDEDB_TRY(is_binary ? parse_binary_row({record->data(), record->size()}, values) : parse_line(*record, values));
  return true;
}

Error CopyReader::add_line_context(Error error, uint64_t line_number, std::string_view suffix) const {
  // A batched check of a unique index has named an earlier row.
  if (!error.fields.empty() && error.fields.back().first == 'W') return error;
  error.fields.emplace_back('W', fmt::format("COPY {}, line {}{}", options_.table_name, line_number, suffix));
  return error;
}

Result<std::span<const TextField>> CopyReader::split_line(std::span<char> line) {
  SIDEDB_TRY(validate_utf8({line.data(), line.size()}));
  tokenizer_->start_text(line);
  SIDEDB_ASSIGN(const std::span<const TextField> fields, tokenizer_->read_record());
  if (fields.size() > options_.columns.size())
    return Error{ErrorCode::kBadCopyFileFormat, "extra data after last expected column"};
  return fields;
}

Status CopyReader::check_header(std::span<char> line) {
  SIDEDB_ASSIGN(const std::span<const TextField> fields, split_line(line));
  if (fields.size() < options_.columns.size()) return make_missing_data_error(options_.columns[fields.size()]);
  for (size_t i = 0; i < fields.size(); ++i) {
    if (!fields[i].is_null && fields[i].text == options_.columns[i].name) continue;
    return make_error(ErrorCode::kBadCopyFileFormat,
                      R"(column name mismatch in header line field {}: got {:?}, expected "{}")", i + 1, fields[i].text,
                      options_.columns[i].name);
  }
  return Ok{};
}

Status CopyReader::parse_line(std::span<char> line, std::span<Value> values) {
  const Result<std::span<const TextField>> fields = split_line(line);
  if (!fields) return add_line_context(fields.get_error(), get_line_number());
  for (size_t i = 0; i < values.size(); ++i) {
    if (i == fields->size()) return add_line_context(make_missing_data_error(options_.columns[i]), get_line_number());
    const auto& [text, is_unquoted_null, is_quoted] = (*fields)[i];
    const bool is_null =
        is_unquoted_null ? !options_.forces_not_null[i] : options_.forces_null[i] && text == options_.format.null_text;
    SIDEDB_ASSIGN(values[i], parse_field(i, {is_null ? std::nullopt : std::optional(text), WireFormat::kText}));
  }
  return Ok{};
}

// The framer has checked the lengths.
Status CopyReader::parse_binary_row(std::string_view row, std::span<Value> values) {
  ByteReader reader(row.substr(sizeof(int16_t)));
  for (size_t i = 0; i < values.size(); ++i) {
    SIDEDB_ASSIGN(values[i], parse_field(i, {read_nullable_field(reader), WireFormat::kBinary}));
  }
  return Ok{};
}

Result<Value> CopyReader::parse_field(size_t column_index, const RawParameter& field) {
  const ResultColumn& column = options_.columns[column_index];
  Result<Value> value = decode_field(column.type, field, time_zone_);
  if (value && field.bytes) {
    if (const Status status = count_expansion(field.bytes->size(), value->get_memory_bytes()); !status)
      value = status.get_error();
  }
  if (value) return value;
  const std::string text = field.format == WireFormat::kText ? format_context_value(*field.bytes) : "";
  return add_line_context(value.get_error(), get_line_number(), fmt::format(", column {}{}", column.name, text));
}

// A field of one byte can become a value of megabytes, such as a padded char(n).
Status CopyReader::count_expansion(size_t field_bytes, size_t value_bytes) {
  constexpr size_t kMaximumUncountedBytes = 1024;
  if (value_bytes <= field_bytes + kMaximumUncountedBytes) return Ok{};
  expansion_bytes_ += value_bytes - field_bytes;
  return memory_.set_bytes(connection_.get_computation_control().get_memory(),
                           framer_.get_buffer_bytes() + expansion_bytes_);
}

}  // namespace sidedb
