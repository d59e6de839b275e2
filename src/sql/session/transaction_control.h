// The transaction state machine of a session: implicit transactions, transaction blocks, savepoints and failures.
#pragma once

#include "pgwire/portal_store.h"
#include "sql/constraints/foreign_key_queue.h"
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
  // As in EngineSession. A read-only endpoint has nothing to do.
  virtual void create_savepoint() {}
  virtual void roll_back_to_savepoint(size_t /*index*/) {}
  virtual void release_savepoint(size_t /*index*/) {}
};

// kNoActiveSqlTransaction, for a command that needs a transaction block.
Error make_no_block_error(std::string_view command);

class TransactionControl {
 public:
  // properties is set at the start of each transaction. All three must outlive this object.
  TransactionControl(SessionContext& connection, TransactionProperties& properties, TransactionBackend& backend)
      : connection_(connection), portals_(connection.get_portals()), properties_(properties), backend_(backend) {}

  TransactionStatus get_status() const;
  std::optional<int64_t> get_start_timestamp() const;
  TransactionOptions get_options() const {
    return {properties_.isolation_level, properties_.is_read_only, properties_.is_deferrable};
  }
  // kInFailedSqlTransaction in a failed block, unless statement ends it or is ROLLBACK TO.
  Status check_statement_allowed(const ParseNode& statement) const;

  // Starts an implicit transaction, unless a transaction is open.
  void begin_implicit_transaction();
  // For each statement. Those of one Query message are one command, and the first command has the transaction's
  // timestamp.
  void update_statement_timestamp(bool is_new_command);
  // The next statement gets its own timestamp, even if it is the first. Call it when the client receives a reply.
  void end_command() { shares_start_timestamp_ = false; }
  bool has_earlier_statement() const { return statement_count_ > 1; }
  Task<Status> commit_implicit_transaction();
  // Rolls back at once, to the newest savepoint if there is one, releasing the locks. A block stays failed until the
  // client rolls back too.
  void fail_transaction();
  // As RestorableSession::enter_lost_block().
  void enter_lost_block();

  // BEGIN, COMMIT, ROLLBACK or a savepoint command, in an open or failed transaction. Returns the command tag.
  Task<Result<std::string_view>> execute_statement(const PgQuery__TransactionStmt& statement);
  Status apply_options(const TransactionOptions& options);

 private:
  enum class State : uint8_t { kIdle, kImplicit, kInBlock, kFailedBlock };

  struct Savepoint {
    std::string name;
    TransactionProperties properties;
    SessionSettings::Mark settings;
    uint64_t last_portal_number = 0;
    ForeignKeyQueue::Mark foreign_keys;  // if properties has a queue
  };

  Status begin_block(const PgQuery__TransactionStmt& statement);
  // For AND CHAIN.
  void begin_chained_block();
  Result<std::string_view> execute_savepoint_command(const PgQuery__TransactionStmt& statement);
  void roll_back_to_savepoint(size_t index);
  Task<Status> commit_transaction();
  void roll_back_transaction();

  SessionContext& connection_;
  PortalStore& portals_;
  TransactionProperties& properties_;
  TransactionBackend& backend_;
  State state_ = State::kIdle;
  bool is_block_lost_ = false;
  uint64_t statement_count_ = 0;         // of the transaction, the running one included
  bool shares_start_timestamp_ = false;  // the next statement belongs to the command that has begun the transaction
  std::vector<Savepoint> savepoints_;    // while there is one, the backend's transaction is open even in a failed block
};

}  // namespace sidedb
