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

// The field order has no effect, because dates that depend on it are refused.
Result<std::string> validate_date_style(std::string_view name, std::string_view value) {
  std::string order = "MDY";
  for (const std::string_view word : absl::StrSplit(value, absl::ByAnyChar(", "), absl::SkipEmpty())) {
    SIDEDB_ASSIGN(const std::string choice,
                  validate_choice_setting(name, word, {"iso", "mdy", "dmy", "ymd", "us", "european"},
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

Result<std::string> validate_disabled_setting(std::string_view name, std::string_view value) {
  SIDEDB_ASSIGN(const std::string state, validate_boolean_setting(name, value));
  return validate_choice_setting(name, state, {"off"}, {"on"});
}

Result<std::string> validate_empty_setting(std::string_view name, std::string_view value) {
  if (!value.empty()) return make_unsupported_value_error(name, value);
  return "";
}

Result<std::string> validate_search_path(std::string_view /*name*/, std::string_view value) {
  SIDEDB_TRY(parse_search_path(value, ""));
  return std::string(value);
}

Result<std::string> validate_replication_role(std::string_view name, std::string_view value) {
  return validate_choice_setting(name, value, {"origin", "local"}, {"replica"});
}

Result<std::string> validate_access_method(std::string_view name, std::string_view value) {
  return validate_choice_setting(name, value, {"heap"});
}

Result<std::string> validate_xml_option(std::string_view name, std::string_view value) {
  return validate_choice_setting(name, value, {"content", "document"});
}

Result<std::string> validate_isolation(std::string_view name, std::string_view value) {
  return validate_choice_setting(name, value,
                                 {"read committed", "repeatable read", "read uncommitted", "serializable"});
}

Result<std::string> validate_message_level(std::string_view name, std::string_view value) {
  return validate_choice_setting(
      name, value, {"debug5", "debug4", "debug3", "debug2", "debug1", "debug", "log", "notice", "warning", "error"});
}

Result<std::string> validate_interval_style(std::string_view name, std::string_view value) {
  return validate_choice_setting(name, value, {"postgres"}, {"postgres_verbose", "sql_standard", "iso_8601"});
}

Result<std::string> validate_bytea_output(std::string_view name, std::string_view value) {
  return validate_choice_setting(name, value, {"hex"}, {"escape"});
}

Result<std::string> validate_synchronous_commit(std::string_view name, std::string_view value) {
  if (Result<std::string> state = validate_boolean_setting(name, value)) return state;
  return validate_choice_setting(name, value, {"on", "off", "local", "remote_write", "remote_apply"});
}

constexpr std::string_view kWithoutEffect = "Accepted for compatibility; it has no effect.";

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
    {"idle_session_timeout", "0", validate_timeout, false, "The idle time limit outside a transaction."},
    {"in_hot_standby", "off", nullptr, true, "Whether the server is a standby."},
    {"integer_datetimes", "on", nullptr, true, "Whether timestamps are integers."},
    {"IntervalStyle", "postgres", validate_interval_style, true, "The text format of intervals."},
    {"is_superuser", "on", nullptr, true, "Whether the user has every privilege."},
    {"lock_timeout", "0", validate_timeout, false, "The time limit of a lock wait."},
    {"max_identifier_length", "63", nullptr, false, "The maximum size of an identifier."},
    {"max_index_keys", "32", nullptr, false, "The maximum number of columns of an index."},
    {"max_prepared_transactions", "0", nullptr, false, "Two-phase commit is not supported."},
    {"role", "none", validate_text_setting, false, "Only the session's own user is accepted."},
    {"search_path", "\"$user\", public", validate_search_path, false, "The schemas of unqualified names."},
    {"server_encoding", "UTF8", nullptr, true, "The encoding of stored strings."},
    {"server_version", "17.0 (SideDB)", nullptr, true, "The compatible PostgreSQL version."},
    {"server_version_num", "170000", nullptr, false, "The compatible PostgreSQL version, as an integer."},
    {"session_authorization", "", validate_text_setting, true, "The user of the session."},
    {"sidedb.statement_row_budget", "0", validate_unsigned_setting, false, "If not 0, replaces the primary's budget."},
    {"standard_conforming_strings", "on", validate_enabled_setting, true, "Whether backslashes are literal."},
    {"statement_timeout", "0", validate_timeout, false, "The time limit of a statement."},
    {"synchronous_commit", "on", validate_synchronous_commit, false, "Commits are durable with every value."},
    {"TimeZone", "UTC", validate_time_zone, true, "The time zone of timestamptz input and output."},
    {"transaction_timeout", "0", validate_timeout, false, "The time limit of a transaction."},

    {"backslash_quote", "safe_encoding", validate_text_setting, false, kWithoutEffect},
    {"check_function_bodies", "on", validate_boolean_setting, false, kWithoutEffect},
    {"cursor_tuple_fraction", "0.1", validate_text_setting, false, kWithoutEffect},
    {"deadlock_timeout", "1s", validate_timeout, false, kWithoutEffect},
    {"default_statistics_target", "100", validate_unsigned_setting, false, kWithoutEffect},
    {"default_table_access_method", "heap", validate_access_method, false, kWithoutEffect},
    {"default_tablespace", "", validate_empty_setting, false, kWithoutEffect},
    {"default_transaction_deferrable", "off", validate_boolean_setting, false, kWithoutEffect},
    {"default_with_oids", "off", validate_disabled_setting, false, kWithoutEffect},
    {"effective_cache_size", "4GB", validate_text_setting, false, kWithoutEffect},
    {"enable_bitmapscan", "on", validate_boolean_setting, false, kWithoutEffect},
    {"enable_hashagg", "on", validate_boolean_setting, false, kWithoutEffect},
    {"enable_hashjoin", "on", validate_boolean_setting, false, kWithoutEffect},
    {"enable_indexonlyscan", "on", validate_boolean_setting, false, kWithoutEffect},
    {"enable_indexscan", "on", validate_boolean_setting, false, kWithoutEffect},
    {"enable_mergejoin", "on", validate_boolean_setting, false, kWithoutEffect},
    {"enable_nestloop", "on", validate_boolean_setting, false, kWithoutEffect},
    {"enable_seqscan", "on", validate_boolean_setting, false, kWithoutEffect},
    {"enable_sort", "on", validate_boolean_setting, false, kWithoutEffect},
    {"escape_string_warning", "on", validate_boolean_setting, false, kWithoutEffect},
    {"jit", "off", validate_boolean_setting, false, kWithoutEffect},
    {"lc_messages", "C", validate_text_setting, false, kWithoutEffect},
    {"maintenance_work_mem", "64MB", validate_text_setting, false, kWithoutEffect},
    {"max_parallel_workers_per_gather", "2", validate_unsigned_setting, false, kWithoutEffect},
    {"plan_cache_mode", "auto", validate_text_setting, false, kWithoutEffect},
    {"random_page_cost", "4", validate_text_setting, false, kWithoutEffect},
    {"restrict_nonsystem_relation_kind", "", validate_text_setting, false, kWithoutEffect},
    {"row_security", "on", validate_boolean_setting, false, kWithoutEffect},
    {"session_replication_role", "origin", validate_replication_role, false, kWithoutEffect},
    {"synchronize_seqscans", "on", validate_boolean_setting, false, kWithoutEffect},
    {"transaction_deferrable", "off", validate_boolean_setting, false, kWithoutEffect},
    {"work_mem", "4MB", validate_text_setting, false, kWithoutEffect},
    {"xmloption", "content", validate_xml_option, false, kWithoutEffect},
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

Result<std::string> validate_client_encoding(std::string_view name, std::string_view value) {
  const std::string encoding = absl::StrReplaceAll(absl::AsciiStrToUpper(value), {{"-", ""}, {"_", ""}, {"'", ""}});
  if (encoding == "UTF8" || encoding == "UNICODE") return "UTF8";
  if (encoding == "SQLASCII") return "SQL_ASCII";  // no conversion
  return make_unsupported_value_error(name, value);
}

Result<std::string> validate_choice_setting(std::string_view name, std::string_view value,
                                            absl::Span<const std::string_view> values,
                                            absl::Span<const std::string_view> unsupported_values) {
  std::string choice = absl::AsciiStrToLower(value);
  if (std::ranges::count(values, choice) > 0) return choice;
  if (std::ranges::count(unsupported_values, choice) > 0) return make_unsupported_value_error(name, value);
  Error error = make_invalid_value_error(name, value);
  error.hint = fmt::format("Available values: {}.", fmt::join(values, ", "));
  return error;
}

}  // namespace sidedb
