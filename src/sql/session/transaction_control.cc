#include "sql/session/transaction_control.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumSavepointCount = 250'000;

bool is_begin(const PgQuery__TransactionStmt& statement) {
  return statement.kind == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_BEGIN ||
         statement.kind == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_START;
}

bool is_savepoint_command(const PgQuery__TransactionStmt& statement) {
  return statement.kind >= PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_SAVEPOINT &&
         statement.kind < PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_PREPARE;
}

bool recovers_from_failure(const PgQuery__TransactionStmt& statement) {
  return statement.kind == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_COMMIT ||
         statement.kind == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK ||
         statement.kind == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK_TO;
}

}  // namespace

Error make_no_block_error(std::string_view command) {
  return make_error(ErrorCode::kNoActiveSqlTransaction, "{} can only be used in transaction blocks", command);
}

std::optional<int64_t> TransactionControl::get_start_timestamp() const {
  const bool is_open = state_ == State::kImplicit || state_ == State::kInBlock || !savepoints_.empty() ||
                       (properties_.foreign_key_queue && properties_.foreign_key_queue->is_checking_commit());
  return is_open ? std::optional(properties_.start_timestamp) : std::nullopt;
}

TransactionStatus TransactionControl::get_status() const {
  if (state_ == State::kFailedBlock) return TransactionStatus::kFailed;
  return state_ == State::kInBlock ? TransactionStatus::kInTransaction : TransactionStatus::kIdle;
}

Status TransactionControl::check_statement_allowed(const ParseNode& statement) const {
  if (state_ != State::kFailedBlock) return Ok{};
  if (statement.node_case == PG_QUERY__NODE__NODE_TRANSACTION_STMT &&
      (recovers_from_failure(*statement.transaction_stmt) ||
       (is_block_lost_ && is_savepoint_command(*statement.transaction_stmt))))
    return Ok{};
  return make_failed_transaction_error();
}

void TransactionControl::begin_implicit_transaction() {
  if (state_ != State::kIdle) return;
  state_ = State::kImplicit;
  const SessionSettings& settings = connection_.get_settings();
  properties_ = {*parse_isolation_level(settings.get_default_isolation()), settings.is_default_read_only(),
                 get_current_timestamp()};
  properties_.is_deferrable = settings.is_default_deferrable();
  statement_count_ = 0;
  shares_start_timestamp_ = true;
  backend_.begin_transaction();
}

void TransactionControl::update_statement_timestamp(bool is_new_command) {
  ++statement_count_;
  if (!std::exchange(shares_start_timestamp_, false) && is_new_command)
    properties_.statement_timestamp = get_current_timestamp();
}

Task<Status> TransactionControl::commit_implicit_transaction() {
  if (state_ != State::kImplicit) co_return Ok{};
  co_return co_await commit_transaction();
}

void TransactionControl::fail_transaction() {
  const bool is_in_block = get_status() != TransactionStatus::kIdle;
  savepoints_.empty() ? roll_back_transaction() : roll_back_to_savepoint(savepoints_.size() - 1);
  if (is_in_block) state_ = State::kFailedBlock;
}

void TransactionControl::enter_lost_block() {
  roll_back_transaction();
  state_ = State::kFailedBlock;
  is_block_lost_ = true;
}

Task<Result<std::string_view>> TransactionControl::execute_statement(const PgQuery__TransactionStmt& statement) {
  if (statement.kind >= PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_PREPARE) {
    co_return make_unsupported_error("two-phase commit");
  }
  if (is_savepoint_command(statement)) co_return execute_savepoint_command(statement);
  if (is_begin(statement)) {
    SIDEDB_CO_TRY(begin_block(statement));
    co_return statement.kind == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_BEGIN ? "BEGIN" : "START TRANSACTION";
  }
  if (state_ == State::kImplicit) {
    if (statement.chain != 0) co_return make_no_block_error("AND CHAIN");
    connection_.send_notice(Severity::kWarning,
                            {ErrorCode::kNoActiveSqlTransaction, "there is no transaction in progress"});
  }
  is_block_lost_ = false;
  const bool commits =
      statement.kind == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_COMMIT && state_ != State::kFailedBlock;
  if (commits) {
    SIDEDB_CO_TRY(co_await commit_transaction());
  } else {
    roll_back_transaction();
  }
  portals_.close_transaction_portals();
  if (statement.chain != 0) begin_chained_block();
  co_return commits ? "COMMIT" : "ROLLBACK";
}

void TransactionControl::begin_chained_block() {
  const TransactionOptions options = get_options();
  begin_implicit_transaction();
  SIDEDB_CHECK(apply_options(options));
  end_command();
  state_ = State::kInBlock;
}

