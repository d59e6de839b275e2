#include "pgwire/frontend_messages.h"

#include "pgwire/message_io.h"
#include "runtime/detachable_section.h"
#include "types/binary_format.h"
#include "types/utf8.h"

namespace sidedb {
namespace {

// Succeeds if reader has consumed exactly its input and strings are valid UTF-8.
Status validate_message(const ByteReader& reader, std::initializer_list<std::string_view> strings) {
  if (reader.has_failed() || !reader.is_at_end())
    return make_error(ErrorCode::kProtocolViolation, "invalid message format");
  for (const std::string_view text : strings) {
    const DetachableSection section(text.size());
    SIDEDB_TRY(validate_utf8(text));
  }
  return Ok{};
}

Status read_formats(ByteReader& reader, FormatList& formats) {
  formats.clear();
  for (auto count = read_big_endian<uint16_t>(reader); count > 0 && !reader.has_failed(); --count) {
    const auto code = read_big_endian<uint16_t>(reader);
    if (code > 1) return make_error(ErrorCode::kInvalidParameterValue, "unsupported format code: {}", code);
    formats.push_back(static_cast<WireFormat>(code));
  }
  return Ok{};
}

}  // namespace

std::optional<FrontendMessage> split_message(std::string_view& input) {
  if (input.size() < kMessageHeaderBytes) return std::nullopt;
  const size_t size = get_message_size(input);
  if (size < kMessageHeaderBytes || size > input.size()) return std::nullopt;
  const FrontendMessage message{static_cast<FrontendType>(input[0]),
                                input.substr(kMessageHeaderBytes, size - kMessageHeaderBytes)};
  input.remove_prefix(size);
  return message;
}

Result<std::string_view> decode_query(std::string_view body) {
  ByteReader reader(body);
  const std::string_view sql = read_terminated_string(reader);
  SIDEDB_TRY(validate_message(reader, {sql}));
  return sql;
}

Result<ParseMessage> decode_parse(std::string_view body) {
  ByteReader reader(body);
  ParseMessage message{read_terminated_string(reader), read_terminated_string(reader)};
  for (auto count = read_big_endian<uint16_t>(reader); count > 0 && !reader.has_failed(); --count) {
    message.parameter_types.push_back(static_cast<TypeId>(read_big_endian<uint32_t>(reader)));
  }
  SIDEDB_TRY(validate_message(reader, {message.statement_name, message.sql}));
  return message;
}

Status decode_bind(std::string_view body, BindMessage& message) {
  ByteReader reader(body);
  message.portal_name = read_terminated_string(reader);
  message.statement_name = read_terminated_string(reader);
  FormatList formats;
  SIDEDB_TRY(read_formats(reader, formats));
  const auto count = read_big_endian<uint16_t>(reader);
  if (formats.size() > 1 && formats.size() != count) {
    return make_error(ErrorCode::kProtocolViolation, "bind message has {} parameter formats but {} parameters",
                      formats.size(), count);
  }
  message.parameters.clear();
  for (size_t i = 0; i < count && !reader.has_failed(); ++i) {
    message.parameters.emplace_back(read_nullable_field(reader), get_format(formats, i));
  }
  SIDEDB_TRY(read_formats(reader, message.result_formats));
  return validate_message(reader, {message.portal_name, message.statement_name});
}

Result<TargetMessage> decode_target(std::string_view body) {
  ByteReader reader(body);
  const char kind = reader.read_fixed<char>();
  if (kind != 'P' && kind != 'S') reader.set_failed();
  const TargetMessage message{kind == 'P', read_terminated_string(reader)};
  SIDEDB_TRY(validate_message(reader, {message.name}));
  return message;
}

Result<ExecuteMessage> decode_execute(std::string_view body) {
  ByteReader reader(body);
  const std::string_view portal_name = read_terminated_string(reader);
  const auto row_limit = read_big_endian<int32_t>(reader);
  SIDEDB_TRY(validate_message(reader, {portal_name}));
  return ExecuteMessage{portal_name,
                        row_limit > 0 ? static_cast<uint64_t>(row_limit) : std::numeric_limits<uint64_t>::max()};
}

Result<Value> decode_parameter(TypeId type, const RawParameter& parameter, TimeZone time_zone) {
  if (!parameter.bytes) return Value();
  if (parameter.format == WireFormat::kBinary) return parse_binary_value(type, *parameter.bytes);
  return parse_text_value(type, *parameter.bytes, time_zone);
}

}  // namespace sidedb
