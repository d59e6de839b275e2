#include "bench/fault_monitor.h"

#include "cluster_admin/cluster_observer.h"
#include "runtime/rpc.h"
#include "runtime/system_environment.h"

namespace sidedb {
namespace {

constexpr Duration kPollInterval = 500ms;
constexpr Duration kPollTimeout = 3s;
constexpr double kSameFaultSeconds = 2;

}  // namespace

// Belongs to the loop, except for is_stopped.
struct FaultMonitor::State {
  NightClock clock;
  const ClusterConfig& cluster;
  std::atomic<bool> is_stopped = false;
  std::vector<FaultRecord> faults;

  // Returns the index of the fault.
  size_t record_failure(const NodeConfig& node, double answer_time) {
    auto fault = std::ranges::find_if(faults, [&](const FaultRecord& other) {
      return other.role == node.role && std::abs(other.begin_time - answer_time) < kSameFaultSeconds;
    });
    if (fault == faults.end()) fault = faults.insert(fault, {.role = node.role, .begin_time = answer_time});
    fault->nodes.push_back(node.name);
    return fault - faults.begin();
  }

  static Task<> watch_redundancy(std::shared_ptr<State> self, size_t fault_index) {
    static const std::unique_ptr<LogReader> log_reader = LogReader::create(self->cluster);
    for (; !self->is_stopped; co_await sleep_for(2 * kPollInterval)) {
      const ClusterSummary summary = co_await summarize_cluster(self->cluster, *log_reader);
      if (!summary.shard_count || summary.under_replicated_shard_count > 0) continue;
      self->faults[fault_index].recovery_time = self->clock.get_time();
      break;
    }
  }

  static Task<> watch_node(std::shared_ptr<State> self, const NodeConfig& node) {
    RpcChannel channel(node.get_rpc_address());
    std::optional<double> answer_time;
    // The nodes are polled at different times, and with a request that costs them nothing.
    co_await sleep_for(Duration(get_environment().draw_random() % kPollInterval.count()));
    for (; !self->is_stopped; co_await sleep_for(kPollInterval)) {
      if (co_await channel.call(Echo{}, kPollTimeout)) {
        answer_time = self->clock.get_time();
      } else if (answer_time) {
        const size_t fault_index = self->record_failure(node, *answer_time);
        answer_time.reset();
        spawn(node.role == Role::kPageServer ? watch_redundancy(self, fault_index)
                                             : watch_restart(self, node, fault_index));
      }
    }
  }

  static Task<> watch_restart(std::shared_ptr<State> self, const NodeConfig& node, size_t fault_index) {
    RpcChannel channel(node.get_rpc_address());
    for (; !self->is_stopped && !self->faults[fault_index].recovery_time; co_await sleep_for(kPollInterval)) {
      const Result<NodeStatus> status = co_await channel.call(GetNodeStatus{}, kPollTimeout);
      if (status && !status->is_recovering) self->faults[fault_index].recovery_time = self->clock.get_time();
    }
  }
};

FaultMonitor::FaultMonitor(const NightState& night, const ClusterConfig& cluster, EventLoop& loop)
    : loop_(loop), state_(std::make_shared<State>(night.clock, cluster)) {
  for (const NodeConfig& node : cluster.nodes) {
    spawn_on(loop, [state = state_, &node] { return State::watch_node(state, node); });
  }
}

FaultMonitor::~FaultMonitor() { state_->is_stopped = true; }

std::vector<FaultRecord> FaultMonitor::list_faults() const {
  return run_synchronously(loop_, [&]() -> Task<std::vector<FaultRecord>> { co_return state_->faults; });
}

}  // namespace sidedb
