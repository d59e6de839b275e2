#include "sql/session/transaction_control.h"

namespace sidedb {
namespace {

bool is_begin(const PgQuery__TransactionStmt& statement) {
  return statement.kind == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_BEGIN ||
         statement.kind == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_START;
}

}  // namespace

TransactionStatus TransactionControl::get_status() const {
  if (state_ == State::kFailedBlock) return TransactionStatus::kFailed;
  return state_ == State::kInBlock ? TransactionStatus::kInTransaction : TransactionStatus::kIdle;
}

Status TransactionControl::check_statement_allowed(const ParseNode& statement) const {
  if (state_ != State::kFailedBlock) return Ok{};
  if (statement.node_case == PG_QUERY__NODE__NODE_TRANSACTION_STMT && !is_begin(*statement.transaction_stmt))
    return Ok{};
  return Error{ErrorCode::kInFailedSqlTransaction,
               "current transaction is aborted, commands ignored until end of transaction block"};
}

void TransactionControl::begin_implicit_transaction() {
  if (state_ != State::kIdle) return;
  state_ = State::kImplicit;
  const SessionSettings& settings = connection_.get_settings();
  properties_ = {*parse_isolation_level(settings.get_default_isolation()), settings.is_default_read_only(),
                 get_current_timestamp()};
  backend_.begin_transaction();
}

Task<Status> TransactionControl::commit_implicit_transaction() {
  if (state_ != State::kImplicit) co_return Ok{};
  co_return co_await commit_transaction();
}

void TransactionControl::fail_transaction() {
  const bool is_in_block = get_status() != TransactionStatus::kIdle;
  roll_back_transaction();
  if (is_in_block) state_ = State::kFailedBlock;
}

Task<Result<std::string_view>> TransactionControl::execute_statement(const PgQuery__TransactionStmt& statement) {
  if (statement.kind >= PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_PREPARE) {
    co_return make_unsupported_error("two-phase commit");
  }
  if (statement.kind >= PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_SAVEPOINT)
    co_return make_unsupported_error("SAVEPOINT");
  if (statement.chain != 0) co_return make_unsupported_error("AND CHAIN");
  if (is_begin(statement)) {
    SIDEDB_CO_TRY(begin_block(statement));
    co_return statement.kind == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_BEGIN ? "BEGIN" : "START TRANSACTION";
  }
  if (state_ == State::kImplicit) {
    connection_.send_notice(Severity::kWarning,
                            {ErrorCode::kNoActiveSqlTransaction, "there is no transaction in progress"});
  }
  if (statement.kind == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_COMMIT && state_ != State::kFailedBlock) {
    SIDEDB_CO_TRY(co_await commit_transaction());
    co_return "COMMIT";
  }
  roll_back_transaction();
  co_return "ROLLBACK";
}

Status TransactionControl::begin_block(const PgQuery__TransactionStmt& statement) {
  if (state_ == State::kInBlock) {
    connection_.send_notice(Severity::kWarning,
                            {ErrorCode::kActiveSqlTransaction, "there is already a transaction in progress"});
  }
  SIDEDB_ASSIGN(const TransactionOptions options, read_transaction_options(SIDEDB_NODE_LIST(statement, options)));
  SIDEDB_TRY(apply_options(options));
  state_ = State::kInBlock;
  return Ok{};
}

Status TransactionControl::apply_options(const TransactionOptions& options) {
  const IsolationLevel isolation_level = options.isolation_level.value_or(properties_.isolation_level);
  const bool is_read_only = options.is_read_only.value_or(properties_.is_read_only);
  if (properties_.snapshot_object_id && isolation_level != properties_.isolation_level) {
    return Error{ErrorCode::kActiveSqlTransaction, "SET TRANSACTION ISOLATION LEVEL must be called before any query"};
  }
  if (properties_.snapshot_object_id && properties_.is_read_only && !is_read_only) {
    return Error{ErrorCode::kActiveSqlTransaction, "transaction read-write mode must be set before any query"};
  }
  properties_.isolation_level = isolation_level;
  properties_.is_read_only = is_read_only;
  return Ok{};
}

Task<Status> TransactionControl::commit_transaction() {
  state_ = State::kIdle;
  const Status status = co_await backend_.commit_transaction();
  SessionSettings& settings = connection_.get_settings();
  status ? settings.commit_changes() : settings.roll_back_changes();
  co_return status;
}

void TransactionControl::roll_back_transaction() {
  if (state_ == State::kImplicit || state_ == State::kInBlock) {
    backend_.roll_back_transaction();
    connection_.get_settings().roll_back_changes();
  }
  state_ = State::kIdle;
}

}  // namespace sidedb
