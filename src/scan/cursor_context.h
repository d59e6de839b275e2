// The settings and roles with which a cursor computes its rows: the session's, or a copy from an earlier moment.
#pragma once

#include "pgwire/session_handler.h"
#include "sql/session/sql_statement.h"

namespace sidedb {

// Forwards to the connection, except for the settings after detach_settings().
class CursorContext final : public SessionContext {
 public:
  // Both outlive the context.
  CursorContext(SessionContext& connection, const TransactionProperties& transaction)
      : connection_(connection), session_transaction_(transaction) {}

  // Copies the session's current settings, roles and transaction properties, whose later changes are then ignored.
  void detach_settings();
  // Uses what source uses now.
  void share_settings(const CursorContext& source) { copy_ = source.copy_; }
  const TransactionProperties& get_transaction() const { return copy_ ? copy_->transaction : session_transaction_; }
  // As current_setting().
  Result<std::string> get_setting_value(std::string_view name);

  SessionSettings& get_settings() override { return copy_ ? copy_->settings : connection_.get_settings(); }

  const StartupRequest& get_startup_request() const override { return connection_.get_startup_request(); }
  uint32_t get_process_id() const override { return connection_.get_process_id(); }
  void send_notice(Severity severity, const Error& notice) override { connection_.send_notice(severity, notice); }
  PortalStore& get_portals() override { return connection_.get_portals(); }
  ComputationControl& get_computation_control() override { return connection_.get_computation_control(); }
  Task<Result<std::optional<std::string_view>>> read_copy_data() override { return connection_.read_copy_data(); }
  Task<Result<bool>> has_pipelined_request() override { return connection_.has_pipelined_request(); }

 private:
  struct SessionCopy {
    SessionCopy(MemoryAccount& memory, TransactionProperties current_transaction)
        : settings({}, &memory), transaction(std::move(current_transaction)) {}

    SessionSettings settings;
    const TransactionProperties transaction;
  };

  SessionContext& connection_;
  const TransactionProperties& session_transaction_;
  std::shared_ptr<SessionCopy> copy_;  // null if the context uses the session's settings
};

// Whether the zones always have the same offset and abbreviation, as UTC and Etc/UTC.
bool are_time_zones_equivalent(TimeZone left, TimeZone right);

}  // namespace sidedb
