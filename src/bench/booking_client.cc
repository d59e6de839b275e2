#include "bench/booking_client.h"

#include <absl/container/inlined_vector.h>
#include <poll.h>
#include <sys/prctl.h>

#include "bench/booking_transactions.h"
#include "bench/parallel.h"
#include "runtime/thread_priority.h"

namespace sidedb {
namespace {

constexpr double kRatePerThread = 8'000;
// A transaction that has not ended this long after its arrival fails, which bounds the client's queue.
constexpr double kTransactionTimeoutSeconds = 30;
constexpr double kReconnectIntervalSeconds = 0.05;

// A connection in libpq's pipeline mode, with at most one transaction.
struct PipelineConnection {
  SqlConnection connection;
  BookingTransaction transaction;
  std::vector<StatementCall> calls;
  size_t sent_count = 0;
  size_t answered_count = 0;
  std::optional<Error> error;
};

Result<std::unique_ptr<PipelineConnection>> open_connection(const std::string& url) {
  SIDEDB_ASSIGN(SqlConnection connection, SqlConnection::connect(url));
  for (const BookingStatement& statement : list_booking_statements()) {
    const PgResult result(PQprepare(connection.get_handle(), statement.name, statement.sql, 0, nullptr));
    if (PQresultStatus(result.get()) != PGRES_COMMAND_OK) return connection.get_error(result.get());
  }
  PQenterPipelineMode(connection.get_handle());
  return std::make_unique<PipelineConnection>(std::move(connection));
}

// A failure to send shows as a broken connection on the next read.
void send_calls(PipelineConnection& pipeline, size_t call_count) {
  for (const StatementCall& call : std::span(pipeline.calls).subspan(pipeline.sent_count, call_count)) {
    absl::InlinedVector<std::string, 4> texts;
    absl::InlinedVector<const char*, 4> values;
    for (const uint64_t argument : call.arguments) texts.push_back(std::to_string(argument));
    for (const std::string& text : texts) values.push_back(text.c_str());
    PQsendQueryPrepared(pipeline.connection.get_handle(), call.statement->name, static_cast<int>(values.size()),
                        values.data(), nullptr, nullptr, 0);
  }
  pipeline.sent_count += call_count;
  PQpipelineSync(pipeline.connection.get_handle());
}

}  // namespace

// One thread's share of the arrivals and connections.
class BookingClient::Worker {
 public:
  Worker(BookingClient& client, BookingClientOptions options)
      : client_(client), night_(client.night_), options_(std::move(options)), workload_(night_) {}

  Status open_connections() {
    while (idle_.size() + busy_.size() < options_.connection_count) {
      SIDEDB_ASSIGN(auto pipeline, open_connection(options_.url));
      idle_.push_back(std::move(pipeline));
    }
    return Ok{};
  }

  void run(const std::stop_token& stop_token) {
    prctl(PR_SET_TIMERSLACK, 1000);
    // The analysts' checks share this process, and must not delay arrivals.
    set_thread_priority(Priority::kInteractive);
    double next_arrival = night_.get_time();
    double next_reconnect = 0;
    while (!stop_token.stop_requested() || !waiting_.empty() || !busy_.empty()) {
      const double now = night_.get_time();
      for (; next_arrival <= now && !stop_token.stop_requested();
           next_arrival += workload_.draw_arrival_gap(options_.rate)) {
        waiting_.emplace_back(workload_.draw_transaction()).record.scheduled_time = next_arrival;
      }
      if (now >= next_reconnect && !open_connections()) next_reconnect = now + kReconnectIntervalSeconds;
      start_waiting_transactions(now);
      receive_results(stop_token.stop_requested()
                          ? kReconnectIntervalSeconds
                          : std::min(next_arrival - night_.get_time(), kReconnectIntervalSeconds));
    }
  }

  TransactionHistory history;

 private:
  void start_waiting_transactions(double now) {
    for (; !waiting_.empty(); waiting_.pop_front()) {
      BookingTransaction& transaction = waiting_.front();
      if (now - transaction.record.scheduled_time > kTransactionTimeoutSeconds) {
        end_transaction(transaction.record, TransactionOutcome::kFailed, "no connection became free");
        continue;
      }
      if (idle_.empty()) return;
      transaction.refresh_count_before_start = night_.acknowledged_writes.get_totals().refresh_count;
      transaction.record.sent_time = night_.get_time();
      night_.sent_writes.add_transaction(transaction.record);
      PipelineConnection& pipeline = *busy_.emplace_back(std::move(idle_.back()));
      idle_.pop_back();
      pipeline.transaction = transaction;
      pipeline.calls = list_statement_calls(transaction);
      pipeline.sent_count = pipeline.answered_count = 0;
      send_calls(pipeline, options_.is_interactive ? 1 : pipeline.calls.size());
    }
  }

