#include "pgwire/connection.h"

#include "pgwire/message_io.h"

namespace sidedb {
namespace {

constexpr Duration kClientCheckInterval = 200ms;
constexpr uint64_t kChecksPerStatementCount = 5;
// A client that reads this much in each interval will soon have freed the memory of its output.
constexpr uint64_t kMinimumReadBytesPerCheck = uint64_t{2} << 20;

constexpr char kAuthentication = 'R';
constexpr char kBackendKeyData = 'K';
constexpr uint32_t kAuthenticationOk = 0;

}  // namespace

Error make_hand_off_error() { return {kHandOffCode, "this node is no longer the primary"}; }

Connection::Connection(std::unique_ptr<Stream> stream, StartupRequest request, const WireServerOptions& options,
                       MemoryPool& memory, TransactionGate& gate)
    : options_(options),
      gate_(gate),
      request_(std::move(request)),
      control_(memory),
      channel_(std::move(stream), options.maximum_message_bytes, control_.get_memory()),
      settings_(options.setting_definitions, &control_.get_memory()) {}

Task<> Connection::serve_client(Result<CancelKey> key, SessionStart start) {
  check_client();
  if (const Status status = co_await start_session(std::move(key), std::move(start))) {
    co_await processor_->serve_messages();
  } else {
    channel_.close(status.get_error());
  }
  // The handler releases its locks now, however long the last write takes.
  processor_.reset();
  reporter_.reset();
  portals_.close_all_portals();
  portals_.close_all_statements();
  portals_.close_statement("");
  handler_.reset();
  co_await channel_.wait_for_background_tasks();
}

Task<Status> Connection::start_session(Result<CancelKey> key, SessionStart start) {
  SIDEDB_CO_TRY(key);
  process_id_ = key->process_id;
  std::vector<Error> warnings;
  for (const auto& [name, value] : start.default_settings) {
    if (const Status status = settings_.set_startup_value(name, value); !status) warnings.push_back(status.get_error());
  }
  for (const auto& [name, value] : request_.settings) SIDEDB_CO_TRY(settings_.set_startup_value(name, value));
  std::string& output = channel_.get_output();
  const bool is_resumed = start.gateway_request && start.gateway_request->resumption;
  if (!is_resumed) {
    MessageBuilder(output, kAuthentication).add_integer(kAuthenticationOk);
    MessageBuilder(output, kBackendKeyData).add_integer(key->process_id).add_integer(key->secret);
    for (const Error& warning : warnings) send_notice(Severity::kWarning, warning);
  }
  SIDEDB_CO_ASSIGN(handler_, co_await options_.create_handler(*this));
  auto* const session = dynamic_cast<RestorableSession*>(handler_.get());
  if (session != nullptr && start.gateway_request) {
    const SessionIdentity identity{get_environment().log_identity.get_identity().cluster_id,
                                   settings_.get_authorization().get_login_role(), *key, start.default_settings,
                                   start.database};
    reporter_.emplace(output, *session, settings_, portals_, identity);
  }
  channel_.set_input_offset(is_resumed ? start.gateway_request->resumption->progress.input_offset : start.input_offset);
  processor_.emplace(channel_, *handler_, settings_, portals_, control_, gate_, reporter_ ? &*reporter_ : nullptr);
  if (!is_resumed) co_return processor_->start_session(std::move(start.permit));
  co_return co_await processor_->resume_session(std::move(start.permit), *start.gateway_request->resumption);
}

void Connection::cancel_statement() {
  if (processor_)
    processor_->get_monitor().interrupt_statement(
        {ErrorCode::kQueryCanceled, "canceling statement due to user request"});
}

void Connection::terminate(const Error& error) {
  channel_.close(error);
  if (processor_) processor_->get_monitor().interrupt_statement(error);
}

void Connection::hand_off_session() {
  const Error error{ErrorCode::kAdminShutdown, "terminating connection because the primary is changing"};
  if (channel_.is_closed()) return;
  if (!reporter_) return terminate(error);
  if (processor_->is_between_transactions()) return terminate(make_hand_off_error());
  channel_.close();  // which the gateway treats like a crash
  terminate(error);
}

void Connection::append_activity(std::vector<SessionActivity>& sessions) const {
  if (!processor_) return;
  const QueryProcessor::Activity& activity = processor_->get_activity();
  const TransactionStatus status = handler_->get_transaction_status();
  std::string state = status == TransactionStatus::kIdle ? "idle" : "idle in transaction";
  if (status == TransactionStatus::kFailed) state += " (aborted)";
  const bool is_active = !processor_->is_waiting_for_input() || (state == "idle" && handler_->get_transaction_start());
  sessions.push_back(
      {.process_id = process_id_,
       .role = settings_.get_authorization().get_login_role(),
       .database = request_.database,
       .application_name = activity.application_name,
       .session_start = start_timestamp_,
       .transaction_start = handler_->get_transaction_start(),
       .query_start = activity.query_start,
       .state_change = is_active ? activity.query_start.value_or(activity.ready_time) : activity.ready_time,
       .state = is_active ? "active" : state,
       .query = activity.query});
}

bool Connection::accept_signal(const SignalSession& request) {
  if (request.session_start != start_timestamp_) return false;
  if (request.terminates) {
    terminate({ErrorCode::kAdminShutdown, "terminating connection due to administrator command"});
  } else {
    cancel_statement();
  }
  return true;
}

void Connection::send_notice(Severity severity, const Error& notice) {
  const std::string minimum_level = settings_.get_setting("client_min_messages")->value;
  if (minimum_level == "error" || (minimum_level == "warning" && severity == Severity::kNotice)) return;
  append_error_message(channel_.get_output(), severity, notice);
  channel_.charge_output();
}

void Connection::check_client() {
  check_timer_.start_timer(kClientCheckInterval, [this] { check_client(); });
  if (channel_.is_closed()) return terminate({ErrorCode::kConnectionFailure, "connection to client lost"});
  if (!processor_) return;
  const uint64_t progress_count = processor_->get_progress_count();
  if (std::exchange(checked_progress_count_, progress_count) != progress_count || !processor_->is_waiting_for_input()) {
    last_progress_time_ = get_monotonic_time();
  }
  if (processor_->is_waiting_for_input()) {
    handler_->release_outdated_state();
    if (++idle_check_count_ % kChecksPerStatementCount == 0) portals_.charge_uncounted_statements();
  }
  if (processor_->get_monitor().is_running()) channel_.start_background_read();
  if (const Status status = check_timeouts(); !status) terminate(status.get_error());
  if (const Status status = handler_->check_may_continue(); !status) terminate(status.get_error());
  enforce_memory_revocation();
}

void Connection::enforce_memory_revocation() {
  MemoryAccount& memory = control_.get_memory();
  const bool is_revoked = memory.confirm_revocation();
  const bool was_revoked = std::exchange(was_revoked_, is_revoked);
  const uint64_t output_bytes = channel_.get_written_large_output_bytes();
  const bool is_reading =
      output_bytes - std::exchange(checked_output_bytes_, output_bytes) >= kMinimumReadBytesPerCheck;
  if (!is_revoked) return;
  processor_->get_monitor().interrupt_statement(memory.make_revocation_error());
  // A session that waits for its client cannot release anything by failing a statement.
  if (was_revoked && !is_reading && channel_.is_waiting_for_client()) terminate(memory.make_revocation_error());
}

Status Connection::check_timeouts() const {
  const auto exceeds_timeout = [](Duration elapsed_time, Duration timeout) {
    return timeout > Duration::zero() && elapsed_time >= timeout;
  };
  const Duration idle_time = get_monotonic_time() - last_progress_time_;
  const bool is_in_block = handler_->get_transaction_status() != TransactionStatus::kIdle;
  const std::optional<int64_t> start = handler_->get_transaction_start();
  const int64_t now = convert_wall_time_to_timestamp(get_environment().get_wall_time());
  if (start && exceeds_timeout((now - *start) * 1us, settings_.get_transaction_timeout())) {
    return Error{ErrorCode::kTransactionTimeout, "terminating connection due to transaction timeout"};
  }
  if (is_in_block && exceeds_timeout(idle_time, settings_.get_idle_in_transaction_timeout())) {
    return Error{ErrorCode::kIdleInTransactionSessionTimeout,
                 "terminating connection due to idle-in-transaction timeout"};
  }
  if (!is_in_block && !start && exceeds_timeout(idle_time, settings_.get_idle_session_timeout())) {
    return Error{ErrorCode::kIdleSessionTimeout, "terminating connection due to idle-session timeout"};
  }
  return Ok{};
}

}  // namespace sidedb
