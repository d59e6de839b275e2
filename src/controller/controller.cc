#include "controller/controller.h"

#include <spdlog/spdlog.h>

#include "archive/archiver_status.h"
#include "controller/load_leases.h"
#include "controller/load_splits.h"
#include "controller/page_server_monitor.h"
#include "holds/hold_enforcement.h"
#include "log_client/log_reader.h"
#include "placement/dropped_shards.h"
#include "placement/placement_planner.h"
#include "protocol/controller_heartbeat.h"
#include "protocol/placement_messages.h"
#include "runtime/failover_channel.h"
#include "runtime/synchronization.h"

namespace sidedb {
namespace {

constexpr Duration kIdleInterval = 250ms;
constexpr Duration kBusyInterval = 5ms;  // while a load waits for its shards
constexpr Duration kRequestTimeout = 1s;
// After a longer gap between rounds this node was paused or cut off, and missed renewals and reports.
constexpr Duration kMaximumRoundGap = 3s;
constexpr Duration kTakeoverTimeout = 3s;
constexpr Duration kPrepareShardsTimeout = 10s;
constexpr std::chrono::microseconds kTimeRecordInterval = 10min;
// Each record with catalog changes costs every page server a round trip and a new catalog, so shard changes share
// records of up to about this size.
constexpr size_t kPlacementRecordBytes = 2048;

void add_records(std::vector<ProposePlacement>& records, std::vector<CatalogChange> changes) {
  size_t record_bytes = kPlacementRecordBytes;
  for (CatalogChange& change : changes) {
    if (record_bytes >= kPlacementRecordBytes) {
      records.emplace_back();
      record_bytes = 0;
    }
    record_bytes += serialize(change).size();
    records.back().changes.push_back(std::move(change));
  }
}

std::set<MapId> list_changed_maps(const std::vector<ProposePlacement>& records) {
  std::set<MapId> maps;
  for (const ProposePlacement& record : records) {
    for (const CatalogChange& change : record.changes) {
      if (const auto* split = std::get_if<SplitShard>(&change)) maps.insert(split->map);
      if (const auto* move = std::get_if<ChangeReplicas>(&change)) maps.insert(move->map);
    }
  }
  return maps;
}

class Controller final : public Node {
 public:
  Controller(const ClusterConfig& cluster, const NodeConfig& config)
      : cluster_(cluster),
        config_(config),
        log_reader_(LogReader::create(cluster)),
        primary_(cluster, Role::kPrimary),
        monitor_(cluster, config.settings) {}

  Status start() {
    server_.add_handler<GetNodeStatus>([this](GetNodeStatus) -> Task<Result<NodeStatus>> {
      co_return add_archiver_metrics({.is_active = is_active(),
                                      .metrics = {{"epoch", epoch_.value},
                                                  {"changes", change_count_},
                                                  {"records", record_count_},
                                                  {"rounds", round_count_},
                                                  {"catalog_bytes", measure_catalog_bytes()}}});
    });
    server_.add_handler<RenewLoadLease>([this](RenewLoadLease request) { return renew_load_lease(request.load); });
    server_.add_handler<SaveLoadCheckpoint>([this](auto request) { return save_load_checkpoint(std::move(request)); });
    server_.add_handler<GetLapsedLoad>([this](GetLapsedLoad request) { return find_lapsed_load(request.load); });
    server_.add_handler<PrepareShards>([this](PrepareShards request) { return prepare_shards(std::move(request)); });
    SIDEDB_TRY(server_.listen(config_.get_rpc_address()));
    spawn(run_rounds());
    spawn(watch_lagging_servers());
    spawn(enforce_hold_limits(cluster_, [this] { return is_active() ? catalog_ : nullptr; }));
    return Ok{};
  }

 private:
  // A PrepareShards call in progress.
  struct Preparation {
    PrepareShards request;
    TimePoint deadline;
    SplitStage stage = SplitStage::kBeforeSpreading;
    Future<Lsn> result;
  };

  bool is_active() const { return epoch_ && catalog_->controller_epoch <= epoch_; }

  uint64_t measure_catalog_bytes() {
    if (std::exchange(measured_catalog_lsn_, catalog_->lsn) != catalog_->lsn)
      catalog_bytes_ = serialize(*catalog_).size();
    return catalog_bytes_;
  }

  Status check_active() const {
    if (is_active()) return Ok{};
    return make_error(ErrorCode::kUnavailable, "{} is not the active controller", config_.name);
  }

