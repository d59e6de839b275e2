// Merges the reads of several event loops into few packets. Between machines, a packet costs more than the read that it
// carries, and the packet rate limits a primary before its cores do. Row reads from one server become one message
// (journal/many-machines.md). If that leaves too many, a few servers forward them (journal/read-forwarding.md).
#pragma once

#include <mutex>

#include "page_client/forwarder_selector.h"
#include "protocol/page_server_messages.h"
#include "runtime/rpc.h"

namespace sidedb {

// Thread-safe. It lives as long as its node.
class ReadCoalescer {
 public:
  using Response = Result<ReadRows::Response>;

  ReadCoalescer(EventLoop& loop, const ClusterConfig& cluster, std::string local_host)
      : loop_(loop), local_host_(std::move(local_host)), forwarders_(cluster) {}

  // Reads from a server on this machine gain nothing from merging.
  bool is_remote(const NodeConfig& server) const { return server.host != local_host_; }
  // Range reads are not merged, so they gain only while reads are forwarded. A long one would delay the others.
  bool should_send_range_read(const NodeConfig& server, const ReadRange& request) const;

  // Like RpcChannel::call(), but a request by reference must stay unchanged until the response.
  Future<Response> read_rows(const NodeConfig& server, const ReadRows& request, Duration timeout);
  Future<Result<RangeReadResult>> read_range(const NodeConfig& server, ReadRange request, Duration timeout);

  uint64_t get_forwarded_message_count() const { return forwarded_message_count_; }

 private:
  struct QueuedRequest {
    const NodeConfig* server = nullptr;
    Duration timeout{};
    const ReadRows* request = nullptr;
    Future<Response> caller;
  };

  struct Message {
    const NodeConfig* server = nullptr;
    Duration timeout{};
    bool is_first_for_server = false;  // in its send
    ReadRows request;
    std::vector<std::pair<size_t, Future<Response>>> callers;  // each with its number of reads
  };

  struct RangeMessage {
    const NodeConfig* server = nullptr;
    Duration timeout{};
    ReadRange request;
    Future<Result<RangeReadResult>> caller;
  };

  void schedule_send();  // requires mutex_
  Task<> send_queued_messages();
  static std::vector<Message> merge_requests(std::vector<QueuedRequest> requests);
  void update_forwarding(const std::vector<Message>& messages);
  Task<> send_message(Message message);
  Task<> send_message(RangeMessage message);
  template <typename Read>
  Task<Result<typename Read::Response>> call_server(const NodeConfig& server, Read read, Duration timeout);

  EventLoop& loop_;
  const std::string local_host_;
  std::mutex mutex_;
  std::vector<QueuedRequest> queued_requests_;
  std::vector<RangeMessage> queued_range_messages_;
  std::atomic<bool> is_forwarding_ = false;
  std::atomic<uint64_t> forwarded_message_count_ = 0;
  // For loop_ only.
  RpcChannelPool channels_;
  ForwarderSelector forwarders_;
  TimePoint send_time_;
  Duration send_interval_{};
  Duration mean_latency_{};
  double mean_server_count_ = 0;  // of a send
};

}  // namespace sidedb
