// What the sessions of the primary and of the scan endpoint share: transaction blocks, SET, SHOW, DEALLOCATE, DISCARD.
#pragma once

#include "sql/session/transaction_control.h"

namespace sidedb {

// Every statement of a BaseSession derives from it.
struct ParsedStatement : WireStatement {
  std::shared_ptr<const ParseTree> tree;  // of one statement, unless is_empty

  const ParseNode& get_node() const { return tree->get_statement(0); }
};

// True for the statements that BaseSession executes by itself.
bool is_session_statement(const ParseNode& node);
// For a prepared statement whose result columns have changed with the schema.
Error make_changed_result_error();

class BaseSession : public SessionHandler, private TransactionBackend {
 public:
  explicit BaseSession(SessionContext& connection) : connection_(connection) {}

  Result<std::vector<std::string_view>> split_query(std::string_view sql) final;
  Status bind_portal(Portal& portal) final;
  Task<Result<ExecutionResult>> execute_portal(Portal& portal, ResultWriter& writer) final;
  Task<Status> end_implicit_transaction() final { return transaction_.commit_implicit_transaction(); }
  void fail_transaction(const Error& /*error*/) final { transaction_.fail_transaction(); }
  TransactionStatus get_transaction_status() const final { return transaction_.get_status(); }

 protected:
  // The first step of prepare_statement(), and the only one for an empty or session statement.
  Status parse_statement(std::string_view sql, std::span<const TypeId> parameter_types,
                         ParsedStatement& statement) const;
  Status check_statement_allowed(const ParsedStatement& statement) const;
  void begin_implicit_transaction() { transaction_.begin_implicit_transaction(); }
  SessionContext& get_connection() const { return connection_; }
  TransactionProperties& get_transaction() { return transaction_properties_; }

 private:
  // Runs any statement but a session statement, in an open transaction.
  virtual Task<Result<ExecutionResult>> execute_statement(Portal& portal, ResultWriter& writer) = 0;
  virtual void discard_sequence_values() {}

  Result<ShowResult> read_settings(const PgQuery__VariableShowStmt& statement) const;
  Result<std::unique_ptr<PortalState>> execute_show(const PgQuery__VariableShowStmt& statement) const;
  // These return the command tag.
  Task<Result<std::string_view>> execute_command(const ParseNode& node);
  Result<std::string_view> execute_set(const PgQuery__VariableSetStmt& statement);
  Result<std::string_view> execute_deallocate(std::string_view name);
  Result<std::string_view> execute_discard(PgQuery__DiscardMode target);

  SessionContext& connection_;
  TransactionProperties transaction_properties_;
  TransactionControl transaction_{connection_, transaction_properties_, *this};
};

}  // namespace sidedb
