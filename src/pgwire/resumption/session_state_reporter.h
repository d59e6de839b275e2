// Keeps a gateway's copy of a session's state current, and restores a session from such a copy.
#pragma once

#include "pgwire/portal_store.h"
#include "pgwire/resumption/restorable_session.h"
#include "pgwire/resumption/resumption_messages.h"

namespace sidedb {

struct SessionIdentity {
  ClusterId cluster_id;
  RoleId login_role;
  CancelKey cancel_key;
  SettingValues default_settings;
  ObjectId database;
};

// Fails if state is of another cluster.
Result<SessionIdentity> read_session_identity(const SessionStateEntries& state);

// Belongs to the connection's event loop. The constructor's arguments outlive it.
class SessionStateReporter {
 public:
  SessionStateReporter(std::string& output, RestorableSession& session, SessionSettings& settings, PortalStore& portals,
                       const SessionIdentity& identity);

  RestorableSession& get_session() const { return session_; }
  // Call it last before each write. Appends nothing if there is neither output nor progress.
  void report_progress(const SessionProgress& progress);
  // Call it after each statement, while the settings are still those under which that has run.
  void report_changes();
  // The same before a write between two messages. Most unnamed statements are bound by then, and are never reported.
  void report_changes_and_unnamed_statement();
  void record_unnamed_bind() { is_unnamed_statement_bound_ = true; }

  Task<Status> restore_state(const SessionStateEntries& state);

 private:
  void report_entry(std::string_view key, std::optional<std::string> value);
  void report_statement(std::string_view name);
  Status restore_settings(std::string_view value);

  std::string& output_;
  RestorableSession& session_;
  SessionSettings& settings_;
  PortalStore& portals_;
  std::optional<SessionProgress> reported_progress_;
  uint64_t settings_version_ = 0;
  std::string reported_settings_;
  std::string_view reported_unrestorable_state_;
  bool is_unnamed_statement_changed_ = false;
  bool is_unnamed_statement_bound_ = false;
  bool is_unnamed_statement_reported_ = false;
};

}  // namespace sidedb
