#include "bench/booking_client.h"

#include <absl/container/inlined_vector.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/prctl.h>

#include <future>

#include "bench/booking_transactions.h"
#include "bench/parallel.h"
#include "runtime/file_descriptor.h"
#include "runtime/thread_priority.h"

namespace sidedb {
namespace {

// These keep a thread about a quarter busy. A thread near saturation delays the statements of transactions that hold
// row locks, and the client then measures its own queue; see journal/interactive-cliffs.md.
constexpr double kPipelinedRatePerThread = 8'000;
constexpr double kInteractiveRatePerThread = 3'000;
// A transaction that waits this long for a connection fails, which bounds the client's queue. So does one that
// waits this long for its reply.
constexpr double kTransactionTimeoutSeconds = 30;
constexpr double kReconnectIntervalSeconds = 0.05;
constexpr size_t kConcurrentConnectCount = 32;

// A connection in libpq's pipeline mode, with at most one transaction.
struct PipelineConnection {
  SqlConnection connection;
  BookingTransaction transaction;
  std::vector<StatementCall> calls;
  size_t sent_count = 0;
  size_t answered_count = 0;
  std::optional<Error> error;
  bool is_watched = false;   // by its thread's epoll instance
  bool is_readable = false;  // and not read since
};

Result<std::unique_ptr<PipelineConnection>> open_connection(const std::string& url) {
  SIDEDB_ASSIGN(SqlConnection connection, SqlConnection::connect(url));
  PGconn* handle = connection.get_handle();
  PQenterPipelineMode(handle);
  for (const auto& [name, sql] : list_booking_statements()) PQsendPrepare(handle, name, sql, 0, nullptr);
  PQpipelineSync(handle);
  for (PgResult result; !result || PQresultStatus(result.get()) != PGRES_PIPELINE_SYNC;) {
    result.reset(PQgetResult(handle));
    if (PQstatus(handle) != CONNECTION_OK || (result && PQresultStatus(result.get()) == PGRES_FATAL_ERROR)) {
      return connection.get_error(result.get());
    }
  }
  return std::make_unique<PipelineConnection>(std::move(connection));
}

using Connections = std::vector<std::unique_ptr<PipelineConnection>>;

Result<Connections> open_connections(const std::string& url, size_t count) {
  Connections connections(count);
  const auto open_one = [&](size_t index) -> Status {
    SIDEDB_ASSIGN(connections[index], open_connection(url));
    return Ok{};
  };
  SIDEDB_TRY(run_in_parallel(count, open_one, kConcurrentConnectCount));
  return connections;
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

  Status connect_all() {
    if (!epoll_.is_open()) return make_error(ErrorCode::kInsufficientResources, "cannot create an epoll instance");
    SIDEDB_ASSIGN(idle_, open_connections(options_.url, options_.connection_count));
    return Ok{};
  }

  void run(const std::stop_token& stop_token) {
    prctl(PR_SET_TIMERSLACK, 1000);
    // The analysts' checks share this process, and must not delay arrivals.
    set_thread_name("booking-client");
    set_thread_priority(Priority::kInteractive);
    double next_arrival = night_.get_time();
    while (!stop_token.stop_requested() || !waiting_.empty() || !busy_.empty()) {
      const double now = night_.get_time();
      for (; next_arrival <= now && !stop_token.stop_requested();
           next_arrival += workload_.draw_arrival_gap(options_.rate)) {
        waiting_.emplace_back(workload_.draw_transaction()).record.scheduled_time = next_arrival;
        ++client_.pending_count_;
      }
      replace_lost_connections(now);
      start_waiting_transactions(now);
      receive_results(stop_token.stop_requested()
                          ? kReconnectIntervalSeconds
                          : std::min(next_arrival - night_.get_time(), kReconnectIntervalSeconds));
    }
  }

  TransactionHistory history;

 private:
  // On other threads, so that the remaining connections and the first new ones serve transactions meanwhile.
  void replace_lost_connections(double now) {
    if (reconnection_.valid()) {
      if (reconnection_.wait_for(0s) != std::future_status::ready) return;
      Result<Connections> connections = reconnection_.get();
      if (connections) std::ranges::move(*connections, std::back_inserter(idle_));
      if (!connections) next_reconnect_time_ = now + kReconnectIntervalSeconds;
    }
    const size_t missing_count = options_.connection_count - idle_.size() - busy_.size();
    if (missing_count == 0 || now < next_reconnect_time_) return;
    reconnection_ = std::async(std::launch::async, open_connections, options_.url,
                               std::min(missing_count, kConcurrentConnectCount));
  }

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
      if (!std::exchange(pipeline.is_watched, true)) control_epoll(EPOLL_CTL_ADD, pipeline);
      pipeline.is_readable = false;
      pipeline.transaction = transaction;
      pipeline.calls = list_statement_calls(transaction);
      pipeline.sent_count = pipeline.answered_count = 0;
      send_calls(pipeline, options_.is_interactive ? 1 : pipeline.calls.size());
    }
  }

