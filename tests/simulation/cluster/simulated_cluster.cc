#include "simulation/cluster/simulated_cluster.h"

#include "cluster_admin/loss_acceptance.h"
#include "controller/controller.h"
#include "loader/loader.h"
#include "log_client/membership_follower.h"
#include "log_client/quorum.h"
#include "log_node/log_node.h"
#include "page_server/page_server.h"
#include "simulation/cluster/clients.h"

namespace sidedb {
namespace {

constexpr Duration kRecoveryTimeout = 180s;
constexpr Duration kMembershipTimeout = 5s;
constexpr Duration kMembershipPollInterval = 300ms;
constexpr size_t kWritersPerPrimary = 3;
// The files in use and the preallocated ones.
constexpr uint64_t kMaximumIdleLogFiles = 8;

Settings draw_settings(EventQueue& events) {
  const auto draw_from = [&](std::initializer_list<uint64_t> values) {
    return values.begin()[events.draw_integer(values.size())];
  };
  Settings settings;
  settings.cache_bytes = draw_from({4 << 10, 64 << 10, 16 << 20});
  settings.memory_bytes = draw_from({64 << 10, 16 << 20});
  settings.log_file_bytes = draw_from({32 << 10, 128 << 10});
  settings.log_retention_limit_bytes = draw_from({96 << 10, 1 << 30});
  settings.publish_warmup_ms = draw_from({1, 500});
  settings.read_lease_ms = 3000;
  settings.minimum_history_ms = draw_from({200, 2000});
  settings.flush_interval_ms = draw_from({1000, 5000});
  settings.scrub_interval_ms = draw_from({5000, 60'000});
  settings.reserved_disk_bytes = 1 << 20;
  settings.load_lease_ms = 4000;
  settings.page_server_timeout_ms = draw_from({1500, 6000});
  settings.minimum_shard_bytes = draw_from({4 << 10, 16 << 10, 1 << 20});
  settings.index_sweep_percent = draw_from({1, 1, 110});
  settings.large_merge_bytes = draw_from({1, 1, 4 << 20});
  return settings;
}

ClusterShape draw_shape(EventQueue& events) {
  ClusterShape shape{.settings = draw_settings(events)};
  shape.settings.replica_count = events.draw_chance(0.15) ? 3 : 2;
  shape.node_counts[Role::kLogNode] = events.draw_chance(0.15) ? 5 : 3;
  shape.node_counts[Role::kPageServer] = shape.settings.replica_count + events.draw_integer(3);
  shape.node_counts[Role::kPrimary] = 1;
  shape.node_counts[Role::kStandby] = events.draw_chance(0.8);
  shape.node_counts[Role::kController] = 1 + events.draw_integer(2);
  shape.node_counts[Role::kLoader] = 1 + events.draw_integer(3);
  return shape;
}

Task<> terminate_after_removal(const ClusterConfig& cluster, NodeName name) {
  while (cluster.get_state(name) != MemberState::kRemoved) co_await sleep_for(kMembershipPollInterval);
  get_environment().terminate_node("the node was removed");
}

// A node outlives its machine's coroutines, which refer to the driver.
struct DriverNode : Node {
  std::unique_ptr<LoadDriver> driver;
};

}  // namespace

ClusterConfig make_cluster_config(const ClusterShape& shape) {
  ClusterConfig cluster;
  for (const auto& [role, count] : shape.node_counts) {
    for (size_t number = 1; number <= count; ++number) {
      const std::string name = fmt::format("{}-{}", format_role(role), number);
      cluster.nodes.push_back({name, role, name, 1000, "/data", {}, shape.settings});
      if (shape.zone_count > 0) cluster.nodes.back().zone = fmt::format("zone-{}", number % shape.zone_count);
    }
  }
  return cluster;
}

SimulatedCluster::SimulatedCluster(uint64_t seed, const std::function<void(ClusterShape&)>& adjust_shape)
    : simulation_(std::make_unique<Simulation>(seed)), workload_{simulation_->get_events()} {
  ClusterShape shape = draw_shape(workload_.events);
  if (adjust_shape) adjust_shape(shape);
  config_ = make_cluster_config(shape);
  workload_.ddl_probability = workload_.events.draw_chance(0.4) ? 0.006 : 0;
  workload_.abort_probability = workload_.events.draw_chance(0.4) ? 0.3 : 0;
  for (const NodeConfig& node : config_.nodes) add_node_machine(node.name);
  if (shape.replacement_count > 0) plan_replacements(shape);
  for (std::optional<size_t>& unfinished_load : unfinished_loads_) {
    const std::string name = fmt::format("driver-{}", &unfinished_load - unfinished_loads_ + 1);
    add_client(name, [this, &unfinished_load] {
      auto node = std::make_unique<DriverNode>();
      node->driver = LoadDriver::create(read_cluster_file());
      spawn(run_load_client(workload_, *node->driver, unfinished_load));
      return node;
    });
  }
  add_client("analyst", [this] {
    spawn(run_scan_client(workload_, config_));
    return std::make_unique<Node>();
  });
  spawn_on(simulation_->add_machine("observer").get_main_loop(), [this]() -> Task<> {
    const std::unique_ptr<LogReader> log_reader = LogReader::create(config_);
    log_reader_ = log_reader.get();
    co_await run_log_observer(workload_, config_);
  });
}

// The machines refer to the workload.
SimulatedCluster::~SimulatedCluster() { simulation_.reset(); }

void SimulatedCluster::add_node_machine(const NodeName& name) {
  simulation_->add_machine(name, [this, name] { return boot_node(name); });
  machine_names_.push_back(name);
}

const ClusterConfig& SimulatedCluster::read_cluster_file() {
  std::vector<NodeConfig> nodes = config_.nodes;
  for (const NodeConfig* node : config_.list_active_nodes(Role::kLogNode)) {
    if (std::ranges::count(nodes, node->name, &NodeConfig::name) == 0) nodes.push_back(*node);
  }
  return process_configs_.emplace_back(std::move(nodes));
}

void SimulatedCluster::plan_replacements(const ClusterShape& shape) {
  std::vector<NodeConfig> nodes = config_.nodes;
  std::erase_if(nodes, [&](const NodeConfig& node) { return !shape.replaced_roles.contains(node.role); });
  for (size_t number = 1; number <= shape.replacement_count; ++number) {
    NodeConfig& node = nodes[workload_.events.draw_integer(nodes.size())];
    const NodeName old_name = node.name;
    if (node.role == Role::kPrimary) node.role = Role::kStandby;
    node.name = node.host = fmt::format("added-{}-{}", format_role(node.role), number);
    replacements_.push_back({node, old_name});
    add_node_machine(node.name);
  }
  add_client("operator", [this] {
    spawn(run_membership_client(workload_, read_cluster_file(), replacements_));
    return std::make_unique<Node>();
  });
}

void SimulatedCluster::add_client(const std::string& name, std::function<std::unique_ptr<Node>()> start_client) {
  machine_names_.push_back(name);
  simulation_->add_machine(name, [start_client = std::move(start_client)]() -> Task<Result<std::unique_ptr<Node>>> {
    co_return start_client();
  });
}

Task<Result<std::unique_ptr<Node>>> SimulatedCluster::boot_node(NodeName name) {
  if (config_.get_state(name) == MemberState::kRemoved) co_return std::make_unique<Node>();
  const ClusterConfig& cluster = read_cluster_file();
  start_following_membership(cluster);
  // As `sidedb serve`, an added node also starts while the log waits for an operator.
  for (TimePoint read_time = get_monotonic_time() + kMembershipTimeout; !cluster.find_node(name);) {
    co_await sleep_for(kMembershipPollInterval);
    if (get_monotonic_time() < read_time) continue;
    co_await read_stored_definition(cluster, name);
    read_time = get_monotonic_time() + kMembershipTimeout;
  }
  spawn(terminate_after_removal(cluster, name));
  const NodeConfig& node = *cluster.find_node(name);
  SIDEDB_CO_TRY(get_environment().get_file_system().create_directories(node.data_directory));
  if (node.role == Role::kLogNode) co_return co_await start_log_node(cluster, node);
  if (node.role == Role::kPageServer) co_return co_await start_page_server(cluster, node);
  if (node.role == Role::kController) co_return co_await start_controller(cluster, node);
  if (node.role == Role::kLoader) co_return co_await start_loader(cluster, node);
  last_candidate_start_time_ = workload_.events.get_time();
  SIDEDB_CO_ASSIGN(std::unique_ptr<Node> primary, co_await start_primary(cluster, node));
  for (size_t i = 0; i <= kWritersPerPrimary; ++i) {
    const auto is_read_only = [this, &node, i] {
      return i == kWritersPerPrimary || node.name == workload_.read_only_primary;
    };
    spawn(run_transaction_client(workload_, dynamic_cast<PrimaryNode&>(*primary), is_read_only));
  }
  co_return primary;
}

void SimulatedCluster::lose_machine(const std::string& name) {
  workload_.lost_machines.insert(name);
  simulation_->get_machine(name).cut_power();
}

void SimulatedCluster::restore_machine(const std::string& name) {
  if (workload_.lost_machines.contains(name)) return;
  SimulatedMachine& machine = simulation_->get_machine(name);
  machine.cut_power_after_disk_operations(0);
  machine.get_disk().set_capacity(uint64_t{1} << 40);
  machine.resume();
  machine.start();
}

bool SimulatedCluster::wait_for_event(ProtocolEvent event, Duration timeout) {
  const uint64_t count = workload_.event_counts.get_count(event);
  return simulation_->run_until([&] { return workload_.event_counts.get_count(event) > count; }, timeout);
}

bool SimulatedCluster::wait_for_retained_log(double limit_fraction, Duration timeout) {
  const auto expected_bytes =
      static_cast<uint64_t>(limit_fraction * static_cast<double>(get_settings().log_retention_limit_bytes));
  return simulation_->run_until([&] { return workload_.get_retained_log_bytes() >= expected_bytes; }, timeout);
}

ClusterSummary SimulatedCluster::summarize() {
  ClusterConfig remaining_cluster = config_;
  std::erase_if(remaining_cluster.nodes,
                [&](const NodeConfig& node) { return workload_.lost_machines.contains(node.name); });
  ClusterSummary summary = simulation_->run_task(simulation_->get_machine("observer"),
                                                 [&] { return summarize_cluster(remaining_cluster, *log_reader_); });
  // The log may name a lost machine too.
  for (const std::string& name : workload_.lost_machines) summary.statuses.erase(name);
  return summary;
}

std::string SimulatedCluster::find_degradation() {
  const ClusterSummary summary = summarize();
  for (const auto& [name, status] : summary.statuses) {
    if (!status || status->is_recovering) return fmt::format("{} is {}", name, status ? "recovering" : "down");
  }
  if (summary.shard_count.value_or(0) == 0) return "the catalog has no tables or cannot be read";
  return summary.under_replicated_shard_count == 0 ? "" : "shards are under-replicated";
}

std::string SimulatedCluster::find_colocated_replicas() const {
  std::set<std::string> live_zones;
  for (const NodeConfig* server : config_.list_nodes(Role::kPageServer)) {
    if (!workload_.lost_machines.contains(server->name)) live_zones.insert(server->zone);
  }
  for (const auto& [id, map] : workload_.catalog->maps) {
    for (const Shard& shard : map->shards) {
      std::set<std::string> zones;
      for (const NodeName& server : shard.replicas) zones.insert(config_.find_node(server)->zone);
      if (zones.size() < std::min(live_zones.size(), shard.replicas.size())) {
        return fmt::format("shard {} has replicas in only {} zones", shard.id, zones.size());
      }
    }
  }
  return "";
}

std::string SimulatedCluster::find_disk_activity() {
  const ClusterSummary earlier = summarize();
  simulation_->run_for(3s);
  for (const ClusterSummary later = summarize(); const auto& [name, status] : later.statuses) {
    if (config_.find_node(name)->role != Role::kPageServer) continue;
    const Result<NodeStatus>& earlier_status = earlier.statuses.at(name);
    if (!status || !earlier_status || status->get_metric("pending_compactions") > 0 ||
        status->get_metric("disk_written_bytes") != earlier_status->get_metric("disk_written_bytes")) {
      return fmt::format("{} is not idle", name);
    }
  }
  return "";
}

std::string SimulatedCluster::find_garbage() {
  const ClusterSummary summary = summarize();
  for (const auto& [name, status] : summary.statuses) {
    if (!status) return fmt::format("{} is down", name);
    const Role role = config_.find_node(name)->role;
    SimulatedDisk& disk = simulation_->get_machine(name).get_disk();
    if (role == Role::kLogNode && disk.get_used_bytes() > kMaximumIdleLogFiles * get_settings().log_file_bytes) {
      return fmt::format("{} uses {} bytes of disk", name, disk.get_used_bytes());
    }
    if (role != Role::kPageServer) continue;
    const uint64_t segment_bytes = disk.get_used_bytes("/data/segments/");
    if (segment_bytes > status->get_metric("stored_bytes")) {
      return fmt::format("{} has {} bytes of files for {} stored bytes", name, segment_bytes,
                         status->get_metric("stored_bytes"));
    }
  }
  for (const auto& [name, status] : summary.statuses) {
    workload_.event_counts.add_event(ProtocolEvent::kCompaction, status->get_metric("compactions"));
    workload_.event_counts.add_event(ProtocolEvent::kRangeRepair, status->get_metric("range_repairs"));
    workload_.event_counts.add_event(ProtocolEvent::kSweptIndexEntry, status->get_metric("swept_index_entries"));
  }
  return "";
}

bool SimulatedCluster::has_candidate_started_since_last_commit() const {
  return std::ranges::none_of(workload_.history.transactions, [this](const auto& transaction) {
    return transaction.acknowledged_time != kNever && transaction.acknowledged_time > last_candidate_start_time_;
  });
}

void SimulatedCluster::accept_uncertain_tail_beside_lost_node() {
  const auto is_lost = [this](const NodeConfig* node) { return workload_.lost_machines.contains(node->name); };
  if (std::ranges::none_of(config_.list_nodes(Role::kLogNode), is_lost)) return;
  if (!has_candidate_started_since_last_commit()) return;
  std::ignore = simulation_->run_task(simulation_->get_machine("observer"), [this]() -> Task<Status> {
    LogNodeChannels channels = create_log_node_channels(config_, &NodeConfig::get_rpc_address);
    ConcurrentCalls<LogNodeState> calls(channels, GetLogNodeState{}, 200ms);
    while (const auto response = co_await calls.wait_for_response()) {
      const Result<LogNodeState>& state = response->result;
      if (state && state->is_recovering && state->is_intact && !state->is_proven) {
        SIDEDB_CO_TRY(co_await accept_data_loss(config_));
      }
    }
    co_return Ok{};
  });
}

bool SimulatedCluster::wait_for_recovery(const std::function<std::string()>& find_obstacle) {
  const Duration deadline = workload_.events.get_time() + kRecoveryTimeout;
  for (std::string obstacle = find_obstacle(); !obstacle.empty(); obstacle = find_obstacle()) {
    if (workload_.events.get_time() > deadline) {
      workload_.history.violations.push_back(
          fmt::format("{} s after the faults ended, {}", kRecoveryTimeout / 1s, obstacle));
      return false;
    }
    // A fault that was injected earlier, such as a failing sync, may end a node only now.
    for (const std::string& name : machine_names_) restore_machine(name);
    if (workload_.events.get_time() > deadline - kRecoveryTimeout * 3 / 4) accept_uncertain_tail_beside_lost_node();
    simulation_->run_for(500ms);
  }
  return true;
}

std::vector<std::string> SimulatedCluster::finish_and_check() {
  History& history = workload_.history;
  const auto is_recent = [healed_time = workload_.events.get_time()](const auto& record) {
    return record.acknowledged_time != kNever && record.acknowledged_time > healed_time;
  };
  const auto find_missing_progress = [&]() -> std::string {
    if (std::ranges::none_of(history.transactions, is_recent)) return "no transaction has committed";
    return std::ranges::none_of(history.loads, is_recent) ? "no load has been published" : "";
  };
  const auto find_unfinished_work = [&]() -> std::string {
    if (unfinished_loads_[0] || unfinished_loads_[1]) return "a load has not ended";
    if (!replacements_.empty()) return fmt::format("{} has not been replaced", replacements_.front().old_node);
    return summarize().staged_bytes == 0 ? find_degradation() : "staged objects remain";
  };
  const auto read_replicas = [&]() -> Task<Status> {
    SIDEDB_CO_ASSIGN(const Lsn lsn, co_await log_reader_->read_latest_lsn(2s));
    SIDEDB_CO_ASSIGN(const CatalogPointer catalog, co_await log_reader_->read_catalog(lsn, 2s));
    if (catalog->count_under_replicated_shards() > 0) co_return Error{.message = "shards are under-replicated"};
    co_return co_await read_every_replica(workload_, config_, *catalog, lsn);
  };
  const auto find_unreadable_replica = [&]() -> std::string {
    const Status status = simulation_->run_task(simulation_->get_machine("observer"), read_replicas);
    return status ? "" : "a replica is unreadable: " + status.get_error().message;
  };

  const bool has_recovered = wait_for_recovery(find_missing_progress);
  workload_.is_running = false;
  simulation_->run_for(8s);  // for the open transactions
  if (has_recovered && wait_for_recovery(find_unfinished_work) && wait_for_recovery(find_unreadable_replica) &&
      wait_for_recovery([&] { return find_colocated_replicas(); }) &&
      wait_for_recovery([&] { return find_disk_activity(); }) &&
      wait_for_recovery([&] { return find_degradation(); }) && wait_for_recovery([&] { return find_garbage(); })) {
    workload_.event_counts.add_event(ProtocolEvent::kRecoveryWithoutLostMachine, workload_.lost_machines.size());
  }
  simulation_->run_for(1s);  // for the observer
  check_history(history);
  return history.violations;
}

}  // namespace sidedb
