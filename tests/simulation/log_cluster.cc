#include "simulation/log_cluster.h"

#include <gtest/gtest.h>

#include "catalog/log_record.h"
#include "log_client/configuration_change.h"
#include "log_client/membership_follower.h"
#include "log_node/log_node.h"

namespace sidedb {
namespace {

constexpr uint32_t kMapCount = 2;

std::vector<MapRange> make_full_filter() { return {{MapId(1), {}}, {MapId(2), {}}}; }

Task<> wait_for_definition(const ClusterConfig& cluster, NodeName name) {
  while (cluster.find_node(name) == nullptr) {
    if (!co_await read_stored_definition(cluster, name)) co_await sleep_for(200ms);
  }
}

std::string make_random_record(EventQueue& events, const LogWorkload& workload) {
  std::vector<CatalogChange> changes;
  if (events.draw_chance(0.05)) changes.emplace_back(ClaimController{"controller"});
  std::string record;
  begin_log_record(record, changes);
  for (uint32_t map = 1; map <= kMapCount; ++map) {
    const bool is_large = events.draw_chance(workload.large_record_probability / kMapCount);
    const std::string row(events.draw_integer(is_large ? 4 * kMaximumLogEntryBytes : 600), 'r');
    append_mutation(record, {MapId(map), VersionKind::kRow, fmt::format("{:016x}", events.draw_bits()), row});
  }
  finish_log_record(record);
  return record;
}

}  // namespace

class LogCluster::WriterNode : public Node {
 public:
  WriterNode(LogCluster& cluster, const NodeConfig* config) : cluster_(cluster), config_(*config) {}
  ~WriterNode() override { cluster_.checker.writers.erase(writer_.get()); }

  Task<> run_workload() {
    co_await wait_for_definition(process_config_, config_.name);
    writer_ = co_await LogWriter::win_election(process_config_, config_);
    const CatalogPointer catalog = writer_->get_initial_catalog();
    EXPECT_EQ(catalog->primary, config_.name);
    EXPECT_EQ(catalog->lsn, writer_->get_end_lsn());
    if (catalog->term >= cluster_.checker.get_term()) cluster_.primary_name_ = config_.name;
    cluster_.checker.writers.emplace(writer_.get(), &cluster_.simulation.get_machine(config_.name));
    spawn(confirm_reads());
    if (!cluster_.spare_nodes_.empty()) spawn(change_members());
    EventQueue& events = cluster_.simulation.get_events();
    for (;; co_await sleep_for(events.draw_duration(0ms, cluster_.workload.maximum_append_interval))) {
      if (cluster_.workload.is_truncating) writer_->set_truncation_lsn(std::ranges::min(cluster_.reader_lsns_));
      if (cluster_.workload.is_appending && pending_count_ < 100) {
        spawn(commit_record(make_random_record(events, cluster_.workload)));
      }
    }
  }

 private:
  // log-0 stays a member, because a cluster file must name one.
  Task<> change_members() {
    EventQueue& events = cluster_.simulation.get_events();
    std::vector<const NodeConfig*> nodes = cluster_.config.list_primary_candidates();
    nodes.push_back(&cluster_.spare_nodes_.back());
    std::ranges::copy(cluster_.log_nodes_, std::back_inserter(nodes));
    for (CatalogPointer catalog = writer_->get_initial_catalog();;
         co_await sleep_for(events.draw_duration(0ms, 20ms))) {
      cluster_.config.members.update_quorum_members(process_config_.members.list_quorum_members());
      if (!cluster_.workload.is_changing_members) continue;
      Member member = make_member(*nodes[events.draw_integer(nodes.size())]);
      member.state = static_cast<MemberState>(events.draw_integer(4));
      if (member.state == MemberState::kRemoved && (member.name == "log-0" || events.draw_chance(0.8))) continue;
      if (member.role == Role::kLogNode && member.state == MemberState::kActive) {
        RpcChannel channel({member.host, member.port});
        const Result<LogNodeState> state = co_await channel.call(GetLogNodeState{}, 50ms);
        if (!state || state->is_recovering) continue;
      }
      const auto changes =
          plan_configuration_change(process_config_, *catalog, writer_->get_installed_configuration_number(), member);
      if (!changes || changes->empty()) continue;
      std::string record;
      begin_log_record(record, *changes);
      finish_log_record(record);
      catalog = *catalog->apply(*changes, Lsn(writer_->get_end_lsn().value + record.size()));
      spawn(commit_record(std::move(record)));
    }
  }

