#include "gateway/primary_session.h"

#include "gateway/backend_connection.h"
#include "gateway/proxy_buffer.h"
#include "pgwire/peer_monitor.h"

namespace sidedb {
namespace {

// How long a request of an established session waits for a primary.
constexpr Duration kResumptionTimeout = 15s;
// Idle sessions reconnect within this time, so that those with a request get the new primary first.
constexpr Duration kMaximumIdleDelay = 1s;
constexpr Duration kWaitInterval = 500ms;
constexpr Duration kConnectRetryInterval = 20ms;

}  // namespace

Task<> PrimarySession::relay_session() {
  PeerMonitor monitor(*client_);
  spawn(read_requests(shared_from_this()));
  Status status = co_await connect_to_next_primary();
  while (status) {
    co_await relay_replies();
    if (is_closed_ || tracker_.has_ended()) break;
    status = co_await connect_to_next_primary();
  }
  if (!status && !is_closed_) co_await send_fatal_error(*client_, status.get_error());
  close_streams();
}

void PrimarySession::leave_replaced_primary() {
  if (server_ && term_ != locator_.get_primary().term) server_->close();
}

bool PrimarySession::request_resumption() {
  // A client that does not read its replies could delay the resumption for any time.
  if (!replied_term_ || replied_term_ == locator_.get_primary().term || is_writing_replies_) return false;
  request_arrival_.notify();
  return true;
}

void PrimarySession::close_streams() {
  is_closed_ = true;
  client_->close();
  if (server_) server_->close();
  request_arrival_.notify();
  write_completion_.notify();
}

Task<> PrimarySession::read_requests(std::shared_ptr<PrimarySession> self) {
  ProxyBuffer buffer;
  while (const Result<std::string_view> bytes = co_await buffer.read_bytes(*client_)) {
    tracker_.add_client_bytes(*bytes);
    if (!server_) request_arrival_.notify();
    co_await write_requests(self);
    while (tracker_.has_unsent_requests() && !is_closed_) co_await write_completion_.wait_without_timeout();
  }
  close_streams();
}

Task<> PrimarySession::write_requests([[maybe_unused]] std::shared_ptr<PrimarySession> self) {
  if (std::exchange(is_writing_, true)) co_return;
  while (server_ && tracker_.has_unsent_requests()) {
    const std::shared_ptr<Stream> server = server_;
    tracker_.take_unsent_requests(request_buffer_);
    // relay_replies() notices a failure, after it has read the server's last messages.
    std::ignore = co_await server->write(request_buffer_);
    request_buffer_.clear();
    release_excess_capacity(request_buffer_);
  }
  is_writing_ = false;
  write_completion_.notify();
}

Task<> PrimarySession::relay_replies() {
  const std::shared_ptr<Stream> server = server_;
  PeerMonitor monitor(*server);
  spawn(write_requests(shared_from_this()));
  ProxyBuffer buffer;
  std::string replies;
  while (const Result<std::string_view> bytes = co_await buffer.read_bytes(*server)) {
    tracker_.add_server_bytes(*bytes, replies);
    replied_term_ = term_;
    if (replies.empty()) continue;
    is_writing_replies_ = true;
    if (const Status status = co_await client_->write(replies); !status) close_streams();
    is_writing_replies_ = false;
    replies.clear();
    release_excess_capacity(replies);
  }
  std::exchange(server_, nullptr)->close();
}

Task<Status> PrimarySession::connect_to_next_primary() {
  if (const std::string obstacle = tracker_.describe_resumption_obstacle(); !obstacle.empty()) {
    co_return tracker_.make_termination_error(obstacle);
  }
  const auto is_idle = [this] { return tracker_.has_replied() && !tracker_.has_pending_requests(); };
  TimePoint probe_time = get_monotonic_time();
  if (is_idle())
    co_await request_arrival_.wait_for(Duration(get_environment().draw_random() % kMaximumIdleDelay.count()));
  const Duration timeout = tracker_.has_replied() ? kResumptionTimeout : kBackendTimeout;
  for (TimePoint deadline = probe_time + timeout; !is_closed_ && get_monotonic_time() < deadline;) {
    const std::optional<PrimaryLocation> primary = co_await locator_.wait_for_primary(probe_time, kWaitInterval);
    if (is_idle()) deadline = get_monotonic_time() + timeout;
    if (!primary) continue;
    // That primary has ended the session itself, or may still be running it.
    if (primary->term == term_) break;
    GatewayStartup startup = startup_;
    SessionResumption resumption = tracker_.start_resumption();
    if (tracker_.has_replied()) startup.resumption = std::move(resumption);
    const std::function<bool()> is_replaced = [&] { return primary->term != locator_.get_primary().term; };
    Result<std::unique_ptr<Stream>> server =
        co_await open_backend_connection(*primary->node, std::move(startup), is_replaced);
    if (server && !is_closed_ && !is_replaced()) {
      server_ = *std::move(server);
      term_ = primary->term;
      co_return Ok{};
    }
    probe_time = get_monotonic_time();
    co_await sleep_for(kConnectRetryInterval);
  }
  if (!tracker_.has_replied()) co_return make_no_backend_error("primary");
  co_return tracker_.make_termination_error("no other primary is available");
}

}  // namespace sidedb
