#include "pgwire/copy_messages.h"

#include <absl/strings/ascii.h>

#include "pgwire/message_io.h"
#include "records/character_mask.h"
#include "records/copy_text.h"

namespace sidedb {
namespace {

constexpr char kCopyInResponse = 'G';
constexpr char kCopyOutResponse = 'H';
constexpr char kCopyData = 'd';
constexpr char kCopyDone = 'c';

void append_copy_response(std::string& output, char type, const CopyFormat& format, size_t column_count) {
  const bool is_binary = format.kind == CopyFormat::kBinary;
  MessageBuilder message(output, type);
  message.add_integer<uint8_t>(is_binary).add_integer<uint16_t>(column_count);
  for (size_t i = 0; i < column_count; ++i) message.add_integer<uint16_t>(is_binary);
}

// Whether the text of every value of type consists of letters, digits and the punctuation of numbers and dates.
bool has_plain_text(TypeId type) {
  return is_number_type(type) || is_datetime_type(type) || type == TypeId::kBoolean || type == TypeId::kUuid;
}

bool may_be_in_plain_text(char character) {
  constexpr std::string_view kPlainPunctuation = " +-.:";
  return absl::ascii_isalnum(character) || kPlainPunctuation.find(character) != std::string_view::npos;
}

// Replaces the text at the end of output, which starts at offset, by its escaped or quoted form.
void escape_field(std::string& output, size_t offset, const CopyFormat& format, bool forces_quote,
                  size_t column_count) {
  const std::string_view text = std::string_view(output).substr(offset);
  if (format.kind == CopyFormat::kText) {
    if (find_copy_text_escape(text, format.delimiter) == text.size()) return;
  } else if (!forces_quote && text != format.null_text && (column_count > 1 || text != kEndOfDataMarker) &&
             find_character(text, 0, format.delimiter, format.quote, '\n', '\r') == text.size()) {
    return;
  }
  if (format.kind == CopyFormat::kCsv && find_character(text, 0, format.quote, format.escape) == text.size()) {
    output.insert(offset, 1, format.quote).push_back(format.quote);
    return;
  }
  const std::string unescaped_text(text);
  output.resize(offset);
  if (format.kind == CopyFormat::kText) return append_copy_text_field(output, unescaped_text, format.delimiter);
  output += format.quote;
  for (const char character : unescaped_text) {
    if (character == format.quote || character == format.escape) output += format.escape;
    output += character;
  }
  output += format.quote;
}

}  // namespace

void append_copy_in_response(std::string& output, const CopyFormat& format, size_t column_count) {
  append_copy_response(output, kCopyInResponse, format, column_count);
}

void append_copy_out_start(std::string& output, const CopyFormat& format, std::span<const ResultColumn> columns) {
  append_copy_response(output, kCopyOutResponse, format, columns.size());
  if (!format.has_header) return;
  const MessageBuilder message(output, kCopyData);
  for (size_t i = 0; i < columns.size(); ++i) {
    if (i > 0) output += format.delimiter;
    const size_t offset = output.size();
    output += columns[i].name;
    escape_field(output, offset, format, /*forces_quote=*/false, columns.size());
  }
  output += '\n';
}

void append_copy_row(std::string& output, const DataRowEncoder& encoder, std::span<const Value> values) {
  const CopyFormat& format = *encoder.copy_format;
  const MessageBuilder message(output, kCopyData);
  if (format.kind == CopyFormat::kBinary) return encoder.append_fields(output, values);
  const bool can_skip_plain_text = !may_be_in_plain_text(format.delimiter) && !may_be_in_plain_text(format.quote);
  for (size_t i = 0; i < values.size(); ++i) {
    if (i > 0) output += format.delimiter;
    if (values[i].is_null()) {
      output += format.null_text;
      continue;
    }
    const size_t offset = output.size();
    const TypeId type = encoder.columns[i].type.id;
    append_text_value(output, type, values[i], encoder.text_options);
    const bool is_plain = can_skip_plain_text && has_plain_text(type) && !format.forces_quote[i] &&
                          std::string_view(output).substr(offset) != format.null_text;
    if (!is_plain) escape_field(output, offset, format, format.forces_quote[i], values.size());
  }
  output += '\n';
}

void append_copy_out_end(std::string& output, const CopyFormat& format) {
  if (format.kind == CopyFormat::kBinary) MessageBuilder(output, kCopyData).add_integer(kBinaryCopyTrailer);
  append_empty_message(output, kCopyDone);
}

std::string add_binary_copy_header(std::string_view messages) {
  const size_t first_size = get_message_size(messages);
  std::string output;
  {
    MessageBuilder message(output, kCopyData);
    output += kBinaryCopySignature;
    message.add_integer<uint32_t>(0).add_integer<uint32_t>(0);  // no flags and no extension
    output += messages.substr(kMessageHeaderBytes, first_size - kMessageHeaderBytes);
  }
  return output.append(messages.substr(first_size));
}

}  // namespace sidedb
