#include "page_client/read_coalescer.h"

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

}  // namespace

Future<ReadCoalescer::Response> ReadCoalescer::read_rows(const NodeConfig& server, const ReadRows& request,
                                                         Duration timeout) {
  const std::scoped_lock lock(mutex_);
  if (queued_messages_.empty()) spawn_on(loop_, [this] { return send_queued_messages(); });
  auto message = std::ranges::find_if(queued_messages_, [&](const Message& queued) {
    return queued.server == &server && queued.request.reads.size() + request.reads.size() <= kMaximumReadsPerMessage;
  });
  if (message == queued_messages_.end()) message = queued_messages_.insert(message, {&server, timeout});
  std::ranges::copy(request.reads, std::back_inserter(message->request.reads));
  return message->callers.emplace_back(request.reads.size(), Future<Response>()).second;
}

Task<> ReadCoalescer::send_queued_messages() {
  if (const Duration delay = next_send_time_ - get_monotonic_time(); delay > 0s) co_await sleep_for(delay);
  std::vector<Message> messages;
  {
    const std::scoped_lock lock(mutex_);
    messages.swap(queued_messages_);
  }
  next_send_time_ = get_monotonic_time() + std::min({mean_latency_ / kSendsPerRoundTrip, kMaximumSendInterval,
                                                     std::ssize(messages) * kIntervalPerMessage});
  for (Message& message : messages) spawn(send_message(std::move(message)));
}

Task<> ReadCoalescer::send_message(Message message) {
  const TimePoint start_time = get_monotonic_time();
  Response response =
      co_await channels_.get_channel(message.server->get_rpc_address()).call(message.request, message.timeout);
  mean_latency_ +=
      (std::min(get_monotonic_time() - start_time, kMaximumLatencySample) - mean_latency_) / kLatencySmoothingSamples;
  if (response && response->size() != message.request.reads.size()) {
    response = make_error(ErrorCode::kProtocolViolation, "{} answered {} row reads with {} results",
                          message.server->name, message.request.reads.size(), response->size());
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