Result<std::string_view> TransactionControl::execute_savepoint_command(const PgQuery__TransactionStmt& statement) {
  if (state_ == State::kImplicit) return make_no_block_error("a savepoint");
  const std::string_view name = statement.savepoint_name;
  if (statement.kind == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_SAVEPOINT) {
    if (is_block_lost_) return "SAVEPOINT";
    if (savepoints_.size() == kMaximumSavepointCount) {
      return make_error(ErrorCode::kProgramLimitExceeded,
                        "a transaction cannot have more than {} unreleased savepoints", kMaximumSavepointCount);
    }
    SessionSettings::Mark settings = connection_.get_settings().get_mark();
    SIDEDB_TRY(connection_.get_computation_control().get_memory().check_status());
    backend_.create_savepoint();
    if (properties_.isolation_level == IsolationLevel::kSerializable) {
      if (!properties_.foreign_key_queue) properties_.foreign_key_queue = std::make_shared<ForeignKeyQueue>();
      properties_.foreign_key_queue->set_has_serializable_savepoint(true);
    }
    savepoints_.push_back({std::string(name), properties_, std::move(settings), portals_.get_last_portal_number()});
    if (properties_.foreign_key_queue) savepoints_.back().foreign_keys = properties_.foreign_key_queue->get_mark();
    return "SAVEPOINT";
  }
  if (is_block_lost_)
    return statement.kind == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_RELEASE ? "RELEASE" : "ROLLBACK";
  const auto newest = std::ranges::find(savepoints_.rbegin(), savepoints_.rend(), name, &Savepoint::name);
  if (newest == savepoints_.rend()) {
    return make_error(ErrorCode::kInvalidSavepointSpecification, "savepoint \"{}\" does not exist", name);
  }
  const size_t index = savepoints_.rend() - newest - 1;
  if (statement.kind == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_RELEASE) {
    properties_.is_read_only = newest->properties.is_read_only;
    backend_.release_savepoint(index);
    savepoints_.resize(index);
    if (savepoints_.empty() && properties_.foreign_key_queue)
      properties_.foreign_key_queue->set_has_serializable_savepoint(false);
    return "RELEASE";
  }
  portals_.close_portals_after(newest->last_portal_number);
  roll_back_to_savepoint(index);
  state_ = State::kInBlock;
  return "ROLLBACK";
}

void TransactionControl::roll_back_to_savepoint(size_t index) {
  savepoints_.resize(index + 1);
  Savepoint& savepoint = savepoints_.back();
  backend_.roll_back_to_savepoint(index);
  connection_.get_settings().roll_back_to_mark(savepoint.settings);
  savepoint.properties.snapshot_object_id = properties_.snapshot_object_id;  // the snapshot stays
  savepoint.properties.statement_timestamp = properties_.statement_timestamp;
  properties_ = savepoint.properties;
  if (properties_.foreign_key_queue) properties_.foreign_key_queue->roll_back_to_mark(savepoint.foreign_keys);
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
  const bool has_started = properties_.snapshot_object_id || !savepoints_.empty();
  if (has_started && isolation_level != properties_.isolation_level) {
    return Error{ErrorCode::kActiveSqlTransaction,
                 "SET TRANSACTION ISOLATION LEVEL must be called before any query or savepoint"};
  }
  if (has_started && properties_.is_read_only && !is_read_only) {
    return Error{ErrorCode::kActiveSqlTransaction,
                 "transaction read-write mode must be set before any query or savepoint"};
  }
  if (has_started && options.is_deferrable) {
    return Error{ErrorCode::kActiveSqlTransaction,
                 "SET TRANSACTION [NOT] DEFERRABLE must be called before any query or savepoint"};
  }
  properties_.is_deferrable = options.is_deferrable.value_or(properties_.is_deferrable);
  properties_.isolation_level = isolation_level;
  properties_.is_read_only = is_read_only;
  return Ok{};
}

Task<Status> TransactionControl::commit_transaction() {
  // As in PostgreSQL, it covers neither held cursors nor deferred checks.
  connection_.disable_statement_timeout();
  if (portals_.may_have_runnable_portal()) {
    const Status cursor_status = co_await portals_.prepare_for_commit();
    if (!cursor_status) roll_back_transaction();
    SIDEDB_CO_TRY(cursor_status);
  }
  state_ = State::kIdle;
  savepoints_ = std::vector<Savepoint>();
  const Status status = co_await backend_.commit_transaction();
  portals_.end_transaction(status.is_ok());
  SessionSettings& settings = connection_.get_settings();
  status ? settings.commit_changes() : settings.roll_back_changes();
  co_return status;
}

void TransactionControl::roll_back_transaction() {
  if (get_start_timestamp()) {
    savepoints_ = std::vector<Savepoint>();
    backend_.roll_back_transaction();
    portals_.end_transaction(/*is_committed=*/false);
    connection_.get_settings().roll_back_changes();
  }
  state_ = State::kIdle;
}

}  // namespace sidedb
