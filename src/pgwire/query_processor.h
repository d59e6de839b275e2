// The simple and the extended query protocol: turns a client's messages into calls of its handler.
#pragma once

#include "pgwire/message_channel.h"
#include "pgwire/portal_store.h"
#include "pgwire/statement_monitor.h"

namespace sidedb {

// It belongs to the connection's event loop. Its constructor's arguments outlive it.
class QueryProcessor {
 public:
  QueryProcessor(MessageChannel& channel, SessionHandler& handler, SessionSettings& settings, PortalStore& portals,
                 ComputationControl& control)
      : channel_(channel),
        handler_(handler),
        settings_(settings),
        portals_(portals),
        control_(control),
        monitor_(handler, control) {}

  // Sends ReadyForQuery, then serves messages until it has closed the channel or finds it closed.
  Task<> serve_messages();

  // As those of SessionContext.
  Task<Result<std::optional<std::string_view>>> read_copy_data();
  Task<Result<bool>> has_pipelined_request();

  StatementMonitor& get_monitor() { return monitor_; }
  // It grows with every read and every message: an unchanged value means that the connection has been waiting.
  uint64_t get_progress_count() const { return progress_count_; }
  bool is_waiting_for_input() const { return is_waiting_for_input_; }

 private:
  class PortalWriter;

  // Tells the client if status is a protocol violation or a lack of memory.
  void close_channel(const Status& status);
  // These fail only if the connection must end.
  Task<Status> process_buffered_messages();
  Task<Status> flush_output();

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
  void prefetch_state() const;
  void prefetch_pipeline();
  void report_error(const Error& error);
  void append_ready_for_query();

  MessageChannel& channel_;
  SessionHandler& handler_;
  SessionSettings& settings_;
  PortalStore& portals_;
  ComputationControl& control_;
  StatementMonitor monitor_;
  uint64_t progress_count_ = 0;
  bool is_waiting_for_input_ = false;
  bool is_skipping_until_sync_ = false;
  bool is_processing_execute_ = false;
};

}  // namespace sidedb
