// Seeded random writes, loads, splits, moves and faults. Every read is either refused or equal to the model.
#include "page_client/read_lease.h"
#include "unit/page_server/page_server_cluster.h"

namespace sidedb {
namespace {

constexpr uint64_t kKeyCount = 600;
constexpr int kStepCount = 150;

class RandomFaultScenario : public PageServerCluster {
 public:
  using PageServerCluster::PageServerCluster;

  void run_scenario(bool draws_modes, bool has_long_snapshots = false) {
    draws_modes_ = draws_modes;
    for (int step = 0; step < kStepCount && !testing::Test::HasFailure(); ++step) {
      for (uint64_t count = draw_below(4); count > 0; --count) write_random_rows();
      run_random_action();
      simulation.run_for(std::chrono::microseconds(uint64_t{1} << draw_below(20)));
      check_random_shard();
      if (has_long_snapshots) check_long_snapshots();
    }
    for (const NodeName& server : servers_) restart_server(server);
    wait_until_all_complete();
    for (const NodeName& server : servers_) expect_model_contents(server);
    for (const NodeName& server : servers_) {
      EXPECT_TRUE(wait_until([&] { return is_quiescent(server); })) << server << " has unused files or pending work";
    }
  }

 private:
  uint64_t draw_below(uint64_t limit) { return simulation.get_events().draw_integer(limit); }
  const NodeName& draw_server() { return servers_[draw_below(servers_.size())]; }
  MapId draw_map() { return draw_below(2) == 0 ? kTable : kIndex; }

  void write_random_rows() {
    const VersionKind kind = draw_below(3) == 0 ? VersionKind::kTombstone : VersionKind::kRow;
    snapshots_.push_back(write_rows(draw_below(kKeyCount), 1 + draw_below(80), kind));
  }

  void run_random_action() {
    const NodeName& server = draw_server();
    switch (draw_below(12)) {
      case 0:
        return split_shard(draw_map(), draw_below(kKeyCount));
      case 1:
      case 2:
        return advance_move(draw_map(), draw_below(kKeyCount));
      case 3:
        return run_load();
      case 4:
        return restart_server(server);
      case 5:
        get_machine(server).kill();
        return get_machine(server).start();
      case 6:
        return get_machine(server).cut_power_after_disk_operations(1 + draw_below(30));
      case 7:
        if (get_machine(server).is_running()) old_images_[server] = get_machine(server).get_disk().copy_image();
        return;
      case 8:
        return lose_data(server);
      case 9:
        return truncate_log(servers_);
      case 10:
        return log.set_stalled(server, draw_below(3) == 0);
      default:
        return resume_servers();
    }
  }

  void resume_servers() {
    for (const NodeName& server : servers_) {
      get_machine(server).start();
      log.set_stalled(server, false);
    }
  }

  void wait_until_all_complete() {
    ASSERT_TRUE(wait_until([&] {
      resume_servers();
      return std::ranges::all_of(servers_, [&](const NodeName& server) { return is_complete(server); });
    }));
  }

  // Only one server at a time may lack data.
  void lose_data(const NodeName& server) {
    wait_until_all_complete();
    replace_disk(server, draw_below(3) == 0 ? SimulatedDisk::Image() : old_images_[server]);
  }

  // Adds the third server as a joining replica, or lets it replace one of the others.
  void advance_move(MapId map, uint64_t key_number) {
    const Shard shard = get_shard(map, key_number);
    if (shard.joining.empty()) {
      const auto spare = std::ranges::find_if(servers_, [&](const NodeName& name) { return !shard.has_replica(name); });
      return change_replicas(map, key_number, shard.replicas, {*spare});
    }
    if (draw_below(4) == 0) return change_replicas(map, key_number, shard.replicas, {});
    if (!is_complete(shard.joining[0])) return;
    change_replicas(map, key_number, {shard.replicas[draw_below(2)], shard.joining[0]}, {});
  }

  void run_load() {
    const ConflictPolicy policy = draw_below(2) == 0 ? ConflictPolicy::kReplace : ConflictPolicy::kKeepNewer;
    const auto mode = static_cast<LoadMode>(draws_modes_ ? draw_below(policy == ConflictPolicy::kReplace ? 4 : 3) : 0);
    const TestLoad load = begin_load(draw_below(kKeyCount), 2 + draw_below(200), policy, mode);
    write_random_rows();
    bool is_prepared = upload_objects(draw_server(), load).is_ok();
    for (const NodeName& server : servers_) {
      // A server that has only joining replicas misses the load, and must copy again.
      if (is_prepared && has_replica(server)) is_prepared = prepare_load(server, load).is_ok();
    }
    if (draw_below(3) == 0) restart_server(draw_server());
    if (is_prepared && draw_below(5) > 0) {
      snapshots_.push_back(publish_load(load));
    } else {
      append_change(AbortLoad{load.manifest.load});
    }
  }

