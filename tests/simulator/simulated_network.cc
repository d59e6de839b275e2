#include "simulator/simulated_network.h"

#include <deque>

#include "runtime/synchronization.h"

namespace sidedb {
namespace {

constexpr Duration kRetransmissionInterval = 200ms;
constexpr Duration kForever = 24h;

Error make_closed_error() { return make_error(ErrorCode::kUnavailable, "the connection is closed"); }

}  // namespace

// The receiving side of one direction of a connection.
struct SimulatedNetwork::Socket {
  std::string host;
  std::string peer_host;
  std::weak_ptr<Socket> peer;
  std::deque<std::string> packets_in_flight;
  std::string received_bytes;
  bool is_closed = false;
  bool is_peer_closed = false;
  Notifier readable;
  std::optional<Address> server;  // set on the side that opened the connection
};

struct SimulatedNetwork::AcceptQueue {
  std::deque<std::unique_ptr<Stream>> streams;
  std::function<bool()> can_send;
  Notifier stream_available;
};

class SimulatedNetwork::SimulatedStream final : public Stream {
 public:
  SimulatedStream(SimulatedNetwork& network, std::function<bool()> can_send, std::shared_ptr<Socket> socket)
      : network_(network), can_send_(std::move(can_send)), socket_(std::move(socket)), peer_(socket_->peer) {}
  ~SimulatedStream() override { close(); }

  Task<Result<size_t>> read_some(std::span<char> buffer) override {
    while (!socket_->is_closed && !socket_->is_peer_closed && socket_->received_bytes.empty()) {
      co_await socket_->readable.wait_for(kForever);
    }
    if (socket_->is_closed || socket_->received_bytes.empty()) co_return make_closed_error();
    const size_t size = socket_->received_bytes.copy(buffer.data(), buffer.size());
    socket_->received_bytes.erase(0, size);
    co_return size;
  }

  Task<Status> write(std::string_view bytes) override {
    if (socket_->is_closed || socket_->is_peer_closed) co_return make_closed_error();
    if (socket_->server && network_.observe_client_write) network_.observe_client_write(*socket_->server, bytes);
    const bool is_reset = network_.events_.draw_chance(network_.conditions.reset_probability);
    if (is_reset) bytes = bytes.substr(0, network_.events_.draw_integer(bytes.size() + 1));
    if (can_send_() && !bytes.empty()) network_.send_packet(peer_, std::string(bytes));
    if (is_reset) close();
    co_return Ok{};
  }

  void close() override {
    if (std::exchange(socket_->is_closed, true)) return;
    socket_->readable.notify();
    if (can_send_()) network_.send_packet(peer_, "");
  }

 private:
  SimulatedNetwork& network_;
  std::function<bool()> can_send_;
  std::shared_ptr<Socket> socket_;
  std::shared_ptr<Socket> peer_;
};

class SimulatedNetwork::SimulatedListener final : public Listener {
 public:
  SimulatedListener(std::shared_ptr<AcceptQueue> queue, uint16_t port) : queue_(std::move(queue)), port_(port) {}

  Task<Result<std::unique_ptr<Stream>>> accept(EventLoop&) override {
    while (queue_->streams.empty()) co_await queue_->stream_available.wait_for(kForever);
    std::unique_ptr<Stream> stream = std::move(queue_->streams.front());
    queue_->streams.pop_front();
    co_return stream;
  }

  uint16_t get_port() const override { return port_; }

 private:
  std::shared_ptr<AcceptQueue> queue_;
  uint16_t port_;
};

class SimulatedNetwork::HostNetwork final : public Network {
 public:
  HostNetwork(SimulatedNetwork& network, std::string host, std::function<bool()> can_send)
      : network_(network), host_(std::move(host)), can_send_(std::move(can_send)) {}

  Result<std::unique_ptr<Listener>> listen(const Address& address) override {
    const Address bound_address{host_, address.port != 0 ? address.port : ++network_.last_automatic_port_};
    if (address.host != host_ || !network_.listeners_[bound_address].expired()) {
      return make_error(ErrorCode::kUnavailable, "{} cannot listen on {}", host_, address);
    }
    const auto queue = std::make_shared<AcceptQueue>();
    queue->can_send = can_send_;
    network_.listeners_[bound_address] = queue;
    return std::make_unique<SimulatedListener>(queue, bound_address.port);
  }

  Task<Result<std::unique_ptr<Stream>>> connect(Address address, Duration timeout) override {
    const TimePoint deadline = get_monotonic_time() + timeout;
    co_await sleep_for(2 * network_.draw_latency());
    while (network_.is_blocked(host_, address.host) || network_.is_blocked(address.host, host_)) {
      if (get_monotonic_time() >= deadline) co_return make_error(ErrorCode::kUnavailable, "connection timed out");
      co_await sleep_for(kRetransmissionInterval);
    }
    const std::shared_ptr<AcceptQueue> queue = network_.listeners_[{address.host, address.port}].lock();
    if (!queue) co_return make_error(ErrorCode::kUnavailable, "connection refused");
    const auto client = std::make_shared<Socket>(host_, address.host);
    const auto server = std::make_shared<Socket>(address.host, host_, client);
    client->peer = server;
    client->server = address;
    queue->streams.push_back(std::make_unique<SimulatedStream>(network_, queue->can_send, server));
    queue->stream_available.notify();
    co_return std::make_unique<SimulatedStream>(network_, can_send_, client);
  }

 private:
  SimulatedNetwork& network_;
  std::string host_;
  std::function<bool()> can_send_;
};

std::unique_ptr<Network> SimulatedNetwork::create_network(std::string host, std::function<bool()> can_send) {
  return std::make_unique<HostNetwork>(*this, std::move(host), std::move(can_send));
}

Duration SimulatedNetwork::draw_latency() {
  const bool is_long = events_.draw_chance(conditions.long_delay_probability);
  return events_.draw_duration(conditions.minimum_latency,
                               is_long ? conditions.maximum_long_delay : conditions.maximum_latency);
}

void SimulatedNetwork::send_packet(const std::shared_ptr<Socket>& receiver, std::string bytes) {
  receiver->packets_in_flight.push_back(std::move(bytes));
  if (receiver->packets_in_flight.size() > 1 && !conditions.delays_each_write) return;
  const auto delay = host_delays_.find(receiver->peer_host);
  const Duration latency = draw_latency() + (delay == host_delays_.end() ? Duration::zero() : delay->second);
  events_.schedule(latency, [this, receiver] { deliver_packet(receiver); });
}

// Delivers a random, non-empty prefix of the packets in flight, so that their rate is not bound by the latency.
void SimulatedNetwork::deliver_packet(const std::shared_ptr<Socket>& receiver) {
  if (is_blocked(receiver->peer_host, receiver->host)) {
    events_.schedule(kRetransmissionInterval, [this, receiver] { deliver_packet(receiver); });
    return;
  }
  auto& packets = receiver->packets_in_flight;
  for (size_t count = conditions.delays_each_write ? 1 : 1 + events_.draw_integer(packets.size()); count > 0;
       --count, packets.pop_front()) {
    receiver->is_peer_closed |= packets.front().empty();
    if (!receiver->is_closed) receiver->received_bytes += packets.front();
  }
  receiver->readable.notify();
  // A closed socket answers with a reset.
  if (const auto sender = receiver->peer.lock(); sender && receiver->is_closed && !receiver->is_peer_closed) {
    send_packet(sender, "");
  }
  if (packets.empty() || conditions.delays_each_write) return;
  events_.schedule(draw_latency(), [this, receiver] { deliver_packet(receiver); });
}

}  // namespace sidedb
