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

using UnitList = std::span<const std::pair<std::string_view, double>>;

// A number with one of units, rounded to a multiple of step. Returns the number of steps.
std::optional<int32_t> parse_quantity(std::string_view text, UnitList units, double step = 1) {
  TextCursor cursor(absl::StripAsciiWhitespace(text));
  double count = 0;
  if (!absl::SimpleAtod(cursor.read_while([](char character) { return !absl::ascii_isalpha(character); }), &count))
    return std::nullopt;
  const auto unit = std::ranges::find(units, cursor.get_remaining(), &UnitList::value_type::first);
  if (unit == units.end()) return std::nullopt;
  const double step_count = std::rint(count * unit->second / step);
  if (!(step_count >= 0 && step_count <= std::numeric_limits<int32_t>::max())) return std::nullopt;
  return static_cast<int32_t>(step_count);
}

// Uses the first of units that divides quantity.
std::string format_quantity(int64_t quantity, UnitList units) {
  if (quantity == 0) return "0";
  const auto amount = static_cast<double>(quantity);
  const auto unit =
      std::ranges::find_if(units, [&](const auto& candidate) { return std::fmod(amount, candidate.second) == 0; });
  return fmt::format("{}{}", amount / unit->second, unit->first);
}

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
  return format_quantity(timeout->count(), kMillisecondsPerUnit);
}

