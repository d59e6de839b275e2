#include "monitoring/metrics_server.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>
#include <spdlog/spdlog.h>

#include "monitoring/prometheus_format.h"
#include "runtime/rpc.h"

namespace sidedb {
namespace {

constexpr Duration kConnectionTimeout = 10s;
constexpr Duration kStatusTimeout = 5s;
constexpr Duration kListenRetryInterval = 1s;
constexpr size_t kMaximumRequestBytes = 8192;
constexpr size_t kMaximumConnectionCount = 16;

std::string format_response(std::string_view status, std::string_view body) {
  return fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\nContent-Length: {}\r\n"
      "Connection: close\r\n\r\n{}",
      status, body.size(), body);
}

class MetricsServer {
 public:
  explicit MetricsServer(const NodeConfig& node) : node_(node), channel_(node.get_rpc_address()) {}

  Task<> serve_connection(std::unique_ptr<Stream> stream) {
    if (connection_count_ == kMaximumConnectionCount) co_return;
    ++connection_count_;
    EventLoop& loop = get_current_loop();
    const EventLoop::TimerId timer =
        loop.start_timer(get_monotonic_time() + kConnectionTimeout, [&] { stream->close(); });
    const absl::Cleanup end_connection = [&] {
      loop.cancel_timer(timer);
      --connection_count_;
    };
    std::string request(kMaximumRequestBytes, '\0');
    for (size_t size = 0; size < request.size() && !absl::StrContains(request, "\r\n\r\n");) {
      const Result<size_t> read_size = co_await stream->read_some(std::span(request).subspan(size));
      if (!read_size) co_return;
      size += *read_size;
    }
    std::string response = format_response("404 Not Found", "Use GET /metrics.\n");
    if (request.starts_with("GET /metrics ") || request.starts_with("GET /metrics?")) {
      const Result<std::string> text = co_await read_metrics();
      response = text ? format_response("200 OK", *text)
                      : format_response("503 Service Unavailable", text.get_error().message);
    }
    std::ignore = co_await stream->write(response);
  }

 private:
  Task<Result<std::string>> read_metrics() {
    NodeMetrics metrics{node_.name, format_role(node_.role)};
    SIDEDB_CO_ASSIGN(metrics.status, co_await channel_.call(GetNodeStatus{}, kStatusTimeout));
    SIDEDB_CO_ASSIGN(metrics.usage, co_await channel_.call(GetProcessUsage{}, kStatusTimeout));
    if (node_.role == Role::kPrimary || node_.role == Role::kStandby) {
      metrics.role = format_role(metrics.status.is_active ? Role::kPrimary : Role::kStandby);
      SIDEDB_CO_ASSIGN(metrics.health, co_await channel_.call(GetCandidateHealth{}, kStatusTimeout));
    }
    co_return format_prometheus_text(metrics);
  }

  const NodeConfig& node_;
  RpcChannel channel_;
  size_t connection_count_ = 0;
};

}  // namespace

std::string format_metrics_url(const NodeConfig& node) {
  if (node.settings.metrics_port == 0) return "";
  const std::string host = absl::StrContains(node.host, ':') ? "[" + node.host + "]" : node.host;
  return fmt::format("http://{}:{}/metrics", host, node.settings.metrics_port);
}

Task<> serve_metrics(const NodeConfig& node) {
  const Address address{node.host, static_cast<uint16_t>(node.settings.metrics_port)};
  MetricsServer server(node);
  for (size_t attempt = 0; address.port != 0; ++attempt) {
    Result<std::unique_ptr<Listener>> listener = get_environment().get_network().listen(address);
    if (listener) {
      std::vector<EventLoop*> loops{&get_current_loop()};
      co_return co_await accept_connections(*std::move(listener), std::move(loops),
                                            std::bind_front(&MetricsServer::serve_connection, &server));
    }
    if (attempt == 1) spdlog::warn("no metrics are served until metrics_port is free: {}", listener.get_error());
    co_await sleep_for(kListenRetryInterval);
  }
}

}  // namespace sidedb