  Task<Status> renew_load_lease(LoadId load) {
    SIDEDB_CO_TRY(check_active());
    co_return load_leases_.renew_lease(*catalog_, load);
  }

  Task<Status> save_load_checkpoint(SaveLoadCheckpoint request) {
    SIDEDB_CO_TRY(check_active());
    co_return load_leases_.save_checkpoint(*catalog_, std::move(request));
  }

  Task<Result<GetLapsedLoad::Response>> find_lapsed_load(LoadId load) const {
    SIDEDB_CO_TRY(check_active());
    if (get_monotonic_time() - last_round_ > kMaximumRoundGap) co_return std::nullopt;
    co_return load_leases_.find_lapsed_load(load);
  }

  Task<Result<Lsn>> prepare_shards(PrepareShards request) {
    SIDEDB_CO_TRY(check_active());
    if (!std::ranges::is_sorted(request.sample_keys)) {
      co_return make_error(ErrorCode::kInvalidParameterValue, "sample_keys are not sorted");
    }
    const Future<Lsn> result;
    new_preparations_.push_back(
        {std::move(request), get_monotonic_time() + kPrepareShardsTimeout, SplitStage::kBeforeSpreading, result});
    work_available_.notify();
    if (const std::optional<Lsn> lsn = co_await result.wait_for(2 * kPrepareShardsTimeout)) co_return *lsn;
    co_return make_error(ErrorCode::kTimeout, "the controller cannot reach the log or the primary");
  }

  Task<> run_rounds() {
    for (;; co_await work_available_.wait_for(preparations_.empty() ? kIdleInterval : kBusyInterval)) {
      // Taken before the catalog is read, so that the catalog has their tables and loads.
      std::ranges::move(std::exchange(new_preparations_, {}), std::back_inserter(preparations_));
      std::erase_if(preparations_, [](const Preparation& preparation) {
        return get_monotonic_time() > preparation.deadline + kPrepareShardsTimeout;
      });
      if (!co_await refresh_catalog()) continue;
      if (!is_active()) {
        co_await claim_role_if_vacant();
        if (!is_active()) continue;
        if (!co_await refresh_catalog()) continue;
        last_round_ = {};
      }
      if (get_monotonic_time() - std::exchange(last_round_, get_monotonic_time()) > kMaximumRoundGap) {
        load_leases_.renew_all_leases();
        monitor_.reset_timeouts();
      }
      std::vector<CatalogChange> changes = load_leases_.plan_aborts(*catalog_);
      plan_time_record(changes);
      ++round_count_;
      send_heartbeat_if_due();
      co_await monitor_.poll_servers(catalog_->lsn);
      request_dropped_shard_copies();
      co_await propose_changes(std::move(changes), plan_shard_changes());
    }
  }

  Task<Status> refresh_catalog() {
    SIDEDB_CO_ASSIGN(const Lsn latest_lsn, co_await log_reader_->read_latest_lsn(kRequestTimeout));
    SIDEDB_CO_ASSIGN(catalog_,
                     co_await log_reader_->read_catalog(std::max(latest_lsn, catalog_->lsn), kRequestTimeout));
    co_return Ok{};
  }

  void send_heartbeat_if_due() {
    if (get_monotonic_time() < next_heartbeat_time_) return;
    next_heartbeat_time_ = get_monotonic_time() + kIdleInterval;
    start_task(primary_.call(SendControllerHeartbeat{epoch_}, kRequestTimeout, kRequestTimeout));
  }

  Task<> watch_lagging_servers() {
    for (;; co_await sleep_for(kIdleInterval)) {
      if (!is_active()) continue;
      const auto servers = co_await primary_.call(ListLaggingServers{}, kRequestTimeout, kRequestTimeout);
      if (servers) monitor_.set_lagging_servers(*servers);
    }
  }

  Task<> claim_role_if_vacant() {
    const NodeConfig* holder = cluster_.find_node(catalog_->controller);
    if (holder && holder != &config_) {
      // The primary judges, because a holder that this node cannot reach may work, and one that it reaches may not.
      const auto silence_ms = co_await primary_.call(SendControllerHeartbeat{}, kRequestTimeout, kRequestTimeout);
      if (!silence_ms || Duration(*silence_ms * 1ms) < kTakeoverTimeout) co_return;
    }
    const auto claim =
        co_await primary_.call(ProposeChange{ClaimController{config_.name}}, kRequestTimeout, kRequestTimeout);
    if (!claim) co_return;
    epoch_ = claim->lsn;
    spdlog::info("active controller at epoch {}", epoch_);
  }

