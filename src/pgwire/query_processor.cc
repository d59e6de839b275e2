#include "pgwire/query_processor.h"

#include "common/memory_prefetch.h"
#include "pgwire/message_io.h"

namespace sidedb {
namespace {

constexpr char kParseComplete = '1';
constexpr char kBindComplete = '2';
constexpr char kCloseComplete = '3';
constexpr char kEmptyQueryResponse = 'I';
constexpr char kNoData = 'n';
constexpr char kParameterDescription = 't';
constexpr char kParameterStatus = 'S';
constexpr char kPortalSuspended = 's';
constexpr char kReadyForQuery = 'Z';

constexpr size_t kMaximumPrefetchCount = 64;
constexpr size_t kTypicalPipelineLength = 8;
// Thousands of listeners can have the same notifications, so each buffers only a part of them.
constexpr uint64_t kNotificationChunkBytes = uint64_t{16} << 10;
// Covers a full backlog. The limit keeps a continuous stream from delaying ReadyForQuery forever.
constexpr size_t kMaximumChunksBeforeReady = 4096;

// Ends at a character boundary.
std::string_view truncate_shown_text(std::string_view text) {
  constexpr size_t kMaximumShownBytes = 1023;
  size_t size = std::min(text.size(), kMaximumShownBytes);
  while (size < text.size() && (text[size] & 0xc0) == 0x80) --size;
  return text.substr(0, size);
}

// The messages that ReadyForQuery answers.
bool ends_request(FrontendType type) {
  return type == FrontendType::kSync || type == FrontendType::kQuery || type == FrontendType::kFunctionCall;
}

// After an error in the extended protocol, these are ignored until Sync.
bool is_skippable(FrontendType type) {
  return std::string_view("BCDEFPQ").find(static_cast<char>(type)) != std::string_view::npos;
}

void append_result_description(std::string& output, const WireStatement& statement,
                               std::span<const WireFormat> formats) {
  if (statement.returns_rows) return append_row_description(output, statement.columns, formats);
  append_empty_message(output, kNoData);
}

void append_parameter_description(std::string& output, std::span<const TypeId> types) {
  MessageBuilder message(output, kParameterDescription);
  message.add_integer<uint16_t>(types.size());
  for (const TypeId type : types) message.add_integer(static_cast<uint32_t>(type));
}

}  // namespace

class QueryProcessor::PortalWriter final : public ResultWriter {
 public:
  PortalWriter(QueryProcessor& processor, const BoundPortal& bound, uint64_t row_limit)
      : processor_(processor),
        encoder_{bound.portal.statement->columns, bound.result_formats, processor.settings_.get_text_options()},
        remaining_row_count_(row_limit) {}

  uint64_t get_remaining_row_count() const override { return remaining_row_count_; }
  const DataRowEncoder& get_encoder() const override { return encoder_; }
  ComputationControl& get_computation_control() const override { return processor_.control_; }
  bool should_flush() const override { return processor_.channel_.is_output_full(); }

  Status write_row(std::span<const Value> values) override {
    count_rows(1);
    const Computation computation(processor_.control_);
    return encoder_.append_row(processor_.channel_.get_output(), values);
  }

  void write_encoded_rows(std::string_view messages, uint64_t row_count) override {
    count_rows(row_count);
    const DetachableSection section(messages.size());
    processor_.channel_.get_output() += messages;
  }

  Task<Status> flush() override {
    SIDEDB_CO_TRY(co_await processor_.flush_partial_replies());
    co_await yield_to_foreground();  // writes to a fast client never suspend
    co_return processor_.monitor_.check_interrupt();
  }

 private:
  void count_rows(uint64_t row_count) {
    SIDEDB_CHECK(row_count <= remaining_row_count_);
    if (remaining_row_count_ != kNoRowLimit) remaining_row_count_ -= row_count;
  }