  // It fails only for a socket that libpq has closed, whose connection receive_results() then drops.
  void control_epoll(int operation, PipelineConnection& pipeline) {
    epoll_event event{.events = EPOLLIN, .data = {.ptr = &pipeline}};
    epoll_ctl(epoll_.get_number(), operation, PQsocket(pipeline.connection.get_handle()), &event);
  }

  // The timeout of epoll_wait() is in milliseconds, which is too coarse for the arrivals.
  void mark_readable_connections(double timeout_seconds) {
    pollfd descriptor{epoll_.get_number(), POLLIN, 0};
    const timespec timeout{0, static_cast<long>(std::max(timeout_seconds, 0.0) * 1e9)};
    if (ppoll(&descriptor, 1, &timeout, nullptr) <= 0) return;
    const int event_count = epoll_wait(epoll_.get_number(), events_.data(), events_.size(), 0);
    for (const epoll_event& event : std::span(events_).first(std::max(event_count, 0))) {
      auto& pipeline = *static_cast<PipelineConnection*>(event.data.ptr);
      // Only a busy connection is read, so an idle one that its server has closed would end every wait.
      if (!std::exchange(pipeline.is_readable, true)) continue;
      control_epoll(EPOLL_CTL_DEL, pipeline);
      pipeline.is_watched = false;
    }
  }

  void receive_results(double timeout_seconds) {
    mark_readable_connections(timeout_seconds);
    const double oldest_allowed_send_time = night_.get_time() - kTransactionTimeoutSeconds;
    for (size_t i = busy_.size(); i-- > 0;) {
      PipelineConnection& pipeline = *busy_[i];
      TransactionRecord& record = pipeline.transaction.record;
      const bool has_ended = std::exchange(pipeline.is_readable, false) && read_results(pipeline);
      if (has_ended && !pipeline.error) {
        end_transaction(record, TransactionOutcome::kCommitted, "");
        idle_.push_back(std::move(busy_[i]));
      } else if (has_ended) {
        const bool is_in_doubt = pipeline.error->code == ErrorCode::kOutcomeUnknown;
        end_transaction(record, is_in_doubt ? TransactionOutcome::kUnknown : TransactionOutcome::kFailed,
                        pipeline.error->message);
        pipeline.error.reset();
        // Otherwise the connection is closed, which also rolls the transaction back.
        if (PQtransactionStatus(pipeline.connection.get_handle()) == PQTRANS_IDLE) idle_.push_back(std::move(busy_[i]));
      } else if (PQstatus(pipeline.connection.get_handle()) == CONNECTION_BAD) {
        end_transaction(record, TransactionOutcome::kUnknown, pipeline.connection.get_error().message);
        idle_.clear();  // they lead to the same server
      } else if (record.sent_time < oldest_allowed_send_time) {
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
    --client_.pending_count_;
    if (outcome != TransactionOutcome::kCommitted) return client_.failures_.add_problem(failure_message);
    night_.acknowledged_writes.add_transaction(record);
    ++client_.committed_count_;
    const std::scoped_lock lock(client_.latency_mutex_);
    client_.recent_latencies_.push_back(static_cast<float>(1000 * (record.end_time - record.scheduled_time)));
  }

  BookingClient& client_;
  NightState& night_;
  BookingClientOptions options_;
  BookingWorkload workload_;
  std::deque<BookingTransaction> waiting_;
  Connections idle_;
  Connections busy_;
  std::future<Result<Connections>> reconnection_;
  double next_reconnect_time_ = 0;
  FileDescriptor epoll_{epoll_create1(EPOLL_CLOEXEC)};
  std::vector<epoll_event> events_ = std::vector<epoll_event>(options_.connection_count);
};

BookingClient::BookingClient(NightState& night) : night_(night) {}

BookingClient::~BookingClient() = default;

Status BookingClient::start(const BookingClientOptions& options) {
  const double thread_rate = options.is_interactive ? kInteractiveRatePerThread : kPipelinedRatePerThread;
  const size_t thread_count = std::min<size_t>(1 + options.rate / thread_rate, options.connection_count);
  BookingClientOptions share = options;
  share.rate /= thread_count;
  share.connection_count /= thread_count;
  for (size_t i = 0; i < thread_count; ++i) workers_.push_back(std::make_unique<Worker>(*this, share));
  SIDEDB_TRY(run_in_parallel(thread_count, [&](size_t index) { return workers_[index]->connect_all(); }));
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
    std::ranges::copy(std::exchange(worker->history, {}), std::back_inserter(history));
  std::ranges::sort(history, {}, &TransactionRecord::scheduled_time);
  return history;
}

}  // namespace sidedb
