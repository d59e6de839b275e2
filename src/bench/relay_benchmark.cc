#include "bench/relay_benchmark.h"

#include <random>

#include "runtime/future.h"
#include "runtime/node.h"
#include "runtime/rpc.h"

namespace sidedb {
namespace {

constexpr Duration kEchoTimeout = 5s;

// The mix of bench/workload, and the cache misses that it has on a large table.
constexpr double kAmendFraction = 0.7;
constexpr double kListFraction = 0.1;
constexpr int kAmendRowCount = 2;
constexpr double kAmendMissFraction = 0.4;
constexpr int kListMissCount = 5;

// How the primary batches one kind of request on a network; see proposer.cc and read_coalescer.cc.
struct BatchPolicy {
  size_t request_bytes;  // per item
  size_t response_bytes;
  Duration minimum_interval;
  Duration interval_per_item;  // of the largest message
  Duration interval_per_message;
};
constexpr BatchPolicy kAppendPolicy{260, 0, 600us, 60us, 0us};
constexpr BatchPolicy kReadPolicy{30, 400, 0us, 0us, 170us};
constexpr Duration kMaximumSendInterval = 2ms;
constexpr int kSendsPerRoundTrip = 3;
constexpr int kRoundTripSampleCount = 16;

// Its result is true once required_count of its items are answered, and false once that is impossible.
struct Quorum {
  void count_item(bool is_answered) {
    if (required_count == 0 || required_count > open_count) return;
    --open_count;
    required_count -= is_answered;
    if (required_count == 0 || required_count > open_count) result.set_value(required_count == 0);
  }

  size_t open_count;
  size_t required_count;
  Future<bool> result;
};

// Sends the queued items of each node as one message.
class Batcher {
 public:
  Batcher(std::vector<const NodeConfig*> nodes, const BatchPolicy& policy)
      : nodes_(std::move(nodes)), policy_(policy), queues_(nodes_.size()) {}

  size_t get_node_count() const { return nodes_.size(); }
  bool is_idle() const { return !is_scheduled_ && open_call_count_ == 0; }

  void add_item(size_t node_index, std::shared_ptr<Quorum> quorum) {
    queues_[node_index].push_back(std::move(quorum));
    if (!std::exchange(is_scheduled_, true)) spawn(send_batch());
  }

 private:
  using Items = std::vector<std::shared_ptr<Quorum>>;

  Task<> send_batch() {
    // It always suspends, so that the items of one transaction leave together.
    co_await sleep_for(std::max<Duration>(next_send_time_ - get_monotonic_time(), 1ns));
    Duration interval{};
    size_t greatest_item_count = 0;
    for (size_t i = 0; i < queues_.size(); ++i) {
      if (queues_[i].empty()) continue;
      interval += policy_.interval_per_message;
      greatest_item_count = std::max(greatest_item_count, queues_[i].size());
      ++open_call_count_;
      spawn(send_message(*nodes_[i], std::exchange(queues_[i], {})));
    }
    interval += policy_.interval_per_item * static_cast<int64_t>(greatest_item_count);
    interval = std::min({interval, kMaximumSendInterval, mean_round_trip_ / kSendsPerRoundTrip});
    next_send_time_ = get_monotonic_time() + std::max(interval, policy_.minimum_interval);
    is_scheduled_ = false;
  }

  Task<> send_message(const NodeConfig& node, Items items) {
    const Echo request{std::string(items.size() * policy_.request_bytes, '\0'), items.size() * policy_.response_bytes};
    const TimePoint start_time = get_monotonic_time();
    const auto response = co_await channels_.get_channel(node.get_rpc_address()).call(request, kEchoTimeout);
    if (response) mean_round_trip_ += (get_monotonic_time() - start_time - mean_round_trip_) / kRoundTripSampleCount;
    for (const std::shared_ptr<Quorum>& quorum : items) quorum->count_item(response.is_ok());
    --open_call_count_;
  }

  const std::vector<const NodeConfig*> nodes_;
  const BatchPolicy& policy_;
  RpcChannelPool channels_;
  std::vector<Items> queues_;
  TimePoint next_send_time_;
  Duration mean_round_trip_{};
  bool is_scheduled_ = false;
  size_t open_call_count_ = 0;
};

class Relay {
 public:
  explicit Relay(const ClusterConfig& cluster)
      : appends_(cluster.list_nodes(Role::kLogNode), kAppendPolicy),
        reads_(cluster.list_nodes(Role::kPageServer), kReadPolicy) {}

  Task<RelayLatencies> run_arrivals(double transaction_rate, double seconds) {
    const TimePoint start_time = get_monotonic_time();
    std::exponential_distribution<double> gaps(transaction_rate);
    size_t arrival_count = 0;
    for (std::chrono::duration<double> offset{}; offset.count() < seconds; offset += gaps(random_) * 1s) {
      const TimePoint arrival_time = start_time + std::chrono::duration_cast<Duration>(offset);
      if (const Duration delay = arrival_time - get_monotonic_time(); delay > 0s) co_await sleep_for(delay);
      spawn(run_transaction(arrival_time));
      ++arrival_count;
    }
    while (latencies_.transactions.size() < arrival_count || !appends_.is_idle() || !reads_.is_idle()) {
      co_await sleep_for(10ms);
    }
    co_return std::exchange(latencies_, {});
  }

 private:
  static float measure_latency(TimePoint start_time, bool has_succeeded) {
    return has_succeeded ? std::chrono::duration<float, std::milli>(get_monotonic_time() - start_time).count()
                         : INFINITY;
  }

  Task<bool> read_rows(size_t row_count) {
    if (row_count == 0) co_return true;
    const auto quorum = std::make_shared<Quorum>(row_count, row_count);
    for (size_t i = 0; i < row_count; ++i) reads_.add_item(random_() % reads_.get_node_count(), quorum);
    co_return co_await quorum->result;
  }

  Task<bool> commit_transaction() {
    const TimePoint start_time = get_monotonic_time();
    const size_t node_count = appends_.get_node_count();
    const auto quorum = std::make_shared<Quorum>(node_count, node_count / 2 + 1);
    for (size_t i = 0; i < node_count; ++i) appends_.add_item(i, quorum);
    const bool is_committed = co_await quorum->result;
    latencies_.commits.push_back(measure_latency(start_time, is_committed));
    co_return is_committed;
  }

  Task<> run_transaction(TimePoint arrival_time) {
    const double choice = std::uniform_real_distribution()(random_);
    bool has_succeeded = true;
    if (choice < kListFraction) {
      has_succeeded = co_await read_rows(1);  // the index range
      has_succeeded &= co_await read_rows(kListMissCount);
    } else {
      if (choice < kListFraction + kAmendFraction) {
        has_succeeded = co_await read_rows(std::binomial_distribution(kAmendRowCount, kAmendMissFraction)(random_));
      }
      has_succeeded &= co_await commit_transaction();
    }
    latencies_.transactions.push_back(measure_latency(arrival_time, has_succeeded));
  }

  Batcher appends_;
  Batcher reads_;
  std::mt19937_64 random_{get_environment().draw_random()};
  RelayLatencies latencies_;
};

}  // namespace

Task<RelayLatencies> run_relay(const ClusterConfig& cluster, double transaction_rate, double seconds) {
  constexpr double kWarmupSeconds = 0.2;
  Relay relay(cluster);
  co_await relay.run_arrivals(transaction_rate, kWarmupSeconds);  // opens the connections
  co_return co_await relay.run_arrivals(transaction_rate, seconds);
}

}  // namespace sidedb
