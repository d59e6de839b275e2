// One offloaded statement on one scan worker. The statements of an event loop share their connection to a worker.
#pragma once

#include "protocol/offload_messages.h"
#include "runtime/shared_channel.h"
#include "runtime/watched_call.h"

namespace sidedb {

// Belongs to the session's event loop. Its destructor ends the statement on the worker.
class WorkerStatement {
 public:
  explicit WorkerStatement(const NodeConfig& worker)
      : worker_(worker), channel_(acquire_shared_channel(worker.get_bulk_address())) {}
  WorkerStatement(const WorkerStatement&) = delete;
  ~WorkerStatement() {
    *has_ended_ = true;
    if (channel_.use_count() > 1) start_task(send_request(channel_, EndOffloadedStatement{id_}, nullptr));
  }

  const NodeConfig& get_worker() const { return worker_; }
  uint64_t get_id() const { return id_; }
  template <typename Request>
  Future<Result<typename Request::Response>> start_call(Request request) {
    return start_task(send_request(channel_, std::move(request), has_ended_));
  }
  // Call it after a failure of the worker.
  void retire_connection() { retire_shared_channel(channel_); }

 private:
  // Waits while the requests of other statements fill the send queue. A request must not follow the end of its
  // statement, because nothing would end it then.
  template <typename Request>
  static Task<Result<typename Request::Response>> send_request(std::weak_ptr<RpcChannel> channel, Request request,
                                                               std::shared_ptr<const bool> has_ended) {
    constexpr Duration kCongestionCheckInterval = 10ms;
    while (!channel.expired() && !(has_ended && *has_ended)) {
      if (!channel.lock()->is_congested()) {
        auto response = channel.lock()->call(std::exchange(request, {}), kWatchedCallTimeout);
        co_return co_await response;
      }
      co_await sleep_for(kCongestionCheckInterval);
    }
    co_return Error{ErrorCode::kQueryCanceled, "the offloaded statement has ended"};
  }

  const NodeConfig& worker_;
  const std::shared_ptr<RpcChannel> channel_;
  const uint64_t id_ = get_environment().draw_random();
  const std::shared_ptr<bool> has_ended_ = std::make_shared<bool>(false);
};

}  // namespace sidedb
