#include "page_client/read_coalescer.h"

#include <absl/container/flat_hash_map.h>

#include "protocol/forwarded_read_messages.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumReadsPerMessage = 24;
// So messages grow when the network is congested, and a fast network sees almost no delay.
constexpr int kSendsPerRoundTrip = 2;
constexpr Duration kMaximumSendInterval = 2ms;
// Within that bound, each message delays the next ones by this much, so a low packet rate causes almost no delay.
constexpr Duration kIntervalPerMessage = 170us;
constexpr Duration kMaximumLatencySample = 10ms;
constexpr int kLatencySmoothingSamples = 64;
// Forwarding costs a read one more round trip, so it starts only when it saves most of the packets. These are mean
// numbers of servers in a send, which are great only if the read rate and the latency both are.
constexpr double kForwardingStartServerCount = 2.5 * ForwarderSelector::kGroupCount;
constexpr double kForwardingEndServerCount = 1.75 * ForwarderSelector::kGroupCount;
constexpr int kServerCountSmoothingSamples = 64;
constexpr uint32_t kMaximumForwardedRangeRows = 32;

}  // namespace

bool ReadCoalescer::should_send_range_read(const NodeConfig& server, const ReadRange& request) const {
  return is_forwarding_ && is_remote(server) && request.row_limit > 0 &&
         request.row_limit <= kMaximumForwardedRangeRows;
}

Future<ReadCoalescer::Response> ReadCoalescer::read_rows(const NodeConfig& server, const ReadRows& request,
                                                         Duration timeout) {
  const Future<Response> response;
  const std::scoped_lock lock(mutex_);
  schedule_send();
  queued_requests_.push_back({&server, timeout, &request, response});
  return response;
}

Future<Result<RangeReadResult>> ReadCoalescer::read_range(const NodeConfig& server, ReadRange request,
                                                          Duration timeout) {
  const std::scoped_lock lock(mutex_);
  schedule_send();
  return queued_range_messages_.emplace_back(&server, timeout, std::move(request)).caller;
}

void ReadCoalescer::schedule_send() {
  if (queued_requests_.empty() && queued_range_messages_.empty()) {
    spawn_on(loop_, [this] { return send_queued_messages(); });
  }
}

Task<> ReadCoalescer::send_queued_messages() {
  if (const Duration delay = send_time_ + send_interval_ - get_monotonic_time(); delay > 0s) co_await sleep_for(delay);
  std::vector<QueuedRequest> requests;
  std::vector<RangeMessage> range_messages;
  {
    const std::scoped_lock lock(mutex_);
    requests.swap(queued_requests_);
    queued_requests_.reserve(requests.size());
    range_messages.swap(queued_range_messages_);
  }
  std::vector<Message> messages = merge_requests(std::move(requests));
  send_time_ = get_monotonic_time();
  send_interval_ =
      std::min({mean_latency_ / kSendsPerRoundTrip, kMaximumSendInterval, std::ssize(messages) * kIntervalPerMessage});
  update_forwarding(messages);
  for (Message& message : messages) spawn(send_message(std::move(message)));
  for (RangeMessage& message : range_messages) spawn(send_message(std::move(message)));
}

std::vector<ReadCoalescer::Message> ReadCoalescer::merge_requests(std::vector<QueuedRequest> requests) {
  std::vector<Message> messages;
  messages.reserve(requests.size());  // so that the pointers stay valid
  absl::flat_hash_map<const NodeConfig*, Message*> open_messages(requests.size());
  for (auto& [server, timeout, request, caller] : requests) {
    Message*& message = open_messages[server];
    if (message == nullptr || message->request.reads.size() + request->reads.size() > kMaximumReadsPerMessage) {
      message = &messages.emplace_back(server, timeout, /*is_first_for_server=*/message == nullptr);
    }
    std::ranges::copy(request->reads, std::back_inserter(message->request.reads));
    message->callers.emplace_back(request->reads.size(), std::move(caller));
  }
  return messages;
}

void ReadCoalescer::update_forwarding(const std::vector<Message>& messages) {
  const auto server_count = std::ranges::count_if(messages, &Message::is_first_for_server);
  mean_server_count_ += (static_cast<double>(server_count) - mean_server_count_) / kServerCountSmoothingSamples;
  is_forwarding_ = mean_server_count_ > (is_forwarding_ ? kForwardingEndServerCount : kForwardingStartServerCount);
}

template <typename Read>
Task<Result<typename Read::Response>> ReadCoalescer::call_server(const NodeConfig& server, Read read,
                                                                 Duration timeout) {
  if (const NodeConfig* forwarder = is_forwarding_ ? forwarders_.choose_forwarder(server, send_time_) : nullptr) {
    ForwardRead<Read> request{server.name, get_environment().log_identity.get_identity(),
                              static_cast<uint32_t>(send_interval_ / 1us), std::move(read)};
    const TimePoint start_time = send_time_;
    forwarders_.get_statistics().record_start(forwarder->name, start_time);
    auto response =
        co_await channels_.get_channel(forwarder->get_rpc_address()).call(request, 2 * kForwardedReadTimeout);
    forwarders_.get_statistics().record_end(forwarder->name, start_time, get_monotonic_time(), !response);
    if (response && *response) {
      ++forwarded_message_count_;
      co_return **std::move(response);
    }
    read = std::move(request.read);
  }
  co_return co_await channels_.get_channel(server.get_rpc_address()).call(read, timeout);
}

Task<> ReadCoalescer::send_message(RangeMessage message) {
  message.caller.set_value(co_await call_server(*message.server, std::move(message.request), message.timeout));
}

Task<> ReadCoalescer::send_message(Message message) {
  const TimePoint start_time = get_monotonic_time();
  const size_t total_read_count = message.request.reads.size();
  Response response = co_await call_server(*message.server, std::move(message.request), message.timeout);
  mean_latency_ +=
      (std::min(get_monotonic_time() - start_time, kMaximumLatencySample) - mean_latency_) / kLatencySmoothingSamples;
  if (response && response->size() != total_read_count) {
    response = make_error(ErrorCode::kProtocolViolation, "{} answered {} row reads with {} results",
                          message.server->name, total_read_count, response->size());
  }
  size_t offset = 0;
  for (const auto& [read_count, caller] : message.callers) {
    if (response) {
      const auto first = std::make_move_iterator(response->begin() + std::exchange(offset, offset + read_count));
      caller.set_value(ReadRows::Response(first, first + read_count));
    } else {
      caller.set_value(response.get_error());
    }
  }
}

}  // namespace sidedb