  // As a session that reads the latest commit and replies.
  Task<> confirm_reads() {
    for (;; co_await sleep_for(cluster_.simulation.get_events().draw_duration(0ms, 50ms))) {
      const Term latest_term = cluster_.checker.get_term();
      const Lsn first_round = writer_->get_next_round();
      EventQueue& events = cluster_.simulation.get_events();
      if (events.draw_chance(0.2)) co_await sleep_for(events.draw_duration(0ms, 5ms));  // a cache miss
      const Lsn round = writer_->request_confirmation(first_round, writer_->get_commit_watermark().get_lsn());
      if (!co_await writer_->get_confirmation_watermark().wait_until(round, 1s) || !writer_->has_lease()) continue;
      EXPECT_GE(writer_->get_initial_catalog()->term, latest_term) << config_.name << " answers a stale read";
      ++cluster_.confirmed_read_count;
    }
  }

  Task<> commit_record(std::string record) {
    const Duration append_time = cluster_.simulation.get_events().get_time();
    const Lsn lsn = writer_->append(record);
    ++pending_count_;
    while (!co_await writer_->get_commit_watermark().wait_until(lsn, 1h)) continue;
    --pending_count_;
    cluster_.checker.add_acknowledgment(lsn, record);
    cluster_.acknowledged_append_time_ = std::max(cluster_.acknowledged_append_time_, append_time);
  }

  LogCluster& cluster_;
  const NodeConfig& config_;
  const ClusterConfig& process_config_ = cluster_.copy_cluster_file();
  std::unique_ptr<LogWriter> writer_;
  size_t pending_count_ = 0;
};

// Its position survives restarts, like a page server's.
class LogCluster::ReaderNode : public Node {
 public:
  ReaderNode(LogCluster& cluster, size_t index) : cluster_(cluster), index_(index) {}

  Task<> run_workload() {
    Lsn& lsn = cluster_.reader_lsns_[index_];
    std::optional<MapRange> filter;
    reader_->set_filter(make_full_filter());
    for (;;) {
      while (!cluster_.workload.is_reading) co_await sleep_for(10ms);
      EventQueue& events = cluster_.simulation.get_events();
      if (index_ > 0 && (!filter || events.draw_chance(0.05))) {
        filter = {MapId(1 + events.draw_integer(kMapCount)), {std::to_string(events.draw_integer(8)), "c"}};
        reader_->set_filter({*filter});
      }
      const Result<LogBatch> batch = co_await reader_->read_batch(lsn);
      if (!batch) {
        ADD_FAILURE() << batch.get_error().message;
        co_return;
      }
      cluster_.checker.add_batch(lsn, *batch, filter);
      lsn = batch->end_lsn;
    }
  }

 private:
  LogCluster& cluster_;
  const size_t index_;
  std::unique_ptr<LogReader> reader_ = LogReader::create(cluster_.copy_cluster_file());
};

class LogCluster::PinningNode : public Node {
 public:
  explicit PinningNode(LogCluster& cluster) : cluster_(cluster) {}

  Task<> run_workload() {
    LogChecker& checker = cluster_.checker;
    for (;; co_await sleep_for(cluster_.simulation.get_events().draw_duration(0ms, 200ms))) {
      if (!cluster_.workload.is_pinning) continue;
      const Lsn acknowledged_lsn = checker.get_acknowledged_lsn();
      const Result<Lsn> lsn = co_await reader_->read_latest_lsn(1s);
      if (!lsn) continue;
      EXPECT_GE(*lsn, acknowledged_lsn);
      if (const auto catalog = co_await reader_->read_catalog(*lsn, 1s)) checker.add_catalog(*lsn, **catalog, false);
      if (const auto start = co_await reader_->read_checkpoint(1s))
        checker.add_catalog(start->first, *start->second, true);
    }
  }

