#include "pgwire/setting_definitions.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <cmath>

#include "types/scalar_text.h"
#include "types/text_cursor.h"

namespace sidedb {
namespace {

// In descending order.
constexpr auto kMillisecondsPerUnit = std::to_array<std::pair<std::string_view, double>>(
    {{"d", 86'400'000}, {"h", 3'600'000}, {"min", 60'000}, {"s", 1000}, {"ms", 1}, {"", 1}, {"us", 0.001}});

Error make_invalid_value_error(std::string_view name, std::string_view value) {
  return make_error(ErrorCode::kInvalidParameterValue, "invalid value for parameter \"{}\": \"{}\"", name, value);
}

Error make_unsupported_value_error(std::string_view name, std::string_view value) {
  return make_error(ErrorCode::kFeatureNotSupported, "the value \"{}\" of parameter \"{}\" is not supported", value,
                    name);
}

// Values that are valid in PostgreSQL but not here are unsupported_values.
Result<std::string> validate_choice(std::string_view name, std::string_view value,
                                    std::initializer_list<std::string_view> values,
                                    std::initializer_list<std::string_view> unsupported_values = {}) {
  std::string choice = absl::AsciiStrToLower(value);
  if (std::ranges::count(values, choice) > 0) return choice;
  if (std::ranges::count(unsupported_values, choice) > 0) return make_unsupported_value_error(name, value);
  Error error = make_invalid_value_error(name, value);
  error.hint = fmt::format("Available values: {}.", fmt::join(values, ", "));
  return error;
}

Result<std::string> validate_timeout(std::string_view name, std::string_view value) {
  const std::optional<std::chrono::milliseconds> timeout = parse_timeout(value);
  if (!timeout) return make_invalid_value_error(name, value);
  if (timeout->count() == 0) return "0";
  const auto milliseconds = static_cast<double>(timeout->count());
  const auto* unit = std::ranges::find_if(
      kMillisecondsPerUnit, [&](const auto& candidate) { return std::fmod(milliseconds, candidate.second) == 0; });
  return fmt::format("{}{}", milliseconds / unit->second, unit->first);
}

Result<std::string> validate_time_zone(std::string_view name, std::string_view value) {
  // A plain number counts hours east of Greenwich, unlike a POSIX offset.
  if (double hours = 0; absl::SimpleAtod(value, &hours)) {
    if (!(std::abs(hours) < 23.99)) return make_invalid_value_error(name, value);
    const int64_t minutes = std::llround(std::abs(hours) * 60);
    const std::string offset =
        minutes % 60 == 0 ? fmt::format("{:02}", minutes / 60) : fmt::format("{:02}:{:02}", minutes / 60, minutes % 60);
    return hours < 0 ? fmt::format("<-{0}>+{0}", offset) : fmt::format("<+{0}>-{0}", offset);
  }
  const Result<TimeZone> time_zone = load_time_zone(value);
  if (!time_zone) return make_invalid_value_error(name, value);
  return absl::EqualsIgnoreCase(time_zone->name(), value) ? time_zone->name() : absl::AsciiStrToUpper(value);
}

Result<std::string> validate_client_encoding(std::string_view name, std::string_view value) {
  const std::string encoding = absl::StrReplaceAll(absl::AsciiStrToUpper(value), {{"-", ""}, {"_", ""}, {"'", ""}});
  if (encoding == "UTF8" || encoding == "UNICODE") return "UTF8";
  if (encoding == "SQLASCII") return "SQL_ASCII";  // no conversion
  return make_unsupported_value_error(name, value);
}

// The field order has no effect, because dates that depend on it are refused.
Result<std::string> validate_date_style(std::string_view name, std::string_view value) {
  std::string order = "MDY";
  for (const std::string_view word : absl::StrSplit(value, absl::ByAnyChar(", "), absl::SkipEmpty())) {
    SIDEDB_ASSIGN(const std::string choice, validate_choice(name, word, {"iso", "mdy", "dmy", "ymd", "us", "european"},
                                                            {"sql", "postgres", "german"}));
    if (choice != "iso") order = choice == "us" ? "MDY" : choice == "european" ? "DMY" : absl::AsciiStrToUpper(choice);
  }
  return "ISO, " + order;
}

Result<std::string> validate_extra_float_digits(std::string_view name, std::string_view value) {
  int digit_count = 0;
  if (!absl::SimpleAtoi(value, &digit_count) || digit_count < -15 || digit_count > 3)
    return make_invalid_value_error(name, value);
  return std::to_string(digit_count);
}

Result<std::string> validate_enabled_setting(std::string_view name, std::string_view value) {
  SIDEDB_ASSIGN(std::string state, validate_boolean_setting(name, value));
  if (state != "on") return make_unsupported_value_error(name, value);
  return state;
}

Result<std::string> validate_search_path(std::string_view name, std::string_view value) {
  for (const std::string_view schema : absl::StrSplit(value, absl::ByAnyChar(", \""))) {
    if (absl::EqualsIgnoreCase(schema, "public")) return std::string(value);
  }
  return make_unsupported_value_error(name, value);
}

Result<std::string> validate_isolation(std::string_view name, std::string_view value) {
  return validate_choice(name, value, {"read committed", "repeatable read", "read uncommitted"}, {"serializable"});
}

Result<std::string> validate_message_level(std::string_view name, std::string_view value) {
  return validate_choice(
      name, value, {"debug5", "debug4", "debug3", "debug2", "debug1", "debug", "log", "notice", "warning", "error"});
}

Result<std::string> validate_interval_style(std::string_view name, std::string_view value) {
  return validate_choice(name, value, {"postgres"}, {"postgres_verbose", "sql_standard", "iso_8601"});
}

Result<std::string> validate_bytea_output(std::string_view name, std::string_view value) {
  return validate_choice(name, value, {"hex"}, {"escape"});
}

Result<std::string> validate_synchronous_commit(std::string_view name, std::string_view value) {
  if (Result<std::string> state = validate_boolean_setting(name, value)) return state;
  return validate_choice(name, value, {"on", "off", "local", "remote_write", "remote_apply"});
}

constexpr auto kDefinitions = std::to_array<SettingDefinition>({
    {"application_name", "", validate_text_setting, true, "The name of the client application."},
    {"bytea_output", "hex", validate_bytea_output, false, "The text format of bytea values."},
    {"client_encoding", "UTF8", validate_client_encoding, true, "The client's character encoding."},
    {"client_min_messages", "notice", validate_message_level, false, "The lowest severity sent to the client."},
    {"DateStyle", "ISO, MDY", validate_date_style, true, "The text format of dates."},
    {"default_transaction_isolation", "read committed", validate_isolation, false, "The level of new transactions."},
    {"default_transaction_read_only", "off", validate_boolean_setting, true, "Whether new transactions are read-only."},
    {"extra_float_digits", "1", validate_extra_float_digits, false, "If positive, floats are printed exactly."},
    {"idle_in_transaction_session_timeout", "0", validate_timeout, false, "The idle time limit within a transaction."},
    {"in_hot_standby", "off", nullptr, true, "Whether the server is a standby."},
    {"integer_datetimes", "on", nullptr, true, "Whether timestamps are integers."},
    {"IntervalStyle", "postgres", validate_interval_style, true, "The text format of intervals."},
    {"is_superuser", "on", nullptr, true, "Whether the user has every privilege."},
    {"lock_timeout", "0", validate_timeout, false, "The time limit of a lock wait."},
    {"max_identifier_length", "63", nullptr, false, "The maximum size of an identifier."},
    {"search_path", "\"$user\", public", validate_search_path, false, "Must include public, the only schema."},
    {"server_encoding", "UTF8", nullptr, true, "The encoding of stored strings."},
    {"server_version", "17.0 (SideDB)", nullptr, true, "The compatible PostgreSQL version."},
    {"server_version_num", "170000", nullptr, false, "The compatible PostgreSQL version, as an integer."},
    {"standard_conforming_strings", "on", validate_enabled_setting, true, "Whether backslashes are literal."},
    {"statement_timeout", "0", validate_timeout, false, "The time limit of a statement."},
    {"synchronous_commit", "on", validate_synchronous_commit, false, "Commits are durable with every value."},
    {"TimeZone", "UTC", validate_time_zone, true, "The time zone of timestamptz input and output."},
});

}  // namespace

std::span<const SettingDefinition> get_common_setting_definitions() { return kDefinitions; }

std::optional<std::chrono::milliseconds> parse_timeout(std::string_view text) {
  TextCursor cursor(absl::StripAsciiWhitespace(text));
  double count = 0;
  if (!absl::SimpleAtod(cursor.read_while([](char character) { return !absl::ascii_isalpha(character); }), &count))
    return std::nullopt;
  for (const auto& [unit, unit_milliseconds] : kMillisecondsPerUnit) {
    const double milliseconds = std::rint(count * unit_milliseconds);
    if (unit == cursor.get_remaining() && milliseconds >= 0 && milliseconds <= std::numeric_limits<int32_t>::max()) {
      return std::chrono::milliseconds(static_cast<int64_t>(milliseconds));
    }
  }
  return std::nullopt;
}

Result<std::string> validate_text_setting(std::string_view /*name*/, std::string_view value) {
  return std::string(value);
}

Result<std::string> validate_boolean_setting(std::string_view name, std::string_view value) {
  const Result<bool> state = parse_boolean(value);
  if (!state) return make_error(ErrorCode::kInvalidParameterValue, "parameter \"{}\" requires a Boolean value", name);
  return *state ? "on" : "off";
}

Result<std::string> validate_unsigned_setting(std::string_view name, std::string_view value) {
  uint64_t number = 0;
  if (!absl::SimpleAtoi(value, &number)) return make_invalid_value_error(name, value);
  return std::to_string(number);
}

}  // namespace sidedb
