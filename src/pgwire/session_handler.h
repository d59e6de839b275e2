// The interface between the protocol and a SQL endpoint. Everything here belongs to the connection's event loop.
//
//   Parse      prepare_statement()
//   Bind       bind_portal()
//   Execute    execute_portal()
//   Flush      start_bound_portals()
//   Sync       end_implicit_transaction()
//   Query      split_query(); the first three for each statement; end_implicit_transaction()
//
// After any error, its own or the protocol's, the handler gets fail_transaction().
#pragma once

#include <absl/container/inlined_vector.h>

#include "pgwire/backend_messages.h"
#include "pgwire/excluded_row_count.h"
#include "pgwire/read_settings.h"
#include "pgwire/session_settings.h"
#include "pgwire/startup.h"
#include "runtime/computation.h"

namespace sidedb {

enum class TransactionStatus : char { kIdle = 'I', kInTransaction = 'T', kFailed = 'E' };

inline Error make_failed_transaction_error() {
  return {ErrorCode::kInFailedSqlTransaction,
          "current transaction is aborted, commands ignored until end of transaction block"};
}

// Handlers derive from it to attach their plan.
struct WireStatement {
  virtual ~WireStatement() = default;

  std::vector<TypeId> parameter_types;  // all resolved
  bool returns_rows = false;
  std::vector<ResultColumn> columns;
  // The estimated size, while no session's PortalStore counts it. Sessions may share a statement, and the first one
  // that stores it takes the number.
  uint64_t uncounted_bytes = 0;
  bool is_empty = false;  // the text has no statement: it is neither bound nor executed by the handler

  bool has_result_of(const WireStatement& other) const {
    return returns_rows == other.returns_rows && columns == other.columns;
  }
};
using WireStatementPointer = std::shared_ptr<WireStatement>;

// Handlers derive from it to keep the position of a suspended portal.
struct PortalState {
  virtual ~PortalState() = default;

  // Called for a cursor WITH HOLD before its transaction commits. An error fails the transaction.
  virtual Task<Status> prepare_for_commit() { co_return Ok{}; }
  // Of a suspended query.
  virtual ReadSettings list_read_settings() const { return {.may_read_any = true}; }
};

// It is closed at the end of its transaction, unless it is a held cursor, and always before the handler is destroyed.
struct Portal {
  WireStatementPointer statement;
  std::vector<Value> parameters;  // of statement->parameter_types
  std::unique_ptr<PortalState> state;
  bool is_holdable = false;    // it is a cursor that is declared WITH HOLD
  bool is_scrollable = false;  // it is a cursor that is declared with SCROLL
  MemoryCharge parameter_memory;
};

// A parameter of a Bind message. It views the input buffer.
struct RawParameter {
  std::optional<std::string_view> bytes;  // nullopt: NULL
  WireFormat format = WireFormat::kText;
};
using RawParameterList = absl::InlinedVector<RawParameter, 8>;

// The parameters match statement->parameter_types in number but are not validated.
struct PipelinedBind {
  const WireStatement* statement = nullptr;
  RawParameterList parameters;
};

Result<Value> decode_parameter(TypeId type, const RawParameter& parameter, TimeZone time_zone);

constexpr uint64_t kNoRowLimit = std::numeric_limits<uint64_t>::max();

// Takes the rows of one execute_portal() call.
class ResultWriter {
 public:
  virtual ~ResultWriter() = default;

  // The number of rows that this call may still write; kNoRowLimit if the client set no limit.
  virtual uint64_t get_remaining_row_count() const = 0;
  // After an error, such as that of a canceled statement, the row is not written.
  virtual Status write_row(std::span<const Value> values) = 0;
  // For encoding rows elsewhere, and writing them with write_encoded_rows().
  virtual const DataRowEncoder& get_encoder() const = 0;
  // Of the connection that the rows are for.
  virtual ComputationControl& get_computation_control() const = 0;
  virtual void write_encoded_rows(std::string_view messages, uint64_t row_count) = 0;

  // Back-pressure: between rows, if should_flush(), await flush(). It fails if the connection is lost.
  virtual bool should_flush() const = 0;
  virtual Task<Status> flush() = 0;
};

// The content of CommandComplete: {"INSERT 0", 1}, {"SELECT", rows written by this call} or {"BEGIN"}.
struct ExecutionResult {
  std::string_view command;  // must outlive the call: a literal, or owned by the statement
  std::optional<uint64_t> row_count;
  // The row limit was reached. The next Execute calls execute_portal() again, with the same portal.
  bool is_suspended = false;
  // If it is set, the commit may find that this many of row_count are not written after all.
  std::shared_ptr<ExcludedRowCount> excluded_row_count;
};

class PortalStore;

// The connection, as its handler sees it. It outlives the handler.
class SessionContext {
 public:
  virtual ~SessionContext() = default;

