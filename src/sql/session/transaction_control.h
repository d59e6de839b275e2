// The transaction state machine of a session: implicit transactions, transaction blocks and failed blocks.
#pragma once

#include "sql/executor/execution_context.h"
#include "sql/session/setting_statements.h"

namespace sidedb {

// What an endpoint does at the boundaries of a transaction.
class TransactionBackend {
 public:
  virtual ~TransactionBackend() = default;

  virtual void begin_transaction() = 0;
  // The transaction has ended, whatever the result.
  virtual Task<Status> commit_transaction() = 0;
  virtual void roll_back_transaction() = 0;
};

class TransactionControl {
 public:
  // properties is set at the start of each transaction. All three must outlive this object.
  TransactionControl(SessionContext& connection, TransactionProperties& properties, TransactionBackend& backend)
      : connection_(connection), properties_(properties), backend_(backend) {}

  TransactionStatus get_status() const;
  TransactionOptions get_options() const { return {properties_.isolation_level, properties_.is_read_only}; }
  // kInFailedSqlTransaction in a failed block, unless statement ends it.
  Status check_statement_allowed(const ParseNode& statement) const;

  // Starts an implicit transaction, unless a transaction is open.
  void begin_implicit_transaction();
  Task<Status> commit_implicit_transaction();
  // Rolls back at once, releasing the locks. A block stays failed until the client ends it.
  void fail_transaction();

  // BEGIN, COMMIT or ROLLBACK, in an open or failed transaction. Returns the command tag.
  Task<Result<std::string_view>> execute_statement(const PgQuery__TransactionStmt& statement);
  Status apply_options(const TransactionOptions& options);

 private:
  enum class State : uint8_t { kIdle, kImplicit, kInBlock, kFailedBlock };

  Status begin_block(const PgQuery__TransactionStmt& statement);
  Task<Status> commit_transaction();
  void roll_back_transaction();

  SessionContext& connection_;
  TransactionProperties& properties_;
  TransactionBackend& backend_;
  State state_ = State::kIdle;
};

}  // namespace sidedb
