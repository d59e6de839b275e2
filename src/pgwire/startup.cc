#include "pgwire/startup.h"

#include <algorithm>

#include "pgwire/backend_messages.h"
#include "pgwire/message_io.h"
#include "pgwire/scoped_timer.h"
#include "types/text_cursor.h"
#include "types/utf8.h"

namespace sidedb {
namespace {

constexpr uint32_t kCancelRequestCode = 80'877'102;
constexpr uint32_t kSslRequestCode = 80'877'103;
constexpr uint32_t kGssRequestCode = 80'877'104;
constexpr uint32_t kMajorVersion = 3;
constexpr size_t kHeaderBytes = 8;  // the length and the code
constexpr size_t kMaximumPacketBytes = 10'000;

Error make_layout_error() { return make_error(ErrorCode::kProtocolViolation, "invalid startup packet layout"); }

Task<Status> read_exactly(Stream& stream, std::span<char> buffer) {
  while (!buffer.empty()) {
    SIDEDB_CO_ASSIGN(const size_t size, co_await stream.read_some(buffer));
    buffer = buffer.subspan(size);
  }
  co_return Ok{};
}

// Words are separated by whitespace; a backslash makes the next character literal.
std::string read_option_word(TextCursor& cursor) {
  std::string word;
  while (!cursor.is_at_end() && !absl::ascii_isspace(cursor.peek_character())) {
    if (cursor.consume_character('\\') && cursor.is_at_end()) break;
    word.push_back(cursor.peek_character());
    cursor.skip_characters(1);
  }
  return word;
}

// options consists of "-c name=value" and "--name=value".
Status parse_options(std::string_view options, StartupRequest& request) {
  TextCursor cursor(options);
  for (cursor.skip_whitespace(); !cursor.is_at_end(); cursor.skip_whitespace()) {
    const bool has_flag = cursor.consume_prefix("-c") || cursor.consume_prefix("--");
    cursor.skip_whitespace();
    const std::string assignment = read_option_word(cursor);
    const size_t name_size = assignment.find('=');
    if (!has_flag || name_size == std::string::npos) {
      return make_error(ErrorCode::kSyntaxError, "invalid startup option \"{}\": expected -c name=value", assignment);
    }
    request.settings.emplace_back(assignment.substr(0, name_size), assignment.substr(name_size + 1));
    std::ranges::replace(request.settings.back().first, '-', '_');
  }
  return Ok{};
}

Result<StartupRequest> parse_startup_request(uint32_t version, ByteReader reader) {
  if (version >> 16 != kMajorVersion) {
    return make_error(ErrorCode::kFeatureNotSupported, "unsupported frontend protocol {}.{}: server supports 3.0",
                      version >> 16, version & 0xffff);
  }
  StartupRequest request{.minor_version = static_cast<uint16_t>(version)};
  std::vector<std::pair<std::string, std::string>> direct_settings;
  for (std::string_view name = read_terminated_string(reader); !name.empty(); name = read_terminated_string(reader)) {
    const std::string_view value = read_terminated_string(reader);
    SIDEDB_TRY(validate_utf8(name));
    SIDEDB_TRY(validate_utf8(value));
    if (name == "user") {
      request.user = value;
    } else if (name == "database") {
      request.database = value;
    } else if (name == "options") {
      SIDEDB_TRY(parse_options(value, request));
    } else if (name == "replication") {
      return make_error(ErrorCode::kFeatureNotSupported, "replication connections are not supported");
    } else if (name.starts_with("_pq_.")) {
      request.protocol_options.emplace_back(name);
    } else {
      direct_settings.emplace_back(name, value);
    }
  }
  if (reader.has_failed() || !reader.is_at_end()) return make_layout_error();
  if (request.user.empty())
    return make_error(ErrorCode::kInvalidAuthorization, "no user name specified in startup packet");
  if (request.database.empty()) request.database = request.user;
  request.settings.insert(request.settings.end(), direct_settings.begin(), direct_settings.end());
  return request;
}

Result<StartupPacket> parse_startup_packet(uint32_t code, const std::string& bytes) {
  ByteReader reader(std::string_view{bytes}.substr(kHeaderBytes));
  if (code != kCancelRequestCode) {
    SIDEDB_ASSIGN(StartupRequest request, parse_startup_request(code, reader));
    return StartupPacket{std::move(request), bytes};
  }
  const CancelKey key{read_big_endian<uint32_t>(reader), read_big_endian<uint32_t>(reader)};
  if (reader.has_failed() || !reader.is_at_end()) return make_layout_error();
  return StartupPacket{key, bytes};
}

}  // namespace

Task<Result<StartupPacket>> read_startup_packet(Stream& stream, Duration timeout) {
  ScopedTimer timer;
  timer.start_timer(timeout, [&stream] { stream.close(); });
  while (true) {
    std::string bytes(kHeaderBytes, '\0');
    SIDEDB_CO_TRY(co_await read_exactly(stream, bytes));
    const auto size = load_big_endian<uint32_t>(bytes.data());
    const auto code = load_big_endian<uint32_t>(&bytes[sizeof size]);
    if (size < kHeaderBytes || size > kMaximumPacketBytes) {
      co_return make_error(ErrorCode::kProtocolViolation, "invalid length of startup packet: {}", size);
    }
    bytes.resize(size);
    SIDEDB_CO_TRY(co_await read_exactly(stream, std::span(bytes).subspan(kHeaderBytes)));
    if (code != kSslRequestCode && code != kGssRequestCode) co_return parse_startup_packet(code, bytes);
    SIDEDB_CO_TRY(co_await stream.write("N"));
  }
}

Task<> send_fatal_error(Stream& stream, Error error) {
  std::string message;
  append_error_message(message, Severity::kFatal, error);
  std::ignore = co_await stream.write(message);
}

}  // namespace sidedb