  virtual const StartupRequest& get_startup_request() const = 0;
  virtual uint32_t get_process_id() const = 0;
  virtual SessionSettings& get_settings() = 0;
  // severity is kNotice or kWarning. client_min_messages is honoured.
  virtual void send_notice(Severity severity, const Error& notice) = 0;
  virtual PortalStore& get_portals() = 0;
  virtual ComputationControl& get_computation_control() = 0;
  // During execute_portal(), after CopyInResponse: the next CopyData, valid until the next call; nullopt for CopyDone.
  virtual Task<Result<std::optional<std::string_view>>> read_copy_data() = 0;
  // After CopyDone. In the extended protocol, waits for the client's next request, and returns true unless that is Sync
  // or Flush.
  virtual Task<Result<bool>> has_pipelined_request() = 0;
  // For the rest of the current statement. A cancel request still interrupts it.
  virtual void disable_statement_timeout() {}
  // Makes an idle connection call SessionHandler::append_notifications().
  virtual void wake_for_notifications() {}
};

// At most one call is pending, except for interrupt() and, within ResultWriter::flush(), wait_before_write(). All text
// is valid UTF-8. The destructor runs when the connection ends, with no call pending, and must roll back.
class SessionHandler {
 public:
  virtual ~SessionHandler() = default;

  // Returns the statements of a Query message, as views of sql. Empty ones may be included.
  virtual Result<std::vector<std::string_view>> split_query(std::string_view sql) = 0;
  // parameter_types may be incomplete or hold kUnspecified. Several statements in sql are a kSyntaxError.
  virtual Task<Result<WireStatementPointer>> prepare_statement(std::string_view sql,
                                                               std::span<const TypeId> parameter_types) = 0;
  // Called after the parameters are decoded.
  virtual Status bind_portal(Portal& /*portal*/) { return Ok{}; }
  // Not called again for a portal that has completed or failed.
  virtual Task<Result<ExecutionResult>> execute_portal(Portal& portal, ResultWriter& writer) = 0;
  // Takes the snapshots of the portals that are bound and have not run.
  virtual Task<Status> start_bound_portals() { co_return Ok{}; }
  // Commits the statements executed outside a transaction block, if any.
  virtual Task<Status> end_implicit_transaction() = 0;
  // Rolls back an implicit transaction, or marks a transaction block as failed.
  virtual void fail_transaction(const Error& error) = 0;
  // kIdle during an implicit transaction.
  virtual TransactionStatus get_transaction_status() const = 0;
  // The start of the open transaction as a timestamptz, or nullopt if there is none.
  virtual std::optional<int64_t> get_transaction_start() const { return std::nullopt; }
  virtual bool is_listening() const { return false; }
  // Appends a NotificationResponse for each that has arrived, up to about limit_bytes. It is called only between
  // transactions. Returns whether others remain.
  virtual bool append_notifications(std::string& /*output*/, uint64_t /*limit_bytes*/) { return false; }
  // Called periodically while the session waits for a request.
  virtual void release_outdated_state() {}
  // Called periodically, also while a call is pending. An error terminates the connection.
  virtual Status check_may_continue() const { return Ok{}; }

  // Makes the pending call fail soon with error: a cancel request, statement_timeout or a lost connection. It is called
  // only while a call is suspended or in a DetachableSection. clear_interrupt() follows once that call has returned.
  virtual void interrupt(const Error& error) = 0;
  virtual void clear_interrupt() = 0;

  // Awaited before every write to the socket. After an error the connection is closed and nothing more is sent.
  virtual Task<Status> wait_before_write() { co_return Ok{}; }
  // The same for the replies so far, while the handler goes on with later requests. The task may outlive the handler,
  // and covers the earlier ones. nullopt if the next request must wait for the replies.
  virtual std::optional<Task<Status>> make_background_write_wait() { return std::nullopt; }
  // A hint that input has arrived. The session's memory has probably left the processor's cache since its last request,
  // and loading all of it at once is several times faster than one miss after another.
  virtual void prefetch_state() const {}
  // A hint with the Bind messages of a pipeline that has arrived, before the first of them is processed.
  virtual void prefetch_pipeline(std::span<const PipelinedBind> /*binds*/) {}
};

}  // namespace sidedb
