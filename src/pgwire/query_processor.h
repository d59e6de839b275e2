// The simple and the extended query protocol: turns a client's messages into calls of its handler.
#pragma once

#include "pgwire/message_channel.h"
#include "pgwire/portal_store.h"
#include "pgwire/resumption/session_state_reporter.h"
#include "pgwire/statement_monitor.h"
#include "pgwire/transaction_gate.h"

namespace sidedb {

// It belongs to the connection's event loop. Its constructor's arguments outlive it.
class QueryProcessor {
 public:
  // For pg_stat_activity. The times are timestamptz values.
  struct Activity {
    std::string application_name;
    std::string query;
    std::optional<int64_t> query_start;
    int64_t ready_time = 0;  // of the last ReadyForQuery
  };

  // reporter may be null.
  QueryProcessor(MessageChannel& channel, SessionHandler& handler, SessionSettings& settings, PortalStore& portals,
                 ComputationControl& control, TransactionGate& gate, SessionStateReporter* reporter)
      : channel_(channel),
        handler_(handler),
        settings_(settings),
        portals_(portals),
        control_(control),
        gate_(gate),
        reporter_(reporter),
        monitor_(handler, control) {}

  // One of these precedes serve_messages(). permit is that of the login.
  Status start_session(TransactionGate::Permit permit);
  Task<Status> resume_session(TransactionGate::Permit permit, const SessionResumption& resumption);
  // Serves messages until it has closed the channel or finds it closed.
  Task<> serve_messages();

  // As those of SessionContext.
  Task<Result<std::optional<std::string_view>>> read_copy_data();
  Task<Result<bool>> has_pipelined_request();

  const Activity& get_activity() const { return activity_; }
  StatementMonitor& get_monitor() { return monitor_; }
  // It grows with every read and every message: an unchanged value means that the connection has been waiting.
  uint64_t get_progress_count() const { return progress_count_; }
  bool is_waiting_for_input() const { return is_waiting_for_input_; }
  // No message has been processed since the last ReadyForQuery, which was sent outside a transaction.
  bool is_between_transactions() const { return !permit_; }

 private:
  class PortalWriter;
  // Whether the open transaction was lost with an earlier server, and whether the client knows that.
  enum class TransactionLoss : uint8_t { kNone, kUnreported, kReported };

  // Tells the client if status is a protocol violation or a lack of memory.
  void close_channel(const Status& status);
  // These fail only if the connection must end.
  Task<Status> process_buffered_messages();
  Task<Status> flush_output();
  // At the end of a request. If the next one is buffered, it need not wait for the log or the socket.
  bool try_flush_in_background();
  // Returns once input has arrived.
  Task<Status> deliver_notifications();

  // An error of these is reported to the client.
  Task<Status> process_query(std::string_view body);
  Task<Status> end_implicit_transaction();
  Task<Status> process_parse(std::string_view body);
  Status process_bind(std::string_view body);
  Status process_describe(std::string_view body);
  Task<Status> process_execute(std::string_view body);
  Status process_close(std::string_view body);
  Task<Status> process_flush();

  Result<std::vector<std::string_view>> split_query(std::string_view sql);
  Task<Result<WireStatementPointer>> prepare_statement(std::string_view sql, std::span<const TypeId> parameter_types);
  Result<BoundPortal*> open_portal(const BindMessage& message, const WireStatementPointer& statement);
  Task<Status> execute_portal(BoundPortal& bound, uint64_t row_limit, bool ends_implicit_transaction);
  void record_query_start(std::string_view shown_text);
  void prefetch_state() const;
  void prefetch_pipeline();
  // These two tell the client of a TransactionLoss::kUnreported that would otherwise cause no error.
  bool is_lost_implicit_transaction() const;
  Status end_lost_block(const WireStatement& statement);
  void report_error(Error error);
  void append_ready_for_query();

  MessageChannel& channel_;
  SessionHandler& handler_;
  SessionSettings& settings_;
  PortalStore& portals_;
  ComputationControl& control_;
  TransactionGate& gate_;
  SessionStateReporter* reporter_;
  StatementMonitor monitor_;
  Activity activity_;
  TransactionGate::Permit permit_;
  TransactionLoss loss_ = TransactionLoss::kNone;
  uint64_t progress_count_ = 0;
  bool is_waiting_for_input_ = false;
  bool is_skipping_until_sync_ = false;
  bool is_processing_execute_ = false;
};

}  // namespace sidedb
