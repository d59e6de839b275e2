#include "page_server/indexes/sweep_coordinator.h"

namespace sidedb {
namespace {

constexpr Duration kRequestTimeout = 3s;
constexpr Duration kRenewalInterval = 1s;
// Scans and their keys go through the bulk gate.
constexpr Duration kScanTimeout = 300s;

}  // namespace

Task<Status> SweepCoordinator::run_sweep(std::vector<const NodeConfig*> servers, MapId index, SweepScope scope) {
  index_ = index;
  scope_ = scope;
  sweep_id_ = get_environment().draw_random();
  scan_status_ = Ok{};
  if (servers.empty()) co_return make_error(ErrorCode::kUnavailable, "no page server responds");
  SIDEDB_CO_TRY(co_await call_server(*servers.front(), JoinSweep{sweep_id_}));
  servers_ = std::move(servers);
  co_await renew_participation();
  const Future<Status> rounds = start_task(run_rounds());
  std::optional<Status> status = co_await rounds.wait_for(kRenewalInterval);
  while (!status) {
    co_await renew_participation();
    status = co_await rounds.wait_for(kRenewalInterval);
  }
  co_await call_servers(servers_, JoinSweep{sweep_id_, /*has_ended=*/true});
  co_return *status;
}

template <typename Request>
Task<Result<typename Request::Response>> SweepCoordinator::call_server(const NodeConfig& server,
                                                                       const Request& request) {
  return channels_.get_channel(server.get_rpc_address()).call(request, kRequestTimeout);
}

template <typename Request, typename Response>
Task<std::vector<Response>> SweepCoordinator::call_servers(const std::vector<const NodeConfig*>& servers,
                                                           const Request& request) {
  std::vector<Task<Response>> calls;
  calls.reserve(servers.size());
  for (const NodeConfig* server : servers) calls.push_back(call_server(*server, request));
  return wait_for_all(std::move(calls));
}

Task<> SweepCoordinator::renew_participation() {
  const std::vector<const NodeConfig*> servers = servers_;
  const std::vector<Status> responses = co_await call_servers(servers, JoinSweep{sweep_id_});
  for (size_t i = 0; i < servers.size(); ++i) {
    if (responses[i]) continue;
    std::erase(servers_, servers[i]);
    if (!scan_channels_) continue;
    scan_status_ = responses[i];
    scan_channels_.reset();
  }
}

Task<Status> SweepCoordinator::run_rounds() {
  Status last_failure = Ok{};  // of a server, which does not keep the others from finishing
  for (uint64_t round = 0, round_count = 1; round < round_count; ++round) {
    const Lsn lsn = store_.get_applied_lsn();
    ReadLease::Pin pin = lease_.add_pin(lsn);
    lease_.request_renewal();
    std::vector<SweepTarget> targets;
    std::vector<const NodeConfig*> target_servers;
    const std::vector<const NodeConfig*> servers = servers_;
    const BeginSweepRound request{sweep_id_, round, index_, scope_, lsn};
    std::vector<Result<SweepTarget>> responses = co_await call_servers(servers, request);
    for (size_t i = 0; i < servers.size(); ++i) {
      if (!responses[i]) last_failure = responses[i].get_error();
      if (!responses[i] || responses[i]->ranges.empty()) continue;
      round_count = std::max(round_count, targets.emplace_back(*std::move(responses[i])).partition.count);
      target_servers.push_back(servers[i]);
    }
    if (targets.empty()) break;
    SIDEDB_CO_TRY(co_await scan_table({sweep_id_, index_, lsn, {}, 0, std::move(targets)}));
    pin.reset();
    std::vector<Task<Status>> completions;
    completions.reserve(target_servers.size());
    for (const NodeConfig* server : target_servers) completions.push_back(finish_round(*server));
    for (const Status& status : co_await wait_for_all(std::move(completions))) {
      if (!status) last_failure = status;
    }
  }
  co_return last_failure;
}

Task<Status> SweepCoordinator::scan_table(SendCurrentKeys request) {
  const CatalogPointer catalog = store_.get_view()->catalog;
  const ShardMap* index_map = catalog->find_map(index_);
  if (index_map == nullptr) co_return make_error(ErrorCode::kUndefinedTable, "index {} was dropped", index_);
  const std::vector<const NodeConfig*> servers = servers_;
  std::vector<std::vector<const Shard*>> assigned_shards(servers.size());
  for (const Shard& shard : catalog->find_map(index_map->table)->shards) {
    std::vector<const Shard*>* fewest = nullptr;
    for (size_t i = 0; i < servers.size(); ++i) {
      if (shard.has_replica(servers[i]->name) && (!fewest || assigned_shards[i].size() < fewest->size()))
        fewest = &assigned_shards[i];
    }
    if (!fewest) co_return make_error(ErrorCode::kUnavailable, "no replica of shard {} takes part", shard.id);
    fewest->push_back(&shard);
  }
  scan_channels_ = std::make_unique<RpcChannelPool>();
  std::vector<Task<Ok>> scans;
  scans.reserve(servers.size());
  for (size_t i = 0; i < servers.size(); ++i) scans.push_back(scan_shards(*servers[i], assigned_shards[i], request));
  co_await wait_for_all(std::move(scans));
  scan_channels_.reset();
  co_return scan_status_;
}

Task<Ok> SweepCoordinator::scan_shards(const NodeConfig& server, std::span<const Shard* const> shards,
                                       SendCurrentKeys request) {
  for (const Shard* shard : shards) {
    request.range = shard->range;
    request.replica_index = std::ranges::find(shard->replicas, server.name) - shard->replicas.begin();
    do {
      if (!scan_status_) co_return Ok{};
      const Result<std::string> resume_key =
          co_await scan_channels_->get_channel(server.get_bulk_address()).call(request, kScanTimeout);
      if (resume_key) request.range.begin = *resume_key;
      if (!resume_key && scan_status_) scan_status_ = resume_key.get_error();
    } while (!request.range.begin.empty());
  }
  co_return Ok{};
}

Task<Status> SweepCoordinator::finish_round(const NodeConfig& server) {
  for (bool is_finished = false; !is_finished;) {
    SIDEDB_CO_ASSIGN(is_finished, co_await call_server(server, FinishSweepRound{sweep_id_}));
  }
  co_return Ok{};
}

}  // namespace sidedb