 private:
  LogCluster& cluster_;
  std::unique_ptr<LogReader> reader_ = LogReader::create(cluster_.copy_cluster_file());
};

class LogCluster::PageServerNode : public Node {
 public:
  PageServerNode(LogCluster& cluster, const NodeConfig* config) : cluster_(cluster), config_(*config) {}

  Task<> run_workload() {
    server_.add_handler<GetNodeStatus>([this](GetNodeStatus) { return get_status(); });
    EXPECT_TRUE(server_.listen(config_.get_rpc_address()));
    co_return;
  }

 private:
  Task<Result<NodeStatus>> get_status() const {
    NodeStatus status;
    cluster_.page_server_state.add_to_status(status);
    co_return status;
  }

  LogCluster& cluster_;
  const NodeConfig& config_;
  RpcServer server_;
};

template <typename NodeType, typename... Arguments>
void LogCluster::add_client(const std::string& name, Arguments... arguments) {
  machines_.push_back(&simulation.add_machine(name, [this, arguments...]() -> Task<Result<std::unique_ptr<Node>>> {
    auto node = std::make_unique<NodeType>(*this, arguments...);
    spawn(node->run_workload());
    co_return node;
  }));
}

LogCluster::LogCluster(uint64_t seed, const LogClusterOptions& options)
    : reader_lsns_(options.reader_count), simulation(seed) {
  const auto add_config = [&](const std::string& name, Role role) {
    config.nodes.push_back({.name = name, .role = role, .host = name, .port = 1000, .data_directory = "/data"});
    config.nodes.back().settings.log_file_bytes = options.log_file_bytes;
    config.nodes.back().settings.log_disks_can_roll_back = options.can_disks_roll_back ? 1 : 0;
    config.nodes.back().settings.scrub_interval_ms = options.scrub_interval_ms;
  };
  for (size_t index = 0; index < options.log_node_count; ++index)
    add_config(fmt::format("log-{}", index), Role::kLogNode);
  add_config("primary", Role::kPrimary);
  if (options.has_standby) add_config("standby", Role::kStandby);
  add_config("page-server", Role::kPageServer);

  log_nodes_ = config.list_nodes(Role::kLogNode);
  const auto add_spare_node = [&](const std::string& name, Role role) {
    NodeConfig& node = spare_nodes_.emplace_back(config.nodes.front());
    node.name = node.host = name;
    node.role = role;
    return &node;
  };
  for (size_t index = 0; index < options.spare_node_count; ++index) {
    log_nodes_.push_back(add_spare_node(fmt::format("added-log-{}", index), Role::kLogNode));
  }
  for (const NodeConfig* node : log_nodes_) {
    machines_.push_back(&simulation.add_machine(node->name, [this, node] { return start_log_process(*node); }));
  }
  for (const NodeConfig* node : config.list_primary_candidates()) add_client<WriterNode>(node->name, node);
  if (options.spare_node_count > 0)
    add_client<WriterNode>("added-standby", add_spare_node("added-standby", Role::kStandby));
  for (size_t index = 0; index < options.reader_count; ++index)
    add_client<ReaderNode>(fmt::format("reader-{}", index), index);
  add_client<PinningNode>("pinning-client");
  add_client<PageServerNode>("page-server", config.find_node("page-server"));
  observer_ = &simulation.add_machine("observer");
}

Task<Result<std::unique_ptr<Node>>> LogCluster::start_log_process(const NodeConfig& node) {
  const ClusterConfig& process_config = copy_cluster_file();
  co_await wait_for_definition(process_config, node.name);
  co_return co_await start_log_node(process_config, node);
}

bool LogCluster::is_member(size_t log_node_index) const {
  const NodeName& name = log_nodes_.at(log_node_index)->name;
  return config.find_node(name) != nullptr && config.get_state(name) != MemberState::kRemoved;
}

void LogCluster::block_links(const SimulatedMachine& left, const SimulatedMachine& right) {
  simulation.get_network().block_link(left.get_name(), right.get_name());
  simulation.get_network().block_link(right.get_name(), left.get_name());
}

bool LogCluster::run_until(const std::function<bool()>& is_done, Duration timeout) {
  return simulation.run_until(
      [&] {
        if (!testing::Test::HasFatalFailure()) checker.check_leases();
        // An injected sync failure may still be pending.
        if (is_healed_) std::ranges::for_each(machines_, &SimulatedMachine::start);
        return is_done();
      },
      timeout);
}

void LogCluster::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool LogCluster::wait_for_commit(Duration timeout) {
  const Duration start_time = simulation.get_events().get_time();
  return run_until([&] { return acknowledged_append_time_ > start_time; }, timeout);
}

bool LogCluster::wait_until_active(size_t log_node_index, Duration timeout) {
  for (const Duration deadline = simulation.get_events().get_time() + timeout;
       simulation.get_events().get_time() < deadline; run_for(20ms)) {
    if (is_healed_) accept_uncertain_tail_of_single_node();
    if (const auto status = call_log_node(log_node_index, GetNodeStatus{}); status && !status->is_recovering)
      return true;
  }
  return false;
}

std::optional<LogNodeState> LogCluster::get_state(size_t log_node_index) {
  auto state = call_log_node(log_node_index, GetLogNodeState{});
  return state ? std::optional(*std::move(state)) : std::nullopt;
}

uint64_t LogCluster::get_metric(size_t log_node_index, const std::string& name) {
  return call_log_node(log_node_index, GetNodeStatus{})->metrics.at(name);
}

void LogCluster::verify_retained_records(size_t log_node_index) {
  const Lsn end_lsn = checker.get_observed_lsn();
  const auto read_retained_records = [&]() -> Task<Status> {
    RpcChannel channel(log_nodes_[log_node_index]->get_bulk_address());
    SIDEDB_CO_ASSIGN(const LogCheckpoint checkpoint, co_await channel.call(ReadCheckpoint{}, 1s));
    checker.add_catalog(checkpoint.position.lsn, *checkpoint.catalog, true);
    for (Lsn lsn = checkpoint.position.lsn; lsn < end_lsn;) {
      SIDEDB_CO_ASSIGN(const auto response, co_await channel.call(ReadLogBatch{1, 1, make_full_filter(), lsn}, 1s));
      const LogBatch& batch = response.batch;
      if (batch.end_lsn == lsn) co_return make_error(ErrorCode::kTimeout, "the committed log ends at LSN {}", lsn);
      checker.add_batch(lsn, batch, std::nullopt);
      lsn = batch.end_lsn;
    }
    co_return Ok{};
  };
  // A read may be the first to find a damaged entry, which starts its repair, or may race with a checkpoint.
  Status status = simulation.run_task(*observer_, read_retained_records);
  for (int attempt = 0; attempt < 3 && !status; ++attempt) {
    run_for(2s);
    status = simulation.run_task(*observer_, read_retained_records);
  }
  EXPECT_TRUE(status) << "log node " << log_node_index << ": " << status.get_error().message;
}

void LogCluster::accept_uncertain_tail_of_single_node() {
  if (log_nodes_.size() > 1) return;
  const std::optional<LogNodeState> state = get_state(0);
  if (state && state->is_intact && state->has_uncertain_tail) std::ignore = call_log_node(0, AcceptDataLoss{});
}

void LogCluster::heal_and_verify() {
  simulation.get_network().heal();
  simulation.get_network().conditions = {};
  simulation.scheduling = {};
  workload = {.is_truncating = workload.is_truncating};
  for (SimulatedMachine* machine : machines_) {
    machine->cut_power_after_disk_operations(0);
    machine->get_disk().set_capacity(std::numeric_limits<int64_t>::max());
    machine->resume();
  }
  is_healed_ = true;
  run_for(1s);
  for (size_t index = 0; index < log_nodes_.size(); ++index)
    ASSERT_TRUE(!is_member(index) || wait_until_active(index) || !is_member(index)) << index;
  ASSERT_TRUE(wait_for_commit());

  workload = {.is_appending = false, .is_truncating = false};
  run_for(1s);
  ASSERT_TRUE(run_until([&] { return std::ranges::min(reader_lsns_) >= checker.get_observed_lsn(); }));
  for (size_t index = 0; index < log_nodes_.size(); ++index) {
    if (is_member(index)) verify_retained_records(index);
  }
  checker.check_history();
}

}  // namespace sidedb