  void check_random_shard() {
    if (snapshots_.empty()) return;
    const MapId map = draw_map();
    const Lsn lsn = snapshots_[snapshots_.size() - 1 - draw_below(std::min<size_t>(snapshots_.size(), 20))];
    const NodeName& server = draw_server();
    if (draw_below(4) == 0) std::ignore = call(server, RenewReadLease{1, lsn});
    expect_match_or_refusal(server, map, lsn);
  }

  // Leases a few exact positions, and reads at one of them and at any other. Faults make some leases expire.
  void check_long_snapshots() {
    if (snapshots_.empty()) return;
    if (pins_.empty() || draw_below(15) == 0) pins_.push_back(snapshots_.back());
    if (pins_.size() > 3) pins_.erase(pins_.begin() + static_cast<ptrdiff_t>(draw_below(pins_.size())));
    for (const NodeName& server : servers_) {
      if (!get_machine(server).is_running()) continue;
      std::ignore = call(server, make_lease_request(2, pins_));
      expect_match_or_refusal(server, draw_map(), pins_[draw_below(pins_.size())]);
      expect_match_or_refusal(server, draw_map(), snapshots_[draw_below(snapshots_.size())]);
    }
    simulation.run_for(200ms);
  }

  void expect_match_or_refusal(const NodeName& server, MapId map, Lsn lsn) {
    const Status status = check_range(server, map, get_shard(map, draw_below(kKeyCount)).range, lsn);
    if (status) return;
    const ErrorCode code = status.get_error().code;
    EXPECT_TRUE(code == ErrorCode::kWrongServer || code == ErrorCode::kReplicaBehind ||
                code == ErrorCode::kSnapshotTooOld || code == ErrorCode::kUnavailable || code == ErrorCode::kTimeout)
        << status.get_error().message;
  }

  bool has_replica(const NodeName& server) const {
    return std::ranges::any_of(log.get_catalog().maps, [&](const auto& entry) {
      return std::ranges::any_of(entry.second->shards, [&](const Shard& shard) { return shard.has_replica(server); });
    });
  }

  bool is_quiescent(const NodeName& server) {
    uint64_t file_bytes = 0;
    const auto file_system = get_machine(server).get_disk().create_file_system([] { return false; });
    for (const std::string& path : list_files(server, "")) {
      file_bytes += *(*file_system->open_file(path, OpenMode::kRead, Caching::kBuffered))->get_size();
    }
    const auto metrics = call(server, GetNodeStatus{})->metrics;
    return metrics.at("stored_bytes") == file_bytes && metrics.at("staged_bytes") == 0 &&
           metrics.at("pending_compactions") == 0 && metrics.at("flushed_lsn") == log.get_end_lsn().value;
  }

  std::vector<NodeName> servers_{kServerA, kServerB, kServerC};
  std::map<NodeName, SimulatedDisk::Image> old_images_;
  std::vector<Lsn> snapshots_;
  std::vector<Lsn> pins_;
  bool draws_modes_ = false;  // otherwise every load is an upsert
};

TEST(PageServerRandomFaultTest, NoFaultChangesAnAnswer) {
  for (const uint64_t seed : list_simulation_seeds(5)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    for (const bool draws_modes : {false, true}) RandomFaultScenario(seed).run_scenario(draws_modes);
    if (HasFailure()) break;
  }
}

TEST(PageServerRandomFaultTest, NoFaultChangesAnAnswerUnderLongSnapshots) {
  for (const uint64_t seed : list_simulation_seeds(5)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomFaultScenario(seed).run_scenario(/*draws_modes=*/true, /*has_long_snapshots=*/true);
    if (HasFailure()) break;
  }
}

TEST(PageServerRandomFaultTest, NoFaultChangesAnAnswerWithSharedMerges) {
  Settings settings = make_test_settings();
  settings.large_merge_bytes = 1;
  for (const uint64_t seed : list_simulation_seeds(5)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomFaultScenario(seed, settings).run_scenario(/*draws_modes=*/true, /*has_long_snapshots=*/seed % 2 == 0);
    if (HasFailure()) break;
  }
}

}  // namespace
}  // namespace sidedb