  QueryProcessor& processor_;
  const DataRowEncoder encoder_;
  uint64_t remaining_row_count_;
};

Status QueryProcessor::start_session(TransactionGate::Permit permit) {
  permit_ = std::move(permit);
  append_ready_for_query();
  return Ok{};
}

Task<Status> QueryProcessor::roll_back_block() {
  BoundPortal bound;
  SIDEDB_CO_ASSIGN(bound.portal.statement, co_await handler_.prepare_statement("ROLLBACK", {}));
  PortalWriter writer(*this, bound, kNoRowLimit);
  SIDEDB_CO_TRY(co_await handler_.execute_portal(bound.portal, writer));
  co_return Ok{};
}

Task<> QueryProcessor::serve_messages() {
  Status status = co_await flush_output();
  if (block_loss_ == BlockLoss::kNone && !must_fail_next_message_ && !is_skipping_until_sync_) permit_.reset();
  if (status) status = co_await process_buffered_messages();  // those that resume_session() has read
  while (status && !channel_.is_closed()) {
    is_waiting_for_input_ = true;
    if (is_between_transactions() && handler_.is_listening()) status = co_await deliver_notifications();
    if (status) status = co_await channel_.read_input();
    is_waiting_for_input_ = false;
    ++progress_count_;
    if (status) status = co_await process_buffered_messages();
  }
  close_channel(status);
}

Task<Status> QueryProcessor::deliver_notifications() {
  while (true) {
    const bool has_input = co_await channel_.wait_for_input();
    if (has_input) co_return Ok{};
    handler_.append_notifications(channel_.get_output(), kNotificationChunkBytes);
    SIDEDB_CO_TRY(co_await flush_output());
  }
}

Task<Status> QueryProcessor::write_notification_backlog() {
  if (handler_.get_transaction_status() != TransactionStatus::kIdle) co_return Ok{};
  for (size_t i = 0; i < kMaximumChunksBeforeReady; ++i) {
    if (!handler_.append_notifications(channel_.get_output(), kNotificationChunkBytes)) break;
    SIDEDB_CO_TRY(co_await flush_partial_replies());
    co_await yield_to_foreground();
  }
  co_return Ok{};
}

void QueryProcessor::close_channel(const Status& status) {
  if (channel_.is_closed()) return;
  const bool is_reported = status.has_error(ErrorCode::kProtocolViolation) || status.has_error(ErrorCode::kOutOfMemory);
  channel_.close(is_reported ? std::optional(status.get_error()) : std::nullopt);
}

Task<Status> QueryProcessor::process_buffered_messages() {
  prefetch_state();
  prefetch_pipeline();
  while (const std::optional<FrontendMessage> message = channel_.take_message()) {
    if (is_time_slice_expired()) [[unlikely]]
      co_await yield_to_foreground();
    const bool is_answered = is_skippable(message->type) || ends_request(message->type);
    if (!permit_ && is_answered) permit_ = gate_.try_acquire_permit();
    // After a message has been dropped at the closed gate, a Flush must not report it as answered.
    if (!permit_ && (is_answered || gate_.is_closed())) [[unlikely]] {
      permit_ = co_await gate_.acquire_permit();
      if (!permit_) break;  // Connection::hand_off_session() follows
    }
    if (channel_.is_closed()) break;
    ++progress_count_;
    const auto [type, body] = *message;
    if (is_implicit_transaction_lost_) [[unlikely]]
      SIDEDB_CO_TRY(check_lost_request_may_fail(*message));
    if (is_skipping_until_sync_ && is_skippable(type)) {
      if (is_interrupted_message()) SIDEDB_CO_TRY(co_await apply_requested_block_state());
      continue;
    }
    is_processing_execute_ = type == FrontendType::kExecute;
    if (reporter_ != nullptr && (is_processing_execute_ || type == FrontendType::kQuery))
      record_progress(channel_.get_input_offset() - kMessageHeaderBytes - body.size());
    Status status = Ok{};
    const bool must_fail = is_answered && std::exchange(must_fail_next_message_, false);
    if (must_fail) [[unlikely]] {
      status = make_lost_transaction_error();
    } else {
      switch (type) {
        case FrontendType::kBind:
          status = process_bind(body);
          break;
        case FrontendType::kDescribe:
          status = process_describe(body);
          break;
        case FrontendType::kExecute:
          status = co_await process_execute(body);
          break;
        case FrontendType::kSync:
          status = co_await end_implicit_transaction();
          break;
        case FrontendType::kParse:
          status = co_await process_parse(body);
          break;
        case FrontendType::kQuery:
          status = co_await process_query(body);
          break;
        case FrontendType::kClose:
          status = process_close(body);
          break;
        case FrontendType::kFunctionCall:
          status = make_error(ErrorCode::kFeatureNotSupported, "the function call protocol is not supported");
          break;
        case FrontendType::kTerminate:
          channel_.close();
          co_return Ok{};
        case FrontendType::kFlush:
          status = co_await process_flush();
          break;
        case FrontendType::kCopyData:  // a client may still send these after a COPY has failed
        case FrontendType::kCopyDone:
        case FrontendType::kCopyFail:
          break;
        default:
          co_return make_error(ErrorCode::kProtocolViolation, "invalid frontend message type {}",
                               static_cast<uint8_t>(type));
      }
    }
    if (!status) {
      report_error(status.get_error());
      if (is_interrupted_message()) SIDEDB_CO_TRY(co_await apply_requested_block_state());
    }
    if (ends_request(type) && handler_.is_listening()) [[unlikely]]
      SIDEDB_CO_TRY(co_await write_notification_backlog());
    if (ends_request(type)) append_ready_for_query();
    // The permit stays until the replies have been sent.
    if (ends_request(type) && try_flush_in_background()) continue;
    // A gateway counts the rest of a failed COPY as pending until it learns that it has been read.
    const bool ends_input = reporter_ != nullptr && !is_answered && channel_.get_unread_input().empty();
    if (ends_request(type) || type == FrontendType::kFlush || channel_.is_output_full() || ends_input || must_fail)
      SIDEDB_CO_TRY(co_await flush_output());
    if (ends_request(type) && handler_.get_transaction_status() == TransactionStatus::kIdle) permit_.reset();
  }
  co_return Ok{};
}

bool QueryProcessor::try_flush_in_background() {
  std::string_view input = channel_.get_unread_input();
  if (input.empty() || channel_.is_closed() || !channel_.can_write_in_background()) return false;
  // The next request must be complete, so that a flush follows without further input.
  for (std::optional<FrontendMessage> message; !message || !ends_request(message->type);) {
    message = split_message(input);
    if (!message || !(is_skippable(message->type) || ends_request(message->type))) return false;
  }
  std::optional<Task<Status>> wait = handler_.make_background_write_wait();
  if (!wait) return false;
  if (reporter_ != nullptr) {
    reporter_->report_changes_and_unnamed_statement();
    record_progress(channel_.get_input_offset());
    report_progress();
  }
  channel_.write_output_in_background(*std::move(wait));
  return true;
}

Task<Status> QueryProcessor::flush_output() {
  if (reporter_ != nullptr) {
    reporter_->report_changes_and_unnamed_statement();
    record_progress(channel_.get_input_offset());
  }
  return write_replies();
}

Task<Status> QueryProcessor::flush_partial_replies() {
  progress_.is_partially_answered = true;
  return write_replies();
}

Task<Status> QueryProcessor::write_replies() {
  if (reporter_ != nullptr) report_progress();
  if (channel_.get_output().empty()) co_return Ok{};
  channel_.charge_output();
  if (!channel_.is_closed()) {
    if (const Status status = co_await handler_.wait_before_write(); !status) {
      channel_.close();
      co_return status;
    }
  }
  co_return co_await channel_.write_output();
}

Task<Result<std::optional<std::string_view>>> QueryProcessor::read_copy_data() {
  channel_.set_receiving_copy_data(true);
  if (!std::exchange(progress_.is_copying, true) || !channel_.get_output().empty())
    SIDEDB_CO_TRY(co_await flush_partial_replies());
  while (true) {
    if (is_time_slice_expired()) co_await yield_to_foreground();
    const std::optional<FrontendMessage> message = channel_.take_message();
    if (!message) {
      const Status status = co_await channel_.read_input();
      if (!status) close_channel(status);
      SIDEDB_CO_TRY(status);
      continue;
    }
    if (message->type == FrontendType::kFlush || message->type == FrontendType::kSync) continue;
    SIDEDB_CO_TRY(monitor_.check_interrupt());
    if (message->type == FrontendType::kCopyData) co_return message->body;
    channel_.set_receiving_copy_data(false);
    if (message->type == FrontendType::kCopyDone) co_return std::nullopt;
    if (message->type == FrontendType::kCopyFail) {
      SIDEDB_CO_ASSIGN(const std::string_view cause, decode_query(message->body));
      co_return make_error(ErrorCode::kQueryCanceled, "COPY from stdin failed: {}", cause);
    }
    const Error error =
        make_error(ErrorCode::kProtocolViolation, "unexpected message type {:#04x} during COPY from stdin",
                   static_cast<uint8_t>(message->type));
    close_channel(error);
    co_return error;
  }
}

Task<Result<bool>> QueryProcessor::has_pipelined_request() {
  if (!is_processing_execute_) co_return false;
  for (size_t offset = 0;;) {
    std::string_view input = channel_.get_unread_input().substr(offset);
    if (!input.empty()) {
      const auto type = static_cast<FrontendType>(input.front());
      if (type == FrontendType::kSync || type == FrontendType::kFlush) co_return false;
      if (type != FrontendType::kClose && type != FrontendType::kDescribe) co_return true;
    }
    if (split_message(input)) {
      offset = channel_.get_unread_input().size() - input.size();
      continue;
    }
    if (constexpr size_t kMaximumLookaheadBytes = 1024; channel_.get_unread_input().size() > kMaximumLookaheadBytes) {
      co_return true;
    }
    const Status status = co_await channel_.read_input();
    if (!status) close_channel(status);
    SIDEDB_CO_TRY(status);
  }
}

Task<Status> QueryProcessor::process_query(std::string_view body) {
  SIDEDB_CO_ASSIGN(const std::string_view sql, decode_query(body));
  portals_.close_statement("");
  SIDEDB_CO_ASSIGN(const std::vector<std::string_view> statements, split_query(sql));
  // COPY FROM STDIN reads further input, which overwrites sql.
  std::string script;
  MemoryCharge script_memory;
  if (statements.size() > 1) {
    SIDEDB_CO_TRY(script_memory.add_bytes(control_.get_memory(), sql.size() + std::span(statements).size_bytes()));
    const DetachableSection section(sql.size());
    script = sql;
  }
  bool has_result = false;
  bool has_ended_transaction = false;
  for (size_t i = 0; i < statements.size() && !channel_.is_closed(); ++i) {
    if (i > 0 && is_time_slice_expired()) co_await yield_to_foreground();
    const std::string_view text =
        i == 0 ? statements[0]
               : std::string_view(script).substr(statements[i].data() - sql.data(), statements[i].size());
    SIDEDB_CO_ASSIGN(const WireStatementPointer statement, co_await prepare_statement(text, {}));
    if (statement->is_empty) continue;
    MemoryCharge statement_memory;
    SIDEDB_CO_TRY(statement_memory.add_bytes(control_.get_memory(), statement->uncounted_bytes));
    if (!statement->parameter_types.empty())
      co_return make_error(ErrorCode::kUndefinedParameter, "there is no parameter ${}",
                           statement->parameter_types.size());
    SIDEDB_CO_ASSIGN(BoundPortal* const bound, open_portal({}, statement));
    if (statement->returns_rows) append_row_description(channel_.get_output(), statement->columns, {});
    has_result = true;
    has_ended_transaction = i + 1 == statements.size();
    SIDEDB_CO_TRY(co_await execute_portal(*bound, kNoRowLimit, has_ended_transaction));
    portals_.close_portal("");
    if (channel_.is_output_full() && !has_ended_transaction) SIDEDB_CO_TRY(co_await flush_partial_replies());
  }
  if (!has_result) append_empty_message(channel_.get_output(), kEmptyQueryResponse);
  if (has_ended_transaction || channel_.is_closed()) co_return Ok{};
  co_return co_await end_implicit_transaction();
}

// Deferred checks may wait for locks. As in PostgreSQL, a cancel request ends that, but statement_timeout does not.
Task<Status> QueryProcessor::end_implicit_transaction() {
  monitor_.begin_statement(Duration::zero());
  Status status = co_await handler_.end_implicit_transaction();
  monitor_.end_statement();
  co_return status;
}

Task<Status> QueryProcessor::process_parse(std::string_view body) {
  SIDEDB_CO_ASSIGN(const ParseMessage message, decode_parse(body));
  SIDEDB_CO_TRY(portals_.reserve_statement_name(message.statement_name));
  SIDEDB_CO_ASSIGN(WireStatementPointer statement, co_await prepare_statement(message.sql, message.parameter_types));
  SIDEDB_CO_TRY(portals_.add_statement(message.statement_name, std::move(statement), activity_.query));
  if (reporter_ != nullptr) reporter_->report_changes();
  append_empty_message(channel_.get_output(), kParseComplete);
  co_return Ok{};
}

Status QueryProcessor::process_bind(std::string_view body) {
  BindMessage message;
  SIDEDB_TRY(decode_bind(body, message));
  SIDEDB_ASSIGN(const WireStatementPointer* statement, portals_.get_statement(message.statement_name));
  record_query_start(portals_.get_shown_text(message.statement_name));
  SIDEDB_TRY(open_portal(message, *statement));
  has_bound_portal_ = true;
  if (reporter_ != nullptr && message.statement_name.empty()) reporter_->record_unnamed_bind();
  append_empty_message(channel_.get_output(), kBindComplete);
  return Ok{};
}

Status QueryProcessor::process_describe(std::string_view body) {
  SIDEDB_ASSIGN(const TargetMessage target, decode_target(body));
  if (target.is_portal) {
    SIDEDB_ASSIGN(const BoundPortal* bound, portals_.get_portal(target.name));
    append_result_description(channel_.get_output(), *bound->portal.statement, bound->result_formats);
  } else {
    SIDEDB_ASSIGN(const WireStatementPointer* statement, portals_.get_statement(target.name));
    if ((*statement)->returns_rows) {  // it fails like Bind if DDL has changed the result columns
      Portal portal{.statement = *statement};
      SIDEDB_TRY(handler_.bind_portal(portal));
    }
    append_parameter_description(channel_.get_output(), (*statement)->parameter_types);
    append_result_description(channel_.get_output(), **statement, {});
  }
  return Ok{};
}

Task<Status> QueryProcessor::process_execute(std::string_view body) {
  SIDEDB_CO_ASSIGN(const ExecuteMessage message, decode_execute(body));
  SIDEDB_CO_ASSIGN(BoundPortal* const bound, portals_.get_portal(message.portal_name));
  if (bound->portal.statement->is_empty) {
    append_empty_message(channel_.get_output(), kEmptyQueryResponse);
  } else if (bound->is_runnable) {
    co_return co_await execute_portal(*bound, message.row_limit, false);
  } else if (handler_.get_transaction_status() == TransactionStatus::kFailed) {
    co_return make_failed_transaction_error();
  } else if (bound->completed_command) {
    append_command_complete(channel_.get_output(), *bound->completed_command, 0);
  } else {
    co_return make_error(ErrorCode::kObjectNotInPrerequisiteState, "portal \"{}\" cannot be run", message.portal_name);
  }
  co_return Ok{};
}

Status QueryProcessor::process_close(std::string_view body) {
  SIDEDB_ASSIGN(const TargetMessage target, decode_target(body));
  if (target.is_portal) {
    portals_.close_portal(target.name);
  } else {
    portals_.close_statement(target.name);
  }
  append_empty_message(channel_.get_output(), kCloseComplete);
  return Ok{};
}

Task<Status> QueryProcessor::process_flush() {
  if (is_skipping_until_sync_ || !portals_.may_have_runnable_portal()) co_return Ok{};
  monitor_.begin_statement(settings_.get_statement_timeout());
  const Status status = co_await handler_.start_bound_portals();
  monitor_.end_statement();
  co_return status;
}

Result<std::vector<std::string_view>> QueryProcessor::split_query(std::string_view sql) {
  if (sql.size() < DetachableSection::kMinimumBytes) return handler_.split_query(sql);
  monitor_.begin_statement(settings_.get_statement_timeout());
  Result<std::vector<std::string_view>> statements = handler_.split_query(sql);
  if (const Status status = monitor_.check_interrupt(); !status) statements = status.get_error();
  monitor_.end_statement();
  return statements;
}

Task<Result<WireStatementPointer>> QueryProcessor::prepare_statement(std::string_view sql,
                                                                     std::span<const TypeId> parameter_types) {
  monitor_.begin_statement(settings_.get_statement_timeout());
  record_query_start(truncate_shown_text(sql));
  Result<WireStatementPointer> statement = co_await handler_.prepare_statement(sql, parameter_types);
  if (const Status status = monitor_.check_interrupt(); statement && !status) statement = status.get_error();
  monitor_.end_statement();
  co_return statement;
}

Result<BoundPortal*> QueryProcessor::open_portal(const BindMessage& message, const WireStatementPointer& statement) {
  SIDEDB_ASSIGN(BoundPortal* const bound, portals_.open_portal(message, statement, settings_.get_time_zone()));
  if (statement->is_empty) return bound;
  monitor_.begin_statement(settings_.get_statement_timeout());  // the handler may plan the statement again
  Status status = handler_.bind_portal(bound->portal);
  if (status) status = monitor_.check_interrupt();
  monitor_.end_statement();
  if (!status) {
    portals_.close_portal(message.portal_name);
    return status.get_error();
  }
  return bound;
}

// An implicit transaction commits before its last CommandComplete, so that a client sees success or failure, not both.
Task<Status> QueryProcessor::execute_portal(BoundPortal& bound, uint64_t row_limit, bool ends_implicit_transaction) {
  if (is_interrupted_message() && !get_statement_effect(*bound.portal.statement).is_repeatable) [[unlikely]]
    co_return make_lost_transaction_error();
  if (channel_.get_input_offset() <= canceled_offset_) [[unlikely]]
    SIDEDB_CO_TRY(apply_pending_cancel(*bound.portal.statement));
  const bool was_in_block = handler_.get_transaction_status() != TransactionStatus::kIdle;
  PortalWriter writer(*this, bound, row_limit);
  monitor_.begin_statement(settings_.get_statement_timeout());
  bound.is_executing = true;
  const Result<ExecutionResult> result = co_await handler_.execute_portal(bound.portal, writer);
  bound.is_executing = false;
  monitor_.end_statement();
  bound.is_runnable = result && result->is_suspended;
  SIDEDB_CO_TRY(result);
  if (block_loss_ != BlockLoss::kNone) [[unlikely]]
    SIDEDB_CO_TRY(end_lost_block(*bound.portal.statement));
  if (reporter_ != nullptr) reporter_->report_changes();
  bound.executed_row_count += result->row_count.value_or(0);
  if (result->is_suspended) {
    append_empty_message(channel_.get_output(), kPortalSuspended);
    co_return Ok{};
  }
  if (bound.portal.statement->returns_rows) bound.completed_command = result->command;
  // Only the commit knows the row count of a large write, so it does not wait for the Sync that follows.
  if (result->excluded_row_count && is_processing_execute_ && !was_in_block) [[unlikely]] {
    SIDEDB_CO_ASSIGN(const bool has_request, co_await has_pipelined_request());
    ends_implicit_transaction =
        !has_request && static_cast<FrontendType>(channel_.get_unread_input().front()) == FrontendType::kSync;
  }
  if (ends_implicit_transaction && !channel_.is_closed()) SIDEDB_CO_TRY(co_await end_implicit_transaction());
  append_command_complete(
      channel_.get_output(), result->command,
      result->excluded_row_count ? *result->row_count - result->excluded_row_count->report_count() : result->row_count);
  if (was_in_block && handler_.get_transaction_status() == TransactionStatus::kIdle)
    portals_.close_transaction_portals();
  co_return Ok{};
}

void QueryProcessor::record_application_name() {
  activity_.application_name = truncate_shown_text(settings_.get_setting("application_name")->value);
}

void QueryProcessor::record_query_start(std::string_view shown_text) {
  activity_.query = shown_text;
  activity_.query_start = convert_wall_time_to_timestamp(get_environment().get_wall_time());
}

void QueryProcessor::prefetch_state() const {
  prefetch_object(this);
  prefetch_object(&settings_);
  prefetch_object(&portals_);
  prefetch_buffer(channel_.get_output());
  handler_.prefetch_state();
  portals_.prefetch_contents();
}

// Input is read only when no complete message is left, so each message is visited once.
void QueryProcessor::prefetch_pipeline() {
  if (is_skipping_until_sync_) return;
  absl::InlinedVector<std::string_view, kMaximumPrefetchCount> bind_bodies;
  std::string_view input = channel_.get_unread_input();
  while (const std::optional<FrontendMessage> message = split_message(input)) {
    // A later Bind could name the statement that this Parse creates.
    if (message->type == FrontendType::kParse || bind_bodies.size() == kMaximumPrefetchCount) break;
    if (message->type == FrontendType::kBind) bind_bodies.push_back(message->body);
  }
  if (bind_bodies.size() < 2) return;
  absl::InlinedVector<PipelinedBind, kTypicalPipelineLength> binds;
  for (const std::string_view body : bind_bodies) {
    BindMessage message;
    if (!decode_bind(body, message)) break;
    const Result<const WireStatementPointer*> pointer = portals_.get_statement(message.statement_name);
    if (!pointer) break;
    const WireStatement& statement = ***pointer;
    if (!statement.is_empty && statement.parameter_types.size() == message.parameters.size())
      binds.emplace_back(&statement, std::move(message.parameters));
  }
  handler_.prefetch_pipeline(binds);
}

void QueryProcessor::report_error(Error error) {
  if (block_loss_ != BlockLoss::kNone || is_interrupted_message()) {
    error = fail_resumed_transaction(std::move(error));
  } else {
    handler_.fail_transaction(error);
  }
  append_error_message(channel_.get_output(), Severity::kError, error);
  is_skipping_until_sync_ = true;
}

void QueryProcessor::append_ready_for_query() {
  channel_.set_receiving_copy_data(false);
  is_skipping_until_sync_ = false;
  is_implicit_transaction_lost_ = false;
  has_bound_portal_ = false;
  // A lost block counts as failed only once the client has had an error.
  const TransactionStatus status =
      block_loss_ == BlockLoss::kUnreported ? TransactionStatus::kInTransaction : handler_.get_transaction_status();
  if (status == TransactionStatus::kIdle) portals_.close_transaction_portals();
  for (const SessionSettings::Setting& setting : settings_.take_unreported_settings()) {
    MessageBuilder(channel_.get_output(), kParameterStatus).add_string(setting.name).add_string(setting.value);
    if (setting.name == "application_name") record_application_name();
  }
  activity_.ready_time = convert_wall_time_to_timestamp(get_environment().get_wall_time());
  MessageBuilder(channel_.get_output(), kReadyForQuery).add_integer(static_cast<char>(status));
}

}  // namespace sidedb
