// Merges the row reads of several event loops into few messages. Between machines, a packet costs more than the read
// that it carries, and the packet rate limits a primary before its cores do. See journal/many-machines.md.
#pragma once

#include <mutex>

#include "protocol/page_server_messages.h"
#include "runtime/rpc.h"

namespace sidedb {

// Thread-safe. It lives as long as its node.
class ReadCoalescer {
 public:
  using Response = Result<ReadRows::Response>;

  ReadCoalescer(EventLoop& loop, std::string local_host) : loop_(loop), local_host_(std::move(local_host)) {}

  // Reads from a server on this machine gain nothing from merging.
  bool is_remote(const NodeConfig& server) const { return server.host != local_host_; }

  // Like RpcChannel::call().
  Future<Response> read_rows(const NodeConfig& server, const ReadRows& request, Duration timeout);

 private:
  struct Message {
    const NodeConfig* server = nullptr;
    Duration timeout{};
    ReadRows request;
    std::vector<std::pair<size_t, Future<Response>>> callers;  // each with its number of reads
  };

  Task<> send_queued_messages();
  Task<> send_message(Message message);

  EventLoop& loop_;
  const std::string local_host_;
  std::mutex mutex_;
  std::vector<Message> queued_messages_;
  // For loop_ only.
  RpcChannelPool channels_;
  TimePoint next_send_time_;
  Duration mean_latency_{};
};

}  // namespace sidedb
