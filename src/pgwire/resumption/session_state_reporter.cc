#include "pgwire/resumption/session_state_reporter.h"

#include "common/serialization.h"
#include "pgwire/message_io.h"

namespace sidedb {
namespace {

constexpr std::string_view kIdentityKey = "identity";
constexpr std::string_view kSettingsKey = "settings";
constexpr std::string_view kStatementKeyPrefix = "statement ";

struct ReportedSettings {
  std::vector<std::pair<std::string, std::string>> values;
  // The values name roles, and a name may have passed to another role since.
  RoleId session_role;
  RoleId current_role;
};

}  // namespace

Result<SessionIdentity> read_session_identity(const SessionStateEntries& state) {
  const auto entry = state.find(kIdentityKey);
  SIDEDB_ASSIGN(SessionIdentity identity, deserialize<SessionIdentity>(entry == state.end() ? "" : entry->second));
  if (identity.cluster_id == get_environment().log_identity.get_identity().cluster_id) return identity;
  return make_error(ErrorCode::kAdminShutdown, "the session belongs to cluster {}", identity.cluster_id);
}

SessionStateReporter::SessionStateReporter(std::string& output, RestorableSession& session, SessionSettings& settings,
                                           PortalStore& portals, const SessionIdentity& identity)
    : output_(output), session_(session), settings_(settings), portals_(portals) {
  portals_.start_recording_changes();
  report_entry(kIdentityKey, serialize(identity));
}

void SessionStateReporter::report_progress(const SessionProgress& progress) {
  if (std::exchange(reported_progress_, progress) == progress && output_.empty()) return;
  const MessageBuilder message(output_, kSessionProgressMessage);
  append_serialized(output_, progress);
}

void SessionStateReporter::report_entry(std::string_view key, std::optional<std::string> value) {
  const MessageBuilder message(output_, kSessionStateMessage);
  append_serialized(output_, SessionStateChange{std::string(key), std::move(value)});
}

void SessionStateReporter::report_statement(std::string_view name) {
  std::optional<std::string> value;
  if (const Result<const WireStatementPointer*> pointer = portals_.get_statement(name))
    value = session_.serialize_statement(***pointer);
  if (name.empty()) is_unnamed_statement_reported_ = value.has_value();
  report_entry(fmt::format("{}{}", kStatementKeyPrefix, name), std::move(value));
}

void SessionStateReporter::report_changes() {
  for (const std::string& name : portals_.take_changed_statement_names()) {
    if (!name.empty()) {
      report_statement(name);
      continue;
    }
    is_unnamed_statement_changed_ = true;
    is_unnamed_statement_bound_ = false;
    if (std::exchange(is_unnamed_statement_reported_, false)) report_entry(kStatementKeyPrefix, std::nullopt);
  }
  if (std::exchange(settings_version_, settings_.get_committed_version()) != settings_.get_committed_version()) {
    const SessionAuthorization& authorization = settings_.get_authorization();
    std::string value = serialize(ReportedSettings{settings_.list_committed_changes(), authorization.get_session_role(),
                                                   authorization.get_current_roles().role});
    if (value != reported_settings_) report_entry(kSettingsKey, reported_settings_ = std::move(value));
  }
  const std::string_view state = portals_.has_held_cursor() ? "a cursor WITH HOLD" : session_.find_unrestorable_state();
  if (std::exchange(reported_unrestorable_state_, state) != state) {
    report_entry(kUnrestorableStateKey, state.empty() ? std::nullopt : std::optional<std::string>(state));
  }
}

void SessionStateReporter::report_changes_and_unnamed_statement() {
  report_changes();
  if (std::exchange(is_unnamed_statement_changed_, false) && !is_unnamed_statement_bound_) report_statement("");
}

Status SessionStateReporter::restore_settings(std::string_view value) {
  SIDEDB_ASSIGN(ReportedSettings reported, deserialize<ReportedSettings>(value));
  // Assigning session_authorization resets role.
  std::ranges::stable_partition(reported.values,
                                [](const auto& setting) { return setting.first == kSessionUserSetting; });
  for (const auto& [name, setting_value] : reported.values) SIDEDB_TRY(settings_.set_value(name, setting_value));
  settings_.commit_changes();
  const SessionAuthorization& authorization = settings_.get_authorization();
  if (authorization.get_session_role() == reported.session_role &&
      authorization.get_current_roles().role == reported.current_role) {
    return Ok{};
  }
  return make_error(ErrorCode::kInvalidAuthorization, "the session's role was renamed or dropped");
}

Task<Status> SessionStateReporter::restore_state(const SessionStateEntries& state) {
  if (const auto entry = state.find(kSettingsKey); entry != state.end()) SIDEDB_CO_TRY(restore_settings(entry->second));
  for (const auto& [key, value] : state) {
    if (!key.starts_with(kStatementKeyPrefix)) continue;
    if (is_time_slice_expired()) co_await yield_to_foreground();
    SIDEDB_CO_ASSIGN(WireStatementPointer statement, session_.restore_statement(value));
    SIDEDB_CO_TRY(portals_.add_statement(key.substr(kStatementKeyPrefix.size()), std::move(statement)));
  }
  std::ignore = portals_.take_changed_statement_names();
  is_unnamed_statement_reported_ = portals_.get_statement("").is_ok();
  co_return Ok{};
}

}  // namespace sidedb
