#include "unit/pgwire/fake_handler.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "runtime/future.h"

namespace sidedb {
namespace {

struct FakeStatement : WireStatement {
  std::vector<std::string> words;
  int64_t row_count = 0;
};

struct RowPosition : PortalState {
  int64_t next_row = 0;
};

class FakeHandler final : public SessionHandler {
 public:
  FakeHandler(SessionContext& context, EventLog& event_log) : context_(context), event_log_(event_log) {}
  ~FakeHandler() override { event_log_.add_event("destroy"); }

  Result<std::vector<std::string_view>> split_query(std::string_view sql) override {
    return std::vector<std::string_view>(absl::StrSplit(sql, ';'));
  }

  Task<Result<WireStatementPointer>> prepare_statement(std::string_view sql, std::span<const TypeId> types) override {
    const auto statement = std::make_shared<FakeStatement>();
    statement->words = absl::StrSplit(sql, ' ', absl::SkipEmpty());
    statement->is_empty = statement->words.empty();
    statement->words.resize(3);
    statement->parameter_types.assign(types.begin(), types.end());
    if (statement->words[0] == "rows" && absl::SimpleAtoi(statement->words[1], &statement->row_count)) {
      statement->columns = {{"number", {TypeId::kBigint}}};
    } else if (statement->words[0] == "echo") {
      for (const TypeId type : types) statement->columns.push_back({"parameter", {type}});
    }
    statement->returns_rows = !statement->columns.empty();
    co_return statement;
  }

  Task<Result<ExecutionResult>> execute_portal(Portal& portal, ResultWriter& writer) override {
    const auto& statement = static_cast<const FakeStatement&>(*portal.statement);
    const std::string& command = statement.words[0];
    event_log_.add_event(command);
    if (command == "commit" || command == "rollback") status_ = TransactionStatus::kIdle;
    if (status_ == TransactionStatus::kFailed) co_return Error{ErrorCode::kInFailedSqlTransaction, "aborted"};
    if (command == "begin") status_ = TransactionStatus::kInTransaction;
    if (command == "rows") co_return co_await write_numbers(portal, statement.row_count, writer);
    if (command == "echo" && statement.returns_rows) SIDEDB_CO_TRY(writer.write_row(portal.parameters));
    if (command == "wait") co_return co_await interrupt_;
    if (command == "set") SIDEDB_CO_TRY(context_.get_settings().set_value(statement.words[1], statement.words[2]));
    if (command == "notice") context_.send_notice(Severity::kNotice, {ErrorCode::kSuccessfulCompletion, "text"});
    if (command == "fail") co_return Error{ErrorCode::kDivisionByZero, "message", "detail", "hint"};
    should_fail_commit_ |= command == "fail_commit";
    should_fail_write_ |= command == "fail_write";
    co_return ExecutionResult{command};
  }

  Task<Status> end_implicit_transaction() override {
    event_log_.add_event("sync");
    if (std::exchange(should_fail_commit_, false)) co_return Error{ErrorCode::kSerializationFailure, "conflict"};
    co_return Ok{};
  }

  void fail_transaction(const Error& error) override {
    event_log_.add_event("error " + format_sqlstate(error.code));
    if (status_ == TransactionStatus::kInTransaction) status_ = TransactionStatus::kFailed;
  }

  TransactionStatus get_transaction_status() const override { return status_; }
  void interrupt(const Error& error) override { interrupt_.set_value(error); }
  void clear_interrupt() override { interrupt_ = {}; }

  Task<Status> wait_before_write() override {
    event_log_.add_event("write");
    if (should_fail_write_) co_return Error{ErrorCode::kNotPrimary, "the lease has expired"};
    co_return Ok{};
  }

  void prefetch_pipeline(std::span<const PipelinedBind> binds) override {
    for (const auto& [statement, parameters] : binds) {
      if (!parameters.empty()) event_log_.add_event(fmt::format("prefetch {}", parameters[0].bytes.value_or("null")));
    }
  }

 private:
  static Task<Result<ExecutionResult>> write_numbers(Portal& portal, int64_t row_count, ResultWriter& writer) {
    if (!portal.state) portal.state = std::make_unique<RowPosition>();
    int64_t& next_row = static_cast<RowPosition&>(*portal.state).next_row;
    const int64_t first_row = next_row;
    while (next_row < row_count && writer.get_remaining_row_count() > 0) {
      SIDEDB_CO_TRY(writer.write_row(std::array{Value::make_integer(next_row++)}));
      if (writer.should_flush()) SIDEDB_CO_TRY(co_await writer.flush());
    }
    co_return ExecutionResult{"SELECT", next_row - first_row, next_row < row_count};
  }

  SessionContext& context_;
  EventLog& event_log_;
  TransactionStatus status_ = TransactionStatus::kIdle;
  Future<Error> interrupt_;
  bool should_fail_commit_ = false;
  bool should_fail_write_ = false;
};

Task<Result<std::unique_ptr<SessionHandler>>> create_fake_handler(SessionContext& context, EventLog& event_log) {
  if (context.get_startup_request().database == "missing")
    co_return Error{ErrorCode::kInvalidCatalogName, "no such database"};
  co_return std::make_unique<FakeHandler>(context, event_log);
}

}  // namespace

void EventLog::add_event(std::string event) {
  const std::scoped_lock lock(mutex_);
  events_.push_back(std::move(event));
  event_added_.notify_all();
}

std::vector<std::string> EventLog::take_events() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(events_, {});
}

bool EventLog::wait_for_event(const std::string& event) {
  std::unique_lock lock(mutex_);
  return event_added_.wait_for(lock, 60s, [&] { return std::ranges::count(events_, event) > 0; });
}

FakeServer::FakeServer()
    : server_({.create_handler = [this](SessionContext& context) { return create_fake_handler(context, event_log_); },
               .first_process_id = kFirstProcessId,
               .process_id_count = kConnectionLimit,
               .maximum_message_bytes = kMaximumMessageBytes}) {
  const std::vector loops = {&environment_->create_event_loop("server-1", Priority::kForeground),
                             &environment_->create_event_loop("server-2", Priority::kForeground)};
  run_synchronously(*loops[0], [&]() -> Task<> {
    std::unique_ptr<Listener> listener = *environment_->get_network().listen(address_);
    address_.port = listener->get_port();
    spawn(accept_connections(std::move(listener), loops, std::bind_front(&WireServer::serve_connection, &server_)));
    co_return;
  });
}

}  // namespace sidedb
