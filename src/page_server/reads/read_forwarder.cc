#include "page_server/reads/read_forwarder.h"

namespace sidedb {

void ReadForwarder::add_handlers(RpcServer& server, const std::vector<EventLoop*>& loops) {
  for (const EventLoop* loop : loops) channels_.try_emplace(loop);
  const auto handler = [this](auto request) { return forward_read(std::move(request)); };
  server.add_handler<ForwardRead<ReadRows>>(handler);
  server.add_handler<ForwardRead<ReadRange>>(handler);
}

template <typename Read>
Task<Result<typename ForwardRead<Read>::Response>> ReadForwarder::forward_read(ForwardRead<Read> request) {
  const Duration interval = std::exchange(request.response_interval_microseconds, 0) * 1us;
  typename ForwardRead<Read>::Response response;
  if (request.server == config_.name) {
    SIDEDB_CO_TRY(binding_.check_sender(request.primary));
    auto result = co_await serve_read(std::move(request.read));
    if (result) response = *std::move(result);
  } else if (const NodeConfig* server = cluster_.find_node(request.server)) {
    RpcChannel& channel = channels_.at(&get_current_loop()).get_channel(server->get_rpc_address());
    auto result = co_await channel.call(request, kForwardedReadTimeout);
    if (result) response = *std::move(result);
  }
  if (interval > 0s) {
    // Timers with one deadline expire in one iteration of the loop, whose frames leave in one write.
    const TimePoint now = get_monotonic_time();
    const Future<> is_due;
    get_current_loop().start_timer(now - now.time_since_epoch() % interval + interval,
                                   [is_due] { is_due.set_value({}); });
    co_await is_due;
  }
  co_return response;
}

}  // namespace sidedb