  void receive_results(double timeout_seconds) {
    descriptors_.clear();
    for (const auto& pipeline : busy_) descriptors_.push_back({PQsocket(pipeline->connection.get_handle()), POLLIN, 0});
    const timespec timeout{0, static_cast<long>(std::max(timeout_seconds, 0.0) * 1e9)};
    ppoll(descriptors_.data(), descriptors_.size(), &timeout, nullptr);

    const double oldest_allowed_arrival = night_.get_time() - kTransactionTimeoutSeconds;
    for (size_t i = busy_.size(); i-- > 0;) {
      PipelineConnection& pipeline = *busy_[i];
      TransactionRecord& record = pipeline.transaction.record;
      const bool has_ended = descriptors_[i].revents != 0 && read_results(pipeline);
      if (has_ended && !pipeline.error) {
        end_transaction(record, TransactionOutcome::kCommitted, "");
        idle_.push_back(std::move(busy_[i]));
      } else if (has_ended) {
        // The connection is closed, which also rolls the transaction back.
        end_transaction(record, TransactionOutcome::kFailed, pipeline.error->message);
      } else if (PQstatus(pipeline.connection.get_handle()) == CONNECTION_BAD) {
        end_transaction(record, TransactionOutcome::kUnknown, pipeline.connection.get_error().message);
        idle_.clear();  // they lead to the same server
      } else if (record.scheduled_time < oldest_allowed_arrival) {
        end_transaction(record, TransactionOutcome::kUnknown, "no reply before the timeout");
      } else {
        continue;
      }
      busy_[i].swap(busy_.back());
      busy_.pop_back();
    }
  }

  // Returns true once the server has ended the transaction.
  bool read_results(PipelineConnection& pipeline) {
    PGconn* handle = pipeline.connection.get_handle();
    PQconsumeInput(handle);
    while (PQstatus(handle) == CONNECTION_OK && PQisBusy(handle) == 0) {
      const PgResult result(PQgetResult(handle));
      if (!result) continue;  // separates the statements' results
      const ExecStatusType status = PQresultStatus(result.get());
      if (status == PGRES_PIPELINE_SYNC) {
        if (pipeline.error || pipeline.sent_count == pipeline.calls.size()) return true;
        send_calls(pipeline, 1);
      } else if (status == PGRES_FATAL_ERROR) {
        pipeline.error = pipeline.connection.get_error(result.get());
      } else if (status != PGRES_PIPELINE_ABORTED) {
        workload_.check_result(pipeline.transaction, *pipeline.calls[pipeline.answered_count++].statement,
                               result.get());
      }
    }
    return false;
  }

  void end_transaction(TransactionRecord record, TransactionOutcome outcome, const std::string& failure_message) {
    record.outcome = outcome;
    record.end_time = night_.get_time();
    history.push_back(record);
    if (outcome != TransactionOutcome::kCommitted) return client_.failures_.add_problem(failure_message);
    night_.acknowledged_writes.add_transaction(record);
    ++client_.committed_count_;
  }

  BookingClient& client_;
  NightState& night_;
  BookingClientOptions options_;
  BookingWorkload workload_;
  std::deque<BookingTransaction> waiting_;
  std::vector<std::unique_ptr<PipelineConnection>> idle_;
  std::vector<std::unique_ptr<PipelineConnection>> busy_;
  std::vector<pollfd> descriptors_;  // parallel to busy_
};

BookingClient::BookingClient(NightState& night) : night_(night) {}

BookingClient::~BookingClient() = default;

Status BookingClient::start(const BookingClientOptions& options) {
  const size_t thread_count = std::min<size_t>(1 + options.rate / kRatePerThread, options.connection_count);
  BookingClientOptions share = options;
  share.rate /= thread_count;
  share.connection_count /= thread_count;
  for (size_t i = 0; i < thread_count; ++i) workers_.push_back(std::make_unique<Worker>(*this, share));
  SIDEDB_TRY(run_in_parallel(thread_count, [&](size_t index) { return workers_[index]->open_connections(); }));
  for (const auto& worker : workers_) {
    threads_.emplace_back([&worker](const std::stop_token& stop_token) { worker->run(stop_token); });
  }
  return Ok{};
}

TransactionHistory BookingClient::stop() {
  for (std::jthread& thread : threads_) thread.request_stop();
  threads_.clear();
  TransactionHistory history;
  for (const auto& worker : std::exchange(workers_, {}))
    std::ranges::copy(worker->history, std::back_inserter(history));
  std::ranges::sort(history, {}, &TransactionRecord::scheduled_time);
  return history;
}

}  // namespace sidedb
