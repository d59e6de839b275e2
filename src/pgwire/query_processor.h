// The simple and the extended query protocol: turns a client's messages into calls of its handler.
#pragma once

#include "pgwire/message_channel.h"
#include "pgwire/portal_store.h"
#include "pgwire/resumption/interrupted_requests.h"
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
  // Whether the open block was lost with an earlier server, and whether the client has had an error in it.
  enum class BlockLoss : uint8_t { kNone, kUnreported, kReported };

  // Tells the client if status is a protocol violation or a lack of memory.
  void close_channel(const Status& status);
  // These fail only if the connection must end.
  Task<Status> process_buffered_messages();
  // Between two messages.
  Task<Status> flush_output();
  // Within a Query or an Execute.
  Task<Status> flush_partial_replies();
  Task<Status> write_replies();
  // At the end of a request. If the next one is buffered, it need not wait for the log or the socket.
  bool try_flush_in_background();
  // Returns once input has arrived.
  Task<Status> deliver_notifications();
  Task<Status> write_notification_backlog();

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
  // Sends no reply.
  Task<Status> roll_back_block();
  void record_application_name();
  void record_query_start(std::string_view shown_text);
  void prefetch_state() const;
  void prefetch_pipeline();
  void report_error(Error error);
  void append_ready_for_query();

  // ---- For sessions of a gateway, in query_processor_resumption.cc ----
  // Sets progress_ to the state between two messages, at input_offset.
  void record_progress(uint64_t input_offset);
  void report_progress();
  // Whether an earlier server may have executed the current message.
  bool is_interrupted_message() const { return channel_.get_input_offset() <= interrupted_.end_offset; }
  StatementEffect get_statement_effect(const WireStatement& statement) const;
  // Fails the transaction, and returns the error that the client gets for error.
  Error fail_resumed_transaction(Error error);
  // After an interrupted message has failed or was skipped: opens or ends the block, as that message asked.
  Task<Status> apply_requested_block_state();
  // For a message that fails or is skipped because its implicit transaction is lost: closes the connection if the
  // client could misread the error.
  Status check_lost_request_may_fail(FrontendMessage message);
  Error make_lost_begin_error() const;
  // Fails the first statement before canceled_offset_ that affects more than the session and does not end a block.
  Status apply_pending_cancel(const WireStatement& statement);
  void enter_lost_block();
  // After statement has succeeded in a lost block.
  Status end_lost_block(const WireStatement& statement);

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
  SessionProgress progress_;
  InterruptedRequests interrupted_;
  uint64_t canceled_offset_ = 0;             // as in SessionResumption
  WireStatementPointer analyzed_statement_;  // of a runnable portal, at the last report
  StatementEffect analyzed_effect_;
  BlockLoss block_loss_ = BlockLoss::kNone;
  // An earlier server has left an implicit transaction open, or a reply incomplete.
  bool must_fail_next_message_ = false;
  bool is_implicit_transaction_lost_ = false;  // until the next ReadyForQuery
  bool has_bound_portal_ = false;              // since the last ReadyForQuery
  uint64_t progress_count_ = 0;
  bool is_waiting_for_input_ = false;
  bool is_skipping_until_sync_ = false;
  bool is_processing_execute_ = false;
};

}  // namespace sidedb