  void plan_time_record(std::vector<CatalogChange>& changes) const {
    const int64_t now = get_environment().get_wall_time().time_since_epoch() / 1us;
    const auto& times = catalog_->recorded_times;
    if (times.empty() || std::abs(now - times.rbegin()->second) > kTimeRecordInterval.count()) {
      changes.emplace_back(RecordTime{now});
    }
  }

  // A request that fails is repeated in the next round.
  void request_dropped_shard_copies() {
    for (auto& [name, replicas] : plan_dropped_shard_copies(monitor_.get_views(), catalog_->lsn)) {
      const NodeConfig* server = cluster_.find_node(name);
      if (!server) continue;
      RpcChannel& channel = page_server_channels_.get_channel(server->get_rpc_address());
      start_task(channel.call(CopyDroppedReplicas{std::move(replicas)}, kRequestTimeout));
    }
  }

  // Also answers the preparations whose map needs no further change.
  std::vector<ProposePlacement> plan_shard_changes() {
    // Two plans may change the same shard, so they never share a record.
    std::vector<ProposePlacement> records;
    PlacementInput input{*catalog_, monitor_.get_views(), monitor_.get_shard_rates(), config_.settings};
    for (const Preparation& preparation : preparations_) {
      std::vector<CatalogChange> splits = plan_load_splits(input, preparation.request, preparation.stage);
      if (splits.empty()) input.preparing_maps.insert(preparation.request.map);
      add_records(records, std::move(splits));
    }
    add_records(records, plan_placement_changes(input));

    const std::set<MapId> changing_maps = list_changed_maps(records);
    for (Preparation& preparation : std::exchange(preparations_, {})) {
      const bool is_changing =
          changing_maps.contains(preparation.request.map) || is_spreading_shards(input, preparation.request);
      const bool is_finished =
          !is_changing && std::exchange(preparation.stage, SplitStage::kFinal) == SplitStage::kFinal;
      if (is_finished || get_monotonic_time() >= preparation.deadline) {
        preparation.result.set_value(catalog_->lsn);
      } else {
        preparations_.push_back(std::move(preparation));
      }
    }
    return records;
  }

  // A change that fails is out of date or met a failover; the next round plans again.
  Task<> propose_changes(std::vector<CatalogChange> changes, std::vector<ProposePlacement> records) {
    std::vector<Task<Ok>> proposals;
    proposals.reserve(changes.size() + records.size());
    for (CatalogChange& change : changes) proposals.push_back(propose_record(ProposeChange{std::move(change)}, 1));
    for (const ProposePlacement& record : records) proposals.push_back(propose_record(record, record.changes.size()));
    co_await wait_for_all(std::move(proposals));
  }

  template <typename Proposal>
  Task<Ok> propose_record(Proposal proposal, size_t change_count) {
    proposal.controller_epoch = epoch_;
    if (const auto result = co_await primary_.call(std::move(proposal), kRequestTimeout, kRequestTimeout)) {
      change_count_ += change_count;
      ++record_count_;
    } else {
      spdlog::debug("catalog change refused: {}", result.get_error());
    }
    co_return Ok{};
  }

  const ClusterConfig& cluster_;
  const NodeConfig& config_;
  std::unique_ptr<LogReader> log_reader_;
  FailoverChannel primary_;
  PageServerMonitor monitor_;
  RpcChannelPool page_server_channels_;
  RpcServer server_;
  Notifier work_available_;
  CatalogPointer catalog_ = std::make_shared<Catalog>();
  Lsn epoch_;
  TimePoint next_heartbeat_time_ = TimePoint::min();
  TimePoint last_round_ = get_monotonic_time();
  LoadLeases load_leases_{config_.settings.load_lease_ms * 1ms};
  std::vector<Preparation> new_preparations_;
  std::vector<Preparation> preparations_;
  uint64_t change_count_ = 0;
  uint64_t record_count_ = 0;
  uint64_t round_count_ = 0;
  Lsn measured_catalog_lsn_;
  uint64_t catalog_bytes_ = 0;
};

}  // namespace

Task<Result<std::unique_ptr<Node>>> start_controller(const ClusterConfig& cluster, const NodeConfig& config) {
  auto controller = std::make_unique<Controller>(cluster, config);
  SIDEDB_CO_TRY(controller->start());
  co_return controller;
}

}  // namespace sidedb
