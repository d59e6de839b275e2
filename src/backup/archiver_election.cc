#include "backup/archiver_election.h"

#include <spdlog/spdlog.h>

#include "backup/timeline_archiver.h"
#include "runtime/node.h"

namespace sidedb {
namespace {

constexpr size_t kCandidateLoaderCount = 2;
constexpr Duration kElectionInterval = 1s;
// Each candidate waits one kElectionInterval longer than the one before it.
constexpr Duration kArchiverTimeout = 2s;

std::optional<int> find_candidate_rank(const ClusterConfig& cluster, const NodeConfig& config) {
  std::vector<const NodeConfig*> candidates = cluster.list_nodes(Role::kController);
  const std::vector<const NodeConfig*> loaders = cluster.list_active_nodes(Role::kLoader);
  candidates.insert(candidates.end(), loaders.begin(),
                    loaders.begin() + std::min(loaders.size(), kCandidateLoaderCount));
  const auto found = std::ranges::find(candidates, config.name, &NodeConfig::name);
  return found == candidates.end() ? std::nullopt : std::optional<int>(found - candidates.begin());
}

Task<bool> is_node_responsive(const ClusterConfig& cluster, RpcChannelPool& channels, NodeName name) {
  const NodeConfig* node = cluster.find_node(name);
  if (node == nullptr) co_return false;
  co_return (co_await channels.get_channel(node->get_rpc_address()).call(GetNodeStatus{}, kElectionInterval)).is_ok();
}

Task<> run_archiver_election(const ClusterConfig& cluster, const NodeConfig& config) {
  ClusterClients clients(cluster);
  RpcChannelPool channels;
  // These are created when this node first becomes the archiver.
  EventLoop* loop = nullptr;
  std::unique_ptr<ArchiverResources> resources;
  for (TimePoint response_time = get_monotonic_time();; co_await sleep_for(kElectionInterval)) {
    const std::optional<int> rank = find_candidate_rank(cluster, config);
    if (!rank) continue;
    const Result<CatalogPointer> catalog = co_await clients.read_latest_catalog();
    const BackupState state = catalog ? *(*catalog)->backup : BackupState();
    const bool is_own = state.archiver == config.name || (state.archiver.empty() && *rank == 0);
    bool has_archiver = false;
    if (!state.url.empty() && !is_own) has_archiver = co_await is_node_responsive(cluster, channels, state.archiver);
    if (state.url.empty() || has_archiver) {
      response_time = get_monotonic_time();
      continue;
    }
    if (!is_own && get_monotonic_time() < response_time + kArchiverTimeout + *rank * kElectionInterval) continue;
    const auto claim = co_await clients.propose_change(ChangeBackup{ClaimArchiver{config.name}, state.epoch});
    if (!claim) continue;
    spdlog::info("archiving the backup to {}", state.url);
    if (loop == nullptr) loop = &get_environment().create_event_loop("backup", Priority::kForeground);
    co_await run_on_loop(*loop, [&] {
      if (!resources) resources = std::make_unique<ArchiverResources>(cluster);
      return archive_until_replaced(*resources, claim->lsn);
    });
    response_time = get_monotonic_time();
  }
}

}  // namespace

void start_archiver_election(const ClusterConfig& cluster, const NodeConfig& config) {
  if (config.role == Role::kController || config.role == Role::kLoader) spawn(run_archiver_election(cluster, config));
}

}  // namespace sidedb
