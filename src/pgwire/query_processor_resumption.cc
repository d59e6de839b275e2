// The part of QueryProcessor that reports a session's progress to its gateway, and continues from such a report.
#include "pgwire/query_processor.h"

namespace sidedb {

Task<Status> QueryProcessor::resume_session(TransactionGate::Permit permit, const SessionResumption& resumption) {
  permit_ = std::move(permit);
  if (reporter_ == nullptr) co_return make_error(ErrorCode::kProtocolViolation, "this endpoint resumes no session");
  SIDEDB_CO_TRY(co_await reporter_->restore_state(resumption.state));
  // The next ReadyForQuery sends all reported parameters, since the client may have those of a lost transaction.
  record_application_name();
  activity_.ready_time = convert_wall_time_to_timestamp(get_environment().get_wall_time());

  progress_ = resumption.progress;
  canceled_offset_ = resumption.canceled_offset;
  const size_t interrupted_bytes =
      std::max(resumption.interrupted_offset, progress_.input_offset) - progress_.input_offset;
  while (channel_.get_unread_input().size() < interrupted_bytes)
    SIDEDB_CO_TRY(co_await channel_.read_input(interrupted_bytes - channel_.get_unread_input().size()));
  interrupted_ = analyze_interrupted_requests(progress_, channel_.get_unread_input().substr(0, interrupted_bytes),
                                              reporter_->get_session(), portals_);
  if (interrupted_.may_have_committed && interrupted_.changes_session) {
    co_return make_error(ErrorCode::kOutcomeUnknown,
                         "terminating connection because the primary changed, and it is unknown whether a transaction "
                         "that changes the session has committed");
  }
  if (progress_.has_bound_begin) co_return make_lost_begin_error();
  is_implicit_transaction_lost_ =
      progress_.transaction == ClientTransaction::kImplicit && !progress_.is_partially_answered;
  if (progress_.transaction >= ClientTransaction::kBlock) enter_lost_block();
  if (progress_.transaction == ClientTransaction::kBlock) block_loss_ = BlockLoss::kUnreported;
  must_fail_next_message_ = progress_.transaction == ClientTransaction::kImplicit || progress_.is_partially_answered;
  is_skipping_until_sync_ = progress_.is_skipping_until_sync;
  co_return Ok{};
}

void QueryProcessor::record_progress(uint64_t input_offset) {
  progress_.input_offset = input_offset;
  if (must_fail_next_message_) return;  // the earlier server's report still holds
  const TransactionStatus status = handler_.get_transaction_status();
  ClientTransaction transaction = ClientTransaction::kNone;
  if (status == TransactionStatus::kInTransaction || block_loss_ == BlockLoss::kUnreported) {
    transaction = ClientTransaction::kBlock;
  } else if (status == TransactionStatus::kFailed) {
    transaction = ClientTransaction::kFailedBlock;
  } else if (has_bound_portal_ && !is_skipping_until_sync_ &&
             (portals_.may_have_runnable_portal() || handler_.get_transaction_start())) {
    transaction = ClientTransaction::kImplicit;
  }
  progress_ = {.input_offset = input_offset,
               .transaction = transaction,
               .has_uncommitted_state =
                   transaction != ClientTransaction::kNone &&
                   (settings_.has_uncommitted_changes() || reporter_->get_session().may_commit_unrestorable_state()),
               .is_skipping_until_sync = is_skipping_until_sync_,
               .may_have_committed = input_offset < interrupted_.end_offset && interrupted_.may_have_committed};
}

void QueryProcessor::report_progress() {
  if (portals_.may_have_runnable_portal()) {
    for (const BoundPortal* bound : portals_.list_idle_portals()) {
      if (!bound->is_runnable) continue;
      const WireStatementPointer& statement = bound->portal.statement;
      if (std::exchange(analyzed_statement_, statement) != statement)
        analyzed_effect_ = get_statement_effect(*statement);
      // The next server will not know what the portal runs.
      progress_.has_uncommitted_state |= analyzed_effect_.changes_session;
      progress_.has_bound_command |= !statement->returns_rows;
      progress_.has_bound_begin |=
          progress_.transaction == ClientTransaction::kImplicit && analyzed_effect_.block == BlockEffect::kBegin;
    }
  } else if (analyzed_statement_) {
    analyzed_statement_ = nullptr;
  }
  reporter_->report_progress(progress_);
}

StatementEffect QueryProcessor::get_statement_effect(const WireStatement& statement) const {
  const RestorableSession& session = reporter_->get_session();
  const std::optional<StatementEffects> effects = session.list_statement_effects(session.get_statement_text(statement));
  return effects && !effects->empty() ? effects->front() : StatementEffect{};
}

Error QueryProcessor::fail_resumed_transaction(Error error) {
  const bool is_in_block = handler_.get_transaction_status() != TransactionStatus::kIdle;
  // Whatever the error is, the earlier server may not have had it.
  const bool hides_outcome = is_interrupted_message() && interrupted_.has_unrepeatable_statement;
  if (hides_outcome) {
    // If the client's BEGIN has failed there too, its later requests have committed by themselves.
    if (!is_in_block) interrupted_.may_have_committed = true;
    error = interrupted_.may_have_committed ? make_unknown_outcome_error() : make_lost_transaction_error();
  } else if (block_loss_ == BlockLoss::kUnreported) {
    error = make_lost_transaction_error();
  }
  handler_.fail_transaction(error);
  if (is_in_block && (hides_outcome || block_loss_ != BlockLoss::kNone)) enter_lost_block();
  return error;
}

Task<Status> QueryProcessor::apply_requested_block_state() {
  const auto state = interrupted_.block_states.find(channel_.get_input_offset());
  if (state == interrupted_.block_states.end() || !interrupted_.has_unrepeatable_statement) co_return Ok{};
  if (state->second == (handler_.get_transaction_status() != TransactionStatus::kIdle)) co_return Ok{};
  if (state->second) {
    enter_lost_block();
    co_return Ok{};
  }
  block_loss_ = BlockLoss::kNone;
  co_return co_await roll_back_block();
}

Status QueryProcessor::check_lost_request_may_fail(FrontendMessage message) {
  // After an error in reply to Sync itself, psycopg takes each later result for that of another request.
  if (message.type == FrontendType::kSync && must_fail_next_message_) {
    const Error error{interrupted_.may_have_committed ? ErrorCode::kOutcomeUnknown : ErrorCode::kAdminShutdown,
                      "terminating connection because the primary changed before the Sync of a pipeline"};
    channel_.close(error);
    return error;
  }
  // The client may have sent requests that rely on a skipped BEGIN, and they would commit by themselves.
  const RestorableSession& session = reporter_->get_session();
  std::string_view sql;
  if (message.type == FrontendType::kQuery) {
    if (const auto query = decode_query(message.body)) sql = *query;
  } else if (message.type == FrontendType::kParse) {
    if (const auto parse = decode_parse(message.body)) sql = parse->sql;
  } else if (BindMessage bind; message.type == FrontendType::kBind && decode_bind(message.body, bind)) {
    if (const auto statement = portals_.get_statement(bind.statement_name))
      sql = session.get_statement_text(***statement);
  }
  if (sql.empty()) return Ok{};
  const std::optional<StatementEffects> effects = session.list_statement_effects(sql);
  if (!effects || std::ranges::count(*effects, BlockEffect::kBegin, &StatementEffect::block) == 0) return Ok{};
  channel_.close(make_lost_begin_error());
  return make_lost_begin_error();
}

Error QueryProcessor::make_lost_begin_error() const {
  return {interrupted_.may_have_committed ? ErrorCode::kOutcomeUnknown : ErrorCode::kAdminShutdown,
          "terminating connection because the primary changed within a request that begins a transaction block"};
}

Status QueryProcessor::apply_pending_cancel(const WireStatement& statement) {
  const StatementEffect effect = get_statement_effect(statement);
  if (effect.is_repeatable || effect.block != BlockEffect::kNone) return Ok{};
  canceled_offset_ = 0;
  return Error{ErrorCode::kQueryCanceled, "canceling statement due to user request"};
}

void QueryProcessor::enter_lost_block() {
  reporter_->get_session().enter_lost_block();
  block_loss_ = BlockLoss::kReported;
}

// COMMIT in a failed block succeeds as a rollback, which most drivers take for a commit. An earlier error does not
// suffice, because drivers discard those of their own statements.
Status QueryProcessor::end_lost_block(const WireStatement& statement) {
  const StatementEffect effect = get_statement_effect(statement);
  if (effect.clears_failure) block_loss_ = BlockLoss::kUnreported;  // the next statement reports the loss again
  if (effect.block == BlockEffect::kNone) return Ok{};
  block_loss_ = effect.is_chained ? BlockLoss::kReported : BlockLoss::kNone;
  if (effect.block != BlockEffect::kRollback) return make_lost_transaction_error();
  if (!effect.is_chained) return Ok{};
  const Error error{
      ErrorCode::kAdminShutdown,
      "terminating connection because the primary changed, and AND CHAIN needs the isolation level of the "
      "lost transaction"};
  channel_.close(error);
  return error;
}

}  // namespace sidedb
