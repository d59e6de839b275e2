// One client connection after its startup packet. It belongs to one event loop.
#pragma once

#include "pgwire/client_startup.h"
#include "pgwire/query_processor.h"
#include "pgwire/wire_server.h"
#include "protocol/session_messages.h"

namespace sidedb {

// Has kHandOffCode.
Error make_hand_off_error();

struct SessionStart {
  std::optional<GatewayRequest> gateway_request;
  TransactionGate::Permit permit;  // for the login
  SettingValues default_settings;  // of the role and the database, at the first login
  ObjectId database;
  uint64_t input_offset = 0;  // as in SessionProgress
};

class Connection final : public SessionContext {
 public:
  // options, memory and gate outlive the connection.
  Connection(std::unique_ptr<Stream> stream, StartupRequest request, const WireServerOptions& options,
             MemoryPool& memory, TransactionGate& gate);

  // Completes the startup and serves queries until the connection ends. An error in key refuses the connection.
  Task<> serve_client(Result<CancelKey> key, SessionStart start);
  void cancel_statement();
  void terminate(const Error& error);
  // See WireServer::hand_off_connections().
  void hand_off_session();
  // Appends nothing while the session starts or ends.
  void append_activity(std::vector<SessionActivity>& sessions) const;
  bool accept_signal(const SignalSession& request);

  const StartupRequest& get_startup_request() const override { return request_; }
  uint32_t get_process_id() const override { return process_id_; }
  SessionSettings& get_settings() override { return settings_; }
  void send_notice(Severity severity, const Error& notice) override;
  PortalStore& get_portals() override { return portals_; }
  ComputationControl& get_computation_control() override { return control_; }
  Task<Result<std::optional<std::string_view>>> read_copy_data() override { return processor_->read_copy_data(); }
  Task<Result<bool>> has_pipelined_request() override { return processor_->has_pipelined_request(); }
  void disable_statement_timeout() override { processor_->get_monitor().disable_timeout(); }
  void wake_for_notifications() override { channel_.request_wakeup(); }

 private:
  Task<Status> start_session(Result<CancelKey> key, SessionStart start);
  // Periodic, so that detecting a disconnected or idle client costs nothing per message.
  void check_client();
  Status check_timeouts() const;
  // Makes a session whose memory account is revoked release its memory.
  void enforce_memory_revocation();

  const WireServerOptions& options_;
  TransactionGate& gate_;
  const StartupRequest request_;
  uint32_t process_id_ = 0;
  const int64_t start_timestamp_ = convert_wall_time_to_timestamp(get_environment().get_wall_time());
  ComputationControl control_;
  MessageChannel channel_;
  SessionSettings settings_;
  std::unique_ptr<SessionHandler> handler_;
  PortalStore portals_{control_};                 // destroyed before handler_
  std::optional<SessionStateReporter> reporter_;  // if a gateway can resume the session
  std::optional<QueryProcessor> processor_;
  ScopedTimer check_timer_;
  uint64_t checked_progress_count_ = 0;
  uint64_t idle_check_count_ = 0;
  uint64_t checked_output_bytes_ = 0;
  bool was_revoked_ = false;                             // at the previous check_client()
  TimePoint last_progress_time_ = get_monotonic_time();  // as seen by check_client()
};

}  // namespace sidedb
