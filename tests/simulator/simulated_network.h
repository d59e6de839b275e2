// TCP between simulated hosts. A connection keeps its bytes in order; loss and reordering appear as delays that differ
// between connections, and as resets. Send buffers are unbounded.
#pragma once

#include <functional>
#include <set>

#include "runtime/network.h"
#include "simulator/event_queue.h"

namespace sidedb {

struct NetworkConditions {
  Duration minimum_latency = 50us;
  Duration maximum_latency = 500us;
  double long_delay_probability = 0;  // of a write, as for a retransmission
  Duration maximum_long_delay = 300ms;
  double reset_probability = 0;  // of a write
  // Otherwise a write arrives with an earlier one, or a whole latency after it. For tests of latency.
  bool delays_each_write = false;
};

class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(EventQueue& events) : events_(events) {}

  // A view for one process on host. While can_send returns false, what it sends is lost, closes included.
  std::unique_ptr<Network> create_network(std::string host, std::function<bool()> can_send);

  // Holds back what source sends to destination, until heal().
  void block_link(const std::string& source, const std::string& destination) {
    blocked_links_.emplace(source, destination);
  }
  // Adds delay to what host sends, until heal().
  void delay_host(const std::string& host, Duration delay) { host_delays_[host] = delay; }
  void heal() {
    blocked_links_.clear();
    host_delays_.clear();
  }

  NetworkConditions conditions;
  // If set, it is called for every write of the side that opened a connection.
  std::function<void(const Address& server, std::string_view bytes)> observe_client_write;

 private:
  struct Socket;
  struct AcceptQueue;
  class SimulatedStream;
  class SimulatedListener;
  class HostNetwork;

  bool is_blocked(const std::string& source, const std::string& destination) const {
    return blocked_links_.contains({source, destination});
  }
  Duration draw_latency();
  // Empty bytes close the connection.
  void send_packet(const std::shared_ptr<Socket>& receiver, std::string bytes);
  void deliver_packet(const std::shared_ptr<Socket>& receiver);

  EventQueue& events_;
  std::set<std::pair<std::string, std::string>> blocked_links_;
  std::map<std::string, Duration> host_delays_;
  std::map<Address, std::weak_ptr<AcceptQueue>> listeners_;
  uint16_t last_automatic_port_ = 40'000;
};

}  // namespace sidedb
