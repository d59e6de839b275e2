#include "pgwire/backend_messages.h"

#include "pgwire/copy_messages.h"
#include "pgwire/error_counts.h"
#include "pgwire/message_io.h"
#include "types/binary_format.h"
#include "types/interruptible_printing.h"
#include "types/record.h"

namespace sidedb {
namespace {

void append_field(std::string& output, const DataRowEncoder& encoder, size_t column_index, const Value& value) {
  const size_t length_offset = output.size();
  append_big_endian(output, kNullLength);
  if (value.is_null()) return;
  const TypeId type = encoder.columns[column_index].type.id;
  if (encoder.formats[column_index] == WireFormat::kBinary) {
    append_binary_value(output, type, value);
  } else {
    append_text_value(output, type, value, encoder.text_options);
  }
  store_big_endian<int32_t>(&output[length_offset], output.size() - length_offset - sizeof(int32_t));
}

}  // namespace

void append_notification_message(std::string& output, uint32_t process_id, std::string_view channel,
                                 std::string_view payload) {
  MessageBuilder(output, 'A').add_integer(process_id).add_string(channel).add_string(payload);
}

void append_error_message(std::string& output, Severity severity, const Error& error) {
  if (severity == Severity::kError || severity == Severity::kFatal) count_client_error(error.code);
  constexpr std::string_view kSeverityNames[] = {"NOTICE", "WARNING", "ERROR", "FATAL"};
  MessageBuilder message(output, severity >= Severity::kError ? 'E' : 'N');
  const auto add_field = [&](char code, std::string_view text) { message.add_integer(code).add_string(text); };
  add_field('S', kSeverityNames[static_cast<size_t>(severity)]);
  add_field('V', kSeverityNames[static_cast<size_t>(severity)]);
  add_field('C', format_sqlstate(error.code));
  add_field('M', error.message);
  if (!error.detail.empty()) add_field('D', error.detail);
  if (!error.hint.empty()) add_field('H', error.hint);
  for (const auto& [code, text] : error.fields) add_field(code, text);
  message.add_integer('\0');
}

Status DataRowEncoder::append_row(std::string& output, std::span<const Value> values) const {
  SIDEDB_CHECK(values.size() == columns.size());
  const size_t row_offset = output.size();
  InterruptiblePrinting printing;
  if (copy_format != nullptr) {
    append_copy_row(output, *this, values);
  } else {
    const MessageBuilder message(output, 'D');
    append_fields(output, values);
  }
  Status status = printing.get_status();
  if (!status) output.resize(row_offset);
  return status;
}

void DataRowEncoder::append_fields(std::string& output, std::span<const Value> values) const {
  append_big_endian<uint16_t>(output, values.size());
  for (size_t i = 0; i < values.size(); ++i) append_field(output, *this, i, values[i]);
}

void append_row_description(std::string& output, std::span<const ResultColumn> columns,
                            std::span<const WireFormat> formats) {
  MessageBuilder message(output, 'T');
  message.add_integer<uint16_t>(columns.size());
  for (size_t i = 0; i < columns.size(); ++i) {
    const SqlType type = get_external_type(columns[i].type);
    const WireFormat format = formats.empty() ? WireFormat::kText : formats[i];
    message.add_string(columns[i].name).add_integer(columns[i].table_oid).add_integer(columns[i].column_number);
    message.add_integer(static_cast<uint32_t>(type.id)).add_integer(get_type_size(type.id)).add_integer(type.modifier);
    message.add_integer(static_cast<uint16_t>(format));
  }
}

void append_command_complete(std::string& output, std::string_view command, std::optional<uint64_t> row_count) {
  const MessageBuilder message(output, 'C');
  output += command;
  if (row_count) output.append(1, ' ').append(fmt::format_int(*row_count).c_str());
  output.push_back('\0');
}

}  // namespace sidedb