// For a timeout whose unit need not be milliseconds.
Result<std::string> validate_timeout_text(std::string_view name, std::string_view value) {
  SIDEDB_TRY(validate_timeout(name, value));
  return std::string(value);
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
  if (time_zone.has_error(ErrorCode::kFeatureNotSupported)) return time_zone.get_error();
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

Result<std::string> validate_search_path(std::string_view name, std::string_view value) {
  SIDEDB_ASSIGN(const SearchPath path, parse_search_path(value, ""));
  // New relations would be temporary.
  if (!path.empty() && path.front() == "pg_temp") return make_unsupported_value_error(name, value);
  return std::string(value);
}

Result<std::string> validate_replication_role(std::string_view name, std::string_view value) {
  return validate_choice_setting(name, value, {"origin", "local"}, {"replica"});
}

Result<std::string> validate_password_encryption(std::string_view name, std::string_view value) {
  return validate_choice_setting(name, value, {"scram-sha-256"}, {"md5"});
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
  return validate_choice_setting(name, value, {"postgres", "iso_8601"}, {"postgres_verbose", "sql_standard"});
}

Result<std::string> validate_bytea_output(std::string_view name, std::string_view value) {
  return validate_choice_setting(name, value, {"hex"}, {"escape"});
}

Result<std::string> validate_synchronous_commit(std::string_view name, std::string_view value) {
  if (Result<std::string> state = validate_boolean_setting(name, value)) return state;
  return validate_choice_setting(name, value, {"on", "off", "local", "remote_write", "remote_apply"});
}

Result<std::string> validate_plan_cache_mode(std::string_view name, std::string_view value) {
  return validate_choice_setting(name, value, {"auto", "force_generic_plan", "force_custom_plan"});
}

Result<std::string> validate_locale(std::string_view name, std::string_view value) {
  if (value != "C" && value != "POSIX") return make_unsupported_value_error(name, value);
  return std::string(value);
}

Result<std::string> validate_real_setting(std::string_view name, std::string_view value) {
  double number = 0;
  if (!absl::SimpleAtod(value, &number) || !(number >= -1)) return make_invalid_value_error(name, value);
  return fmt::format("{:g}", number);
}

// A number without a unit counts blocks of kBlockKilobytes. The result has the largest unit that divides it.
template <int kBlockKilobytes>
Result<std::string> validate_size_setting(std::string_view name, std::string_view value) {
  constexpr auto kKilobytesPerUnit = std::to_array<std::pair<std::string_view, double>>(
      {{"TB", 0x1p30}, {"GB", 0x1p20}, {"MB", 0x1p10}, {"kB", 1}, {"", kBlockKilobytes}, {"B", 0x1p-10}});
  const std::optional<int32_t> block_count = parse_quantity(value, kKilobytesPerUnit, kBlockKilobytes);
  if (!block_count) return make_invalid_value_error(name, value);
  return format_quantity(int64_t{*block_count} * kBlockKilobytes, kKilobytesPerUnit);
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
    {"password_encryption", "scram-sha-256", validate_password_encryption, false, "The hash of new passwords."},
    {"role", "none", validate_text_setting, false, "The current user, unless it is the session's."},
    {"search_path", "\"$user\", public", validate_search_path, false, "The schemas of unqualified names."},
    {"server_encoding", "UTF8", nullptr, true, "The encoding of stored strings."},
    {"server_version", "17.0 (SideDB)", nullptr, true, "The compatible PostgreSQL version."},
    {"server_version_num", "170000", nullptr, false, "The compatible PostgreSQL version, as an integer."},
    {"session_authorization", "", validate_text_setting, true, "The user of the session."},
    {"sidedb.offload", "on", validate_boolean_setting, false,
     "Whether scan workers run statements over the row budget."},
    {"sidedb.statement_row_budget", "0", validate_unsigned_setting, false, "If not 0, replaces the primary's budget."},
    {"standard_conforming_strings", "on", validate_enabled_setting, true, "Whether backslashes are literal."},
    {"statement_timeout", "0", validate_timeout, false, "The time limit of a statement."},
    {"synchronous_commit", "on", validate_synchronous_commit, false, "Commits are durable with every value."},
    {"TimeZone", "UTC", validate_time_zone, true, "The time zone of timestamptz input and output."},
    {"transaction_timeout", "0", validate_timeout, false, "The time limit of a transaction."},

    {"array_nulls", "on", validate_enabled_setting, false, kWithoutEffect},
    {"backslash_quote", "safe_encoding", validate_text_setting, false, kWithoutEffect},
    {"check_function_bodies", "on", validate_boolean_setting},
    {"cpu_index_tuple_cost", "0.005", validate_real_setting, false, kWithoutEffect},
    {"cpu_operator_cost", "0.0025", validate_real_setting, false, kWithoutEffect},
    {"cpu_tuple_cost", "0.01", validate_real_setting, false, kWithoutEffect},
    {"cursor_tuple_fraction", "0.1", validate_real_setting, false, kWithoutEffect},
    {"deadlock_timeout", "1s", validate_timeout, false, kWithoutEffect},
    {"default_statistics_target", "100", validate_unsigned_setting, false, kWithoutEffect},
    {"default_table_access_method", "heap", validate_access_method, false, kWithoutEffect},
    {"default_tablespace", "", validate_empty_setting, false, kWithoutEffect},
    {"default_transaction_deferrable", "off", validate_boolean_setting, false, kWithoutEffect},
    {"default_with_oids", "off", validate_disabled_setting, false, kWithoutEffect},
    {"effective_cache_size", "4GB", validate_size_setting<8>, false, kWithoutEffect},
    {"effective_io_concurrency", "1", validate_unsigned_setting, false, kWithoutEffect},
    {"enable_async_append", "on", validate_boolean_setting, false, kWithoutEffect},
    {"enable_bitmapscan", "on", validate_boolean_setting, false, kWithoutEffect},
    {"enable_gathermerge", "on", validate_boolean_setting, false, kWithoutEffect},
    {"enable_group_by_reordering", "on", validate_boolean_setting, false, kWithoutEffect},
    {"enable_hashagg", "on", validate_boolean_setting, false, kWithoutEffect},
    {"enable_hashjoin", "on", validate_boolean_setting, false, kWithoutEffect},
    {"enable_incremental_sort", "on", validate_boolean_setting, false, kWithoutEffect},
    {"enable_indexonlyscan", "on", validate_boolean_setting, false, kWithoutEffect},
    {"enable_indexscan", "on", validate_boolean_setting, false, kWithoutEffect},
    {"enable_material", "on", validate_boolean_setting, false, kWithoutEffect},
    {"enable_memoize", "on", validate_boolean_setting, false, kWithoutEffect},
    {"enable_mergejoin", "on", validate_boolean_setting, false, kWithoutEffect},
    {"enable_nestloop", "on", validate_boolean_setting, false, kWithoutEffect},
    {"enable_parallel_append", "on", validate_boolean_setting, false, kWithoutEffect},
    {"enable_parallel_hash", "on", validate_boolean_setting, false, kWithoutEffect},
    {"enable_partition_pruning", "on", validate_boolean_setting, false, kWithoutEffect},
    {"enable_partitionwise_aggregate", "off", validate_boolean_setting, false, kWithoutEffect},
    {"enable_partitionwise_join", "off", validate_boolean_setting, false, kWithoutEffect},
    {"enable_presorted_aggregate", "on", validate_boolean_setting, false, kWithoutEffect},
    {"enable_seqscan", "on", validate_boolean_setting, false, kWithoutEffect},
    {"enable_sort", "on", validate_boolean_setting, false, kWithoutEffect},
    {"enable_tidscan", "on", validate_boolean_setting, false, kWithoutEffect},
    {"escape_string_warning", "on", validate_boolean_setting, false, kWithoutEffect},
    {"from_collapse_limit", "8", validate_unsigned_setting, false, kWithoutEffect},
    {"geqo", "on", validate_boolean_setting, false, kWithoutEffect},
    {"geqo_threshold", "12", validate_unsigned_setting, false, kWithoutEffect},
    {"hash_mem_multiplier", "2", validate_real_setting, false, kWithoutEffect},
    {"jit", "off", validate_boolean_setting, false, kWithoutEffect},
    {"jit_above_cost", "100000", validate_real_setting, false, kWithoutEffect},
    {"jit_inline_above_cost", "500000", validate_real_setting, false, kWithoutEffect},
    {"jit_optimize_above_cost", "500000", validate_real_setting, false, kWithoutEffect},
    {"join_collapse_limit", "8", validate_unsigned_setting, false, kWithoutEffect},
    {"lc_messages", "C", validate_text_setting, false, kWithoutEffect},
    {"lc_monetary", "C", validate_locale, false, kWithoutEffect},
    {"lc_numeric", "C", validate_locale, false, kWithoutEffect},
    {"lc_time", "C", validate_locale, false, kWithoutEffect},
    {"maintenance_work_mem", "64MB", validate_size_setting<1>, false, kWithoutEffect},
    {"max_parallel_maintenance_workers", "2", validate_unsigned_setting, false, kWithoutEffect},
    {"max_parallel_workers", "8", validate_unsigned_setting, false, kWithoutEffect},
    {"max_parallel_workers_per_gather", "2", validate_unsigned_setting, false, kWithoutEffect},
    {"min_parallel_index_scan_size", "512kB", validate_size_setting<8>, false, kWithoutEffect},
    {"min_parallel_table_scan_size", "8MB", validate_size_setting<8>, false, kWithoutEffect},
    {"parallel_leader_participation", "on", validate_boolean_setting, false, kWithoutEffect},
    {"parallel_setup_cost", "1000", validate_real_setting, false, kWithoutEffect},
    {"parallel_tuple_cost", "0.1", validate_real_setting, false, kWithoutEffect},
    {"plan_cache_mode", "auto", validate_plan_cache_mode, false, kWithoutEffect},
    {"quote_all_identifiers", "off", validate_disabled_setting, false, kWithoutEffect},
    {"random_page_cost", "4", validate_real_setting, false, kWithoutEffect},
    {"row_security", "on", validate_boolean_setting, false, kWithoutEffect},
    {"seq_page_cost", "1", validate_real_setting, false, kWithoutEffect},
    {"session_replication_role", "origin", validate_replication_role, false, kWithoutEffect},
    {"synchronize_seqscans", "on", validate_boolean_setting, false, kWithoutEffect},
    {"tcp_keepalives_count", "0", validate_unsigned_setting, false, kWithoutEffect},
    {"tcp_keepalives_idle", "0", validate_timeout_text, false, kWithoutEffect},
    {"tcp_keepalives_interval", "0", validate_timeout_text, false, kWithoutEffect},
    {"tcp_user_timeout", "0", validate_timeout_text, false, kWithoutEffect},
    {"temp_buffers", "8MB", validate_size_setting<8>, false, kWithoutEffect},
    {"transform_null_equals", "off", validate_disabled_setting, false, kWithoutEffect},
    {"work_mem", "4MB", validate_size_setting<1>, false, kWithoutEffect},
    {"xmloption", "content", validate_xml_option, false, kWithoutEffect},
});

}  // namespace

std::span<const SettingDefinition> get_common_setting_definitions() { return kDefinitions; }

std::optional<std::chrono::milliseconds> parse_timeout(std::string_view text) {
  const std::optional<int32_t> milliseconds = parse_quantity(text, kMillisecondsPerUnit);
  return milliseconds ? std::optional(std::chrono::milliseconds(*milliseconds)) : std::nullopt;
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
