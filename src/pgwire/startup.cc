#include "pgwire/startup.h"

#include <algorithm>

#include "pgwire/backend_messages.h"
#include "pgwire/message_io.h"
#include "types/scalar_text.h"
#include "types/text_cursor.h"
#include "types/utf8.h"

namespace sidedb {
namespace {

constexpr uint32_t kCancelRequestCode = 80'877'102;
constexpr uint32_t kMajorVersion = 3;
// libpq's own parameters in the printed URLs. Drivers that do not know them, such as asyncpg and pgx, send them on.
constexpr std::string_view kClientParameters[] = {"connect_timeout", "keepalives_count", "keepalives_idle",
                                                  "keepalives_interval", "passfile"};

Error make_layout_error() { return make_error(ErrorCode::kProtocolViolation, "invalid startup packet layout"); }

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
      if (const Result<bool> is_replication = parse_boolean(value); is_replication && !*is_replication) continue;
      return make_error(ErrorCode::kFeatureNotSupported, "replication connections are not supported");
    } else if (name.starts_with("_pq_.")) {
      request.protocol_options.emplace_back(name);
    } else if (std::ranges::count(kClientParameters, name) == 0) {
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

}  // namespace

Result<StartupPacket> parse_startup_packet(const std::string& bytes) {
  ByteReader reader(std::string_view{bytes}.substr(sizeof(uint32_t)));
  const auto code = read_big_endian<uint32_t>(reader);
  if (code != kCancelRequestCode) {
    SIDEDB_ASSIGN(StartupRequest request, parse_startup_request(code, reader));
    return StartupPacket{std::move(request), bytes};
  }
  const CancelKey key{read_big_endian<uint32_t>(reader), read_big_endian<uint32_t>(reader)};
  if (reader.has_failed() || !reader.is_at_end()) return make_layout_error();
  return StartupPacket{key, bytes};
}

Task<> send_fatal_error(Stream& stream, Error error) {
  std::string message;
  append_error_message(message, Severity::kFatal, error);
  std::ignore = co_await stream.write(message);
}

}  // namespace sidedb
