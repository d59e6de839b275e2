#include "sql/session/setting_statements.h"

#include <absl/strings/match.h>

#include "sql/parser/quoting.h"
#include "types/cast.h"

namespace sidedb {
namespace {

constexpr std::string_view kIsolationSetting = "transaction_isolation";
constexpr std::string_view kReadOnlySetting = "transaction_read_only";

constexpr std::string_view kDeferrableSetting = "transaction_deferrable";
// In the order of IsolationLevel.
constexpr std::array<std::string_view, 4> kIsolationLevelNames = {"read committed", "repeatable read",
                                                                  "read uncommitted", "serializable"};

std::string format_isolation_level(IsolationLevel level) {
  return std::string(kIsolationLevelNames[static_cast<size_t>(level)]);
}

Status set_transaction_option(TransactionOptions& options, std::string_view name, std::string_view value) {
  if (name == kIsolationSetting) {
    SIDEDB_ASSIGN(options.isolation_level, parse_isolation_level(value));
  } else {
    SIDEDB_ASSIGN(const std::string state, validate_boolean_setting(name, value));
    (name == kReadOnlySetting ? options.is_read_only : options.is_deferrable) = state == "on";
  }
  return Ok{};
}

// The offset of SET TIME ZONE INTERVAL, in hours.
Result<std::string> convert_interval_to_hours(const PgQuery__TypeCast& cast) {
  SIDEDB_ASSIGN(const std::string text, get_constant_text(*cast.arg));
  const PgQuery__TypeName& type = *cast.type_name;
  const int32_t modifier = type.n_typmods == 0 ? -1 : make_interval_modifier(type.typmods[0]->a_const->ival->ival);
  SIDEDB_ASSIGN(const Value value, parse_interval_with_fields(text, modifier));
  const Interval& interval = value.get_interval();
  if (interval.months != 0 || interval.days != 0) {
    return make_error(ErrorCode::kInvalidParameterValue, "time zone interval \"{}\" has months or days", text);
  }
  return fmt::to_string(static_cast<double>(interval.microseconds) / (1h / 1us));
}

Result<std::string> join_values(std::string_view name, ParseNodeList nodes) {
  std::string text;
  for (const ParseNode* node : nodes) {
    if (node->node_case == PG_QUERY__NODE__NODE_TYPE_CAST) return convert_interval_to_hours(*node->type_cast);
    SIDEDB_ASSIGN(std::string value, get_constant_text(*node));
    if (name == "search_path") value = quote_identifier(value);
    text += node == nodes.front() ? value : ", " + value;
  }
  return text;
}

Status set_session_characteristics(ParseNodeList nodes, SessionSettings& settings, SettingScope scope) {
  SIDEDB_ASSIGN(const TransactionOptions options, read_transaction_options(nodes));
  if (options.isolation_level) {
    SIDEDB_TRY(
        settings.set_value("default_transaction_isolation", format_isolation_level(*options.isolation_level), scope));
  }
  if (options.is_deferrable)
    SIDEDB_TRY(settings.set_value("default_transaction_deferrable", *options.is_deferrable ? "on" : "off", scope));
  if (!options.is_read_only) return Ok{};
  return settings.set_value("default_transaction_read_only", *options.is_read_only ? "on" : "off", scope);
}

}  // namespace

Result<IsolationLevel> parse_isolation_level(std::string_view text) {
  const auto* found = std::ranges::find_if(kIsolationLevelNames,
                                           [&](std::string_view name) { return absl::EqualsIgnoreCase(name, text); });
  if (found == kIsolationLevelNames.end()) {
    return make_error(ErrorCode::kInvalidParameterValue, R"(invalid value for parameter "{}": "{}")", kIsolationSetting,
                      text);
  }
  return static_cast<IsolationLevel>(found - kIsolationLevelNames.begin());
}

Result<TransactionOptions> read_transaction_options(ParseNodeList nodes) {
  TransactionOptions options;
  for (const ParseNode* node : nodes) {
    SIDEDB_ASSIGN(const std::string value, get_constant_text(*node->def_elem->arg));
    SIDEDB_TRY(set_transaction_option(options, node->def_elem->defname, value));
  }
  return options;
}

Result<TransactionOptions> apply_set_statement(const PgQuery__VariableSetStmt& statement, SessionSettings& settings) {
  const std::string_view name = statement.name;
  const ParseNodeList arguments = SIDEDB_NODE_LIST(statement, args);
  const SettingScope scope = statement.is_local != 0 ? SettingScope::kTransaction : SettingScope::kSession;
  const bool is_transaction_option =
      name == kIsolationSetting || name == kReadOnlySetting || name == kDeferrableSetting;
  TransactionOptions options;
  if (statement.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_SET_VALUE) {
    SIDEDB_ASSIGN(const std::string value, join_values(name, arguments));
    SIDEDB_TRY(is_transaction_option ? set_transaction_option(options, name, value)
                                     : settings.set_value(name, value, scope));
  } else if (statement.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_SET_MULTI) {
    if (name == "TRANSACTION") return read_transaction_options(arguments);
    if (name != "SESSION CHARACTERISTICS") return make_unsupported_error(fmt::format("SET {}", name));
    SIDEDB_TRY(set_session_characteristics(arguments, settings, scope));
  } else if (statement.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_SET_CURRENT) {
    SIDEDB_ASSIGN(const SessionSettings::Setting current, settings.get_setting(name));
    SIDEDB_TRY(settings.set_value(name, current.value, scope));
  } else if (statement.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_RESET_ALL) {
    settings.reset_all_values();
  } else {
    if (is_transaction_option) return make_unsupported_error(fmt::format("resetting {}", name));
    SIDEDB_TRY(settings.reset_value(name, scope));
  }
  return options;
}

std::string_view get_command_tag(const PgQuery__VariableSetStmt& statement) {
  return statement.kind >= PG_QUERY__VARIABLE_SET_KIND__VAR_RESET ? "RESET" : "SET";
}

Result<SessionSettings::Setting> get_session_setting(const SessionSettings& settings,
                                                     const TransactionOptions& transaction, std::string_view name) {
  if (absl::EqualsIgnoreCase(name, kIsolationSetting)) {
    return SessionSettings::Setting{std::string(kIsolationSetting),
                                    format_isolation_level(*transaction.isolation_level)};
  }
  if (absl::EqualsIgnoreCase(name, kReadOnlySetting)) {
    return SessionSettings::Setting{std::string(kReadOnlySetting), *transaction.is_read_only ? "on" : "off"};
  }
  if (absl::EqualsIgnoreCase(name, kDeferrableSetting))
    return SessionSettings::Setting{std::string(kDeferrableSetting), transaction.is_deferrable == true ? "on" : "off"};
  return settings.get_setting(name);
}

Result<ShowResult> run_show_statement(const PgQuery__VariableShowStmt& statement, const SessionSettings& settings,
                                      const TransactionOptions& transaction) {
  constexpr SqlType kTextType{TypeId::kText};
  if (std::string_view(statement.name) != "all") {
    SIDEDB_ASSIGN(const auto setting, get_session_setting(settings, transaction, statement.name));
    return ShowResult{{{setting.name, kTextType}}, {{Value::make_string(setting.value)}}};
  }
  ShowResult result{{{"name", kTextType}, {"setting", kTextType}, {"description", kTextType}}};
  for (const SessionSettings::Setting& setting : settings.list_settings()) {
    result.rows.push_back({Value::make_string(setting.name), Value::make_string(setting.value),
                           Value::make_string(std::string(setting.description))});
  }
  return result;
}

}  // namespace sidedb
