#include "runtime/network.h"

#include <spdlog/spdlog.h>

namespace sidedb {

Task<Status> read_exactly(Stream& stream, std::span<char> buffer) {
  while (!buffer.empty()) {
    SIDEDB_CO_ASSIGN(const size_t size, co_await stream.read_some(buffer));
    buffer = buffer.subspan(size);
  }
  co_return Ok{};
}

Task<> accept_connections(std::unique_ptr<Listener> listener, std::vector<EventLoop*> loops,
                          std::function<Task<>(std::unique_ptr<Stream>)> serve_connection) {
  for (size_t connection_index = 0;; ++connection_index) {
    EventLoop& loop = *loops[connection_index % loops.size()];
    Result<std::unique_ptr<Stream>> stream = co_await listener->accept(loop);
    if (!stream) {
      // Typically the open-file limit, which closing connections will relieve.
      spdlog::warn("accept on port {} failed: {}", listener->get_port(), stream.get_error());
      co_await sleep_for(100ms);
      continue;
    }
    spawn_on(loop, [&serve_connection, accepted = *std::move(stream)]() mutable {
      return serve_connection(std::move(accepted));
    });
  }
}

}  // namespace sidedb
