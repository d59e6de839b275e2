// Runs the query of a statement whose session is on the primary.
#pragma once

#include "pgwire/portal_store.h"
#include "protocol/offload_messages.h"
#include "scan/query_execution.h"

namespace sidedb {

constexpr Duration kDisconnectCheckInterval = 20ms;

// Belongs to the event loop of services. It stands in for the client's connection.
class OffloadedStatement final : private SessionContext {
 public:
  // The statement is interrupted once is_disconnected() holds.
  OffloadedStatement(const ScanServices& services, DisconnectCheck is_disconnected);

  // kFeatureNotSupported, also from execute_query(), means that only the primary can run the query.
  Task<Status> prepare_query(OffloadedQuery query);
  // The same for a query that no session has sent. It has the default settings.
  Task<Status> prepare_administrator_query(std::string text, Lsn lsn);
  std::span<const ResultColumn> get_columns() const { return statement_->columns; }
  Task<Status> execute_query(ResultWriter& writer);
  void interrupt(const Error& error);

  const Catalog& get_catalog() const { return tables_->get_catalog(); }
  SessionSettings& get_settings() override { return settings_; }
  ComputationControl& get_computation_control() override { return control_; }

 private:
  const StartupRequest& get_startup_request() const override { return startup_request_; }
  uint32_t get_process_id() const override { return process_id_; }
  void send_notice(Severity /*severity*/, const Error& /*notice*/) override {}
  PortalStore& get_portals() override { return portals_; }
  Task<Result<std::optional<std::string_view>>> read_copy_data() override { co_return std::nullopt; }
  Task<Result<bool>> has_pipelined_request() override { co_return false; }

  void watch_connection();
  Status restore_session(const SessionDescription& session);

  const DisconnectCheck is_disconnected_;
  ComputationControl control_;
  SessionSettings settings_;
  PortalStore portals_{control_};
  StartupRequest startup_request_;
  uint32_t process_id_ = 0;
  TransactionProperties transaction_;
  QueryContext context_;
  QueryExecution execution_{context_};
  SnapshotPointer tables_;
  const std::shared_ptr<ScanStatement> statement_ = std::make_shared<ScanStatement>();
  Portal portal_{statement_};
  ScopedTimer connection_timer_;
};

}  // namespace sidedb
