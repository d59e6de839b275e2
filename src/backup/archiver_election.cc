#include "backup/archiver_election.h"

#include <spdlog/spdlog.h>

#include "archive/archiver_status.h"
#include "backup/timeline_archiver.h"
#include "runtime/wall_clock.h"

namespace sidedb {
namespace {

constexpr size_t kCandidateLoaderCount = 2;
constexpr Duration kElectionInterval = 1s;
// Each candidate waits one kElectionInterval longer than the one before it.
constexpr Duration kArchiverTimeout = 2s;
// An archiver that writes no head for this long is replaced, since the cause may be on its machine.
constexpr uint64_t kStalledArchiverSeconds = 20;
constexpr Duration kFirstTakeoverDelay = 20s;

std::optional<int> find_candidate_rank(const ClusterConfig& cluster, const NodeConfig& config) {
  std::vector<const NodeConfig*> candidates = cluster.list_nodes(Role::kController);
  const std::vector<const NodeConfig*> loaders = cluster.list_active_nodes(Role::kLoader);
  candidates.insert(candidates.end(), loaders.begin(),
                    loaders.begin() + std::min(loaders.size(), kCandidateLoaderCount));
  const auto found = std::ranges::find(candidates, config.name, &NodeConfig::name);
  return found == candidates.end() ? std::nullopt : std::optional<int>(found - candidates.begin());
}

class ArchiverElection {
 public:
  ArchiverElection(const ClusterConfig& cluster, const NodeConfig& config)
      : cluster_(cluster), config_(config), clients_(cluster) {}

  Task<> run_rounds() {
    for (TimePoint healthy_time = get_monotonic_time();; co_await sleep_for(kElectionInterval)) {
      const std::optional<int> rank = find_candidate_rank(cluster_, config_);
      if (!rank) continue;
      const Result<CatalogPointer> catalog = co_await clients_.read_latest_catalog();
      const BackupState state = catalog ? *(*catalog)->backup : BackupState();
      const bool is_own = state.archiver == config_.name || (state.archiver.empty() && *rank == 0);
      bool has_archiver = false;
      if (!state.url.empty() && !is_own) has_archiver = co_await is_archiver_healthy(state);
      if (state.url.empty()) lag_seconds_ = 0;
      if (state.url.empty() || has_archiver) {
        healthy_time = get_monotonic_time();
        continue;
      }
      if (!is_own && get_monotonic_time() < healthy_time + kArchiverTimeout + *rank * kElectionInterval) continue;
      const ClaimArchiver action{config_.name, ClaimId(get_environment().draw_random() | 1)};
      const auto claim = co_await clients_.propose_change(ChangeBackup{action, state.epoch});
      if (!claim) continue;
      spdlog::info("archiving the backup to {}", state.url);
      co_await run_archiver(claim->lsn);
      healthy_time = get_monotonic_time();
    }
  }

 private:
  Task<bool> is_archiver_healthy(const BackupState& state) {
    const NodeConfig* node = cluster_.find_node(state.archiver);
    if (node == nullptr) co_return false;
    const Result<NodeStatus> status =
        co_await channels_.get_channel(node->get_rpc_address()).call(GetNodeStatus{}, kElectionInterval);
    if (!status || status->get_metric(kBackupEpochMetric) != state.epoch.value) co_return false;
    lag_seconds_ = status->get_metric(kBackupLagMetric);
    if (status->get_metric(kBackupHeadAgeMetric) >= kStalledArchiverSeconds)
      co_return get_monotonic_time() < next_takeover_time_;
    if (status->get_metric(kBackupHeadCountMetric) > 0) {
      next_takeover_time_ = {};
      takeover_delay_ = kFirstTakeoverDelay;
    }
    co_return true;
  }

  Task<> run_archiver(Lsn epoch) {
    ArchiverStatus& status = get_archiver_status();
    status.head_time = get_unix_microseconds();
    status.restorable_time = status.head_time - static_cast<int64_t>(std::exchange(lag_seconds_, 0)) * (1s / 1us);
    status.head_count = 0;
    status.is_replaced = false;
    status.epoch = epoch.value;
    if (loop_ == nullptr) loop_ = &get_environment().create_event_loop("backup", Priority::kForeground);
    const Future<Ok> end = start_task(archive_on_own_loop(epoch));
    // The archiver itself may be blocked in a call of the store.
    while (!co_await end.wait_for(kElectionInterval)) {
      const Result<CatalogPointer> catalog = co_await clients_.read_latest_catalog();
      if (catalog && (*catalog)->backup->epoch != epoch) status.is_replaced = true;
    }
    if (status.head_count > 0) takeover_delay_ = kFirstTakeoverDelay;
    if (compute_age_seconds(status.head_time) >= kStalledArchiverSeconds) {
      next_takeover_time_ = get_monotonic_time() + takeover_delay_;
      takeover_delay_ *= 2;
    }
    status.epoch = 0;
  }

  Task<Ok> archive_on_own_loop(Lsn epoch) {
    co_return co_await run_on_loop(*loop_, [&] {
      if (!resources_) resources_ = std::make_unique<ArchiverResources>(cluster_);
      return archive_until_replaced(*resources_, epoch);
    });
  }

  const ClusterConfig& cluster_;
  const NodeConfig& config_;
  ClusterClients clients_;
  RpcChannelPool channels_;
  uint64_t lag_seconds_ = 0;  // as the archiver last reported it
  // After its own stall, this node replaces no stalled archiver until then. The delay doubles until a head is written,
  // so that an outage of the store causes few claims.
  TimePoint next_takeover_time_;
  Duration takeover_delay_ = kFirstTakeoverDelay;
  // These are created when this node first becomes the archiver.
  EventLoop* loop_ = nullptr;
  std::unique_ptr<ArchiverResources> resources_;
};

Task<> run_archiver_election(const ClusterConfig& cluster, const NodeConfig& config) {
  ArchiverElection election(cluster, config);
  co_await election.run_rounds();
}

}  // namespace

void start_archiver_election(const ClusterConfig& cluster, const NodeConfig& config) {
  if (config.role == Role::kController || config.role == Role::kLoader) spawn(run_archiver_election(cluster, config));
}

}  // namespace sidedb
