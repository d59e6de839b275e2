#include "sql/executor/execution_context.h"

#include "sql/session/setting_statements.h"

namespace sidedb {

void SessionState::begin_statement() {
  if (!transaction.snapshot_object_id) {
    transaction.snapshot_object_id = engine.get_catalog()->last_object_id;
    if (has_transaction_snapshot(transaction.isolation_level)) transaction.snapshot_catalog = engine.get_catalog();
    engine.set_isolation_level(transaction.isolation_level);
  }
  engine.begin_statement();
}

void SessionState::forget_rolled_back_sequences() {
  if (current_sequence_values.empty()) return;
  const uint32_t last_id = engine.get_catalog()->last_object_id;
  absl::erase_if(current_sequence_values, [&](const auto& entry) { return entry.first.value > last_id; });
}

Status SessionState::check_writable(std::string_view command) const {
  if (!transaction.is_read_only) return Ok{};
  return make_error(ErrorCode::kReadOnlySqlTransaction, "cannot execute {} in a read-only transaction", command);
}

Result<SessionSettings::Setting> SessionState::get_setting(std::string_view name) const {
  return get_session_setting(connection.get_settings(),
                             {transaction.isolation_level, transaction.is_read_only, transaction.is_deferrable}, name);
}

LockTimeoutScope::LockTimeoutScope(SessionState& session) : session_(session) {
  const Duration timeout = session.connection.get_settings().get_lock_timeout();
  if (timeout == Duration::zero()) return;
  timer_.start_timer(timeout, [this] {
    has_expired_ = true;
    session_.engine.interrupt({ErrorCode::kLockNotAvailable, "canceling statement due to lock timeout"});
  });
}

LockTimeoutScope::~LockTimeoutScope() {
  if (has_expired_ && !session_.interruption) session_.engine.clear_interrupt();
}

const TextOptions& ExecutionContext::get_text_options() const {
  return session == nullptr ? sessionless_text_options : session->connection.get_settings().get_text_options();
}

Status ExecutionContext::count_examined_rows(uint64_t row_count) {
  examined_row_count += row_count;
  return check_row_budget(examined_row_count);
}

uint64_t ExecutionContext::get_row_budget() const {
  const uint64_t session_budget = session->connection.get_settings().get_row_budget();
  const uint64_t node_budget = session->settings.statement_row_budget;
  // A scan worker has no budget, although it gets the parameters of an offloaded statement's session.
  return session_budget != 0 && node_budget != UINT64_MAX ? session_budget : node_budget;
}

Status ExecutionContext::check_row_budget(uint64_t row_count) const {
  const uint64_t budget = get_row_budget();
  if (row_count <= budget) return Ok{};
  Error error =
      make_error(ErrorCode::kProgramLimitExceeded, "statement exceeds the primary's row budget of {} rows", budget);
  error.hint = kRowBudgetHint;
  return add_reason(std::move(error), kRowBudgetExceeded);
}

Status ExecutionContext::count_buffered_bytes(uint64_t byte_count) {
  Status status = buffered_memory.add_bytes(session->control.get_memory(), byte_count);
  if (buffered_memory.get_size_bytes() <= session->settings.memory_bytes) return status;
  return make_error(ErrorCode::kOutOfMemory,
                    "statement buffers more than memory_bytes ({}) on the primary; run it on the scan endpoint",
                    session->settings.memory_bytes);
}

Status ExecutionContext::count_result_bytes(const void* expression, uint64_t byte_count) {
  // The key differs from that of the expression's own state.
  auto& counted_bytes = get_node_state<uint64_t>(static_cast<const char*>(expression) + 1);
  buffered_memory.remove_bytes(std::exchange(counted_bytes, byte_count));
  return count_buffered_bytes(byte_count);
}

Task<Status> ExecutionContext::yield_and_check_interruption() const {
  co_await session->yield_statement();
  if (session->interruption) co_return *session->interruption;
  SIDEDB_CO_TRY(session->control.check_status());
  // A row in memory costs far less than one that may have to be fetched.
  constexpr uint64_t kMemoryRowsPerExaminedRow = 100;
  co_return check_row_budget(memory_row_count / kMemoryRowsPerExaminedRow);
}

int64_t get_current_timestamp() { return convert_wall_time_to_timestamp(get_environment().get_wall_time()); }

}  // namespace sidedb
