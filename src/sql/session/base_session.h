// What the sessions of the primary and of the scan endpoint share: transaction blocks, savepoints, settings, prepared
// statements, cursors and COPY TO.
#pragma once

#include "sql/session/statement_runner.h"
#include "sql/session/transaction_control.h"

namespace sidedb {

// True for the statements that BaseSession executes by itself.
bool is_session_statement(const ParseNode& node);
// True for those among them whose parameters or result columns are not the same in every session.
bool depends_on_session(const ParsedStatement& statement);

class BaseSession : public SessionHandler, private TransactionBackend {
 public:
  explicit BaseSession(SessionContext& connection) : connection_(connection) {}

  Result<std::vector<std::string_view>> split_query(std::string_view sql) final;
  Status bind_portal(Portal& portal) override;
  Task<Result<ExecutionResult>> execute_portal(Portal& portal, ResultWriter& writer) final;
  // A query sees the state at its Bind. Its snapshot is taken only when something else is about to happen.
  Task<Status> start_bound_portals() final;
  Task<Status> end_implicit_transaction() final;
  void fail_transaction(const Error& error) override;
  std::optional<int64_t> get_transaction_start() const final { return transaction_.get_start_timestamp(); }
  TransactionStatus get_transaction_status() const final { return transaction_.get_status(); }

 protected:
  // The first step of prepare_statement().
  Status parse_statement(std::string_view sql, std::span<const TypeId> parameter_types,
                         ParsedStatement& statement) const;
  // The second step if depends_on_session().
  Task<Status> describe_statement(ParsedStatement& statement);
  Status check_statement_allowed(const ParsedStatement& statement) const;
  void begin_implicit_transaction() { transaction_.begin_implicit_transaction(); }
  void replace_transaction_by_lost_block() { transaction_.enter_lost_block(); }
  void end_command() { transaction_.end_command(); }
  // Several statements in one Query message count as a transaction block too.
  bool is_in_block() const {
    return is_in_multi_statement_query_ || get_transaction_status() != TransactionStatus::kIdle;
  }
  SessionContext& get_connection() const { return connection_; }
  TransactionProperties& get_transaction() { return transaction_properties_; }

 private:
  // Runs any statement but a session statement, in an open transaction.
  virtual Task<Result<ExecutionResult>> execute_statement(Portal& portal, ResultWriter& writer) = 0;
  // Takes the snapshot of a portal that is bound and has not run. It may leave portal as it is.
  virtual Task<Status> start_portal(Portal& /*portal*/) { co_return Ok{}; }
  // Gives the session's SessionAuthorization the newest roles.
  virtual Task<Status> refresh_authorization() = 0;
  virtual void discard_sequence_values() {}
  virtual void release_advisory_locks() {}
  // An empty channel stands for all.
  virtual Status unlisten(std::string_view /*channel*/) { return Ok{}; }
  virtual Task<Status> discard_temporary_objects() { co_return Ok{}; }
  virtual Task<Result<SqlType>> resolve_type_name(const PgQuery__TypeName& type_name) = 0;

  Task<Result<ExecutionResult>> execute_session_statement(Portal& portal, ResultWriter& writer);
  Result<ShowResult> read_settings(const PgQuery__VariableShowStmt& statement) const;
  Result<std::unique_ptr<PortalState>> execute_show(const PgQuery__VariableShowStmt& statement) const;
  // These return the command tag.
  Result<std::string_view> execute_command(const ParseNode& node);
  Result<std::string_view> execute_set(const PgQuery__VariableSetStmt& statement);
  Result<std::string_view> execute_deallocate(std::string_view name);
  Result<std::string_view> execute_discard(PgQuery__DiscardMode target);

  SessionContext& connection_;
  TransactionProperties transaction_properties_;
  TransactionControl transaction_{connection_, transaction_properties_, *this};
  bool is_in_multi_statement_query_ = false;
  bool is_at_query_start_ = false;  // no statement of the last Query message has run
};

}  // namespace sidedb
