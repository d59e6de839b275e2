// Fault sequences that are too long or too specific for the random injector, under the same workload and checks.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster_admin/loss_acceptance.h"
#include "simulation/cluster/simulated_cluster.h"
#include "simulation/cluster/stored_pages.h"

namespace sidedb {
namespace {

using enum ProtocolEvent;

constexpr Duration kEventTimeout = 60s;
constexpr uint64_t kLogRetentionLimitBytes = 96 << 10;

class DirectedFaultsTest : public testing::TestWithParam<uint64_t> {
 protected:
  // Returns once a load has been published. The primary is then primary-1.
  void start_cluster(size_t page_server_count, size_t standby_count = 0) {
    cluster_.emplace(GetParam(), [&](ClusterShape& shape) {
      shape.node_counts[Role::kPageServer] = page_server_count;
      shape.node_counts[Role::kStandby] = standby_count;
      shape.settings.replica_count = 2;
      shape.settings.log_retention_limit_bytes = kLogRetentionLimitBytes;
      if (adjust_settings_) adjust_settings_(shape.settings);
    });
    if (starts_primary_last_) {
      get_machine("primary-1").kill();
      get_simulation().run_for(2s);
      get_machine("primary-1").start();
    }
    ASSERT_TRUE(cluster_->wait_for_event(kPublish, kEventTimeout));
  }

  void TearDown() override {
    get_simulation().get_network().heal();
    for (const std::string& name : cluster_->list_machines()) cluster_->restore_machine(name);
    EXPECT_THAT(cluster_->finish_and_check(), testing::IsEmpty());
  }

  Simulation& get_simulation() { return cluster_->get_simulation(); }
  SimulatedMachine& get_machine(const std::string& name) { return get_simulation().get_machine(name); }

  void fill_disk(const std::string& name) {
    get_machine(name).get_disk().set_capacity(get_machine(name).get_disk().get_used_bytes());
  }

  void replace_disk(const std::string& name) {
    get_machine(name).cut_power();
    get_machine(name).get_disk().restore_image({});
    get_machine(name).start();
  }

  // Runs until a publish request is on its way, and keeps it there until the network heals.
  void delay_next_publish() {
    ASSERT_TRUE(cluster_->wait_for_event(kPublishRequest, kEventTimeout));
    for (const char* driver : {"driver-1", "driver-2"}) get_simulation().get_network().block_link(driver, "primary-1");
  }

  // Returns once a load is prepared. Its seal request stays on its way until the network heals.
  void start_cluster_with_delayed_seal(size_t page_server_count) {
    adjust_settings_ = [](Settings& settings) { settings.load_lease_ms = 60'000; };
    start_cluster(page_server_count);
    // The workload may abort the load meanwhile.
    for (;;) {
      ASSERT_TRUE(cluster_->wait_for_event(kSealRequest, kEventTimeout));
      for (const char* driver : {"driver-1", "driver-2"})
        get_simulation().get_network().block_link(driver, "primary-1");
      get_simulation().run_for(200ms);
      if (!cluster_->get_workload().catalog->open_loads.empty()) return;
      get_simulation().get_network().heal();
    }
  }

  // is_done may run the simulation.
  bool poll_until(const std::function<bool()>& is_done, Duration timeout) {
    for (Duration waited{}; waited < timeout; waited += 200ms) {
      get_simulation().run_for(200ms);
      if (is_done()) return true;
    }
    return false;
  }

  bool wait_for_full_redundancy(Duration timeout) {
    return poll_until([&] { return cluster_->find_degradation().empty(); }, timeout);
  }

  void expect_truncation_beyond_retention_limit() {
    const Workload& workload = cluster_->get_workload();
    const Lsn expected_start_lsn(workload.history.observed_lsn.value + 2 * kLogRetentionLimitBytes);
    EXPECT_TRUE(get_simulation().run_until([&] { return workload.log_start_lsn > expected_start_lsn; }, 120s));
  }

  // Corrupts the oldest page of the event table on servers, which no client reads, while their peer is down and has not
  // been evicted yet. Expects that the peer stays a replica.
  void expect_no_removal_beside_corrupt_page(const std::vector<NodeName>& servers, const NodeName& peer) {
    for (const NodeName& server : servers) {
      get_machine(server).kill();  // a running server may have replaced the files of its checkpoint
      const std::vector<StoredPage> pages = list_stored_pages(get_machine(server));
      const auto page = std::ranges::find(pages, kEventMap, &StoredPage::map);
      ASSERT_NE(page, pages.end());
      corrupt_page(get_machine(server), *page);
      get_machine(server).start();
    }
    cluster_->wait_for_retained_log(1.25, kEventTimeout);
    get_simulation().run_for(5s);
    EXPECT_TRUE(get_event_shard().has_replica(peer));
    get_machine(peer).start();
    EXPECT_TRUE(wait_for_full_redundancy(kEventTimeout));
  }

  // Starts a cluster without scrubbing and splits, and runs it until the event table has a few runs.
  void start_cluster_without_scrubbing(size_t page_server_count, uint64_t replica_count = 2) {
    adjust_settings_ = [replica_count](Settings& settings) {
      settings.replica_count = replica_count;
      settings.scrub_interval_ms = 3'600'000;
      settings.minimum_shard_bytes = 1 << 20;
    };
    start_cluster(page_server_count);
    get_simulation().run_for(20s);
  }

  Shard get_event_shard() { return cluster_->get_workload().catalog->find_map(kEventMap)->shards.front(); }

  std::function<void(Settings&)> adjust_settings_;
  bool starts_primary_last_ = false;
  std::optional<SimulatedCluster> cluster_;
};

TEST_P(DirectedFaultsTest, SealedLoadSurvivesTwoDiskLossesWithFullRedundancyBetween) {
  start_cluster(2);
  cluster_->get_workload().is_running = false;  // the primary's checks of locked keys would notice the loss
  get_simulation().run_for(3s);
  get_machine("primary-1").kill();
  get_machine("primary-1").start();
  cluster_->get_workload().is_running = true;
  delay_next_publish();
  cluster_->get_workload().is_running = false;
  for (const char* server : {"page_server-1", "page_server-2"}) {
    replace_disk(server);
    if (wait_for_full_redundancy(5s)) continue;
    get_simulation().get_network().heal();
    ASSERT_TRUE(wait_for_full_redundancy(kEventTimeout));
  }
  get_simulation().get_network().heal();
  get_simulation().run_for(1s);
  cluster_->get_workload().is_running = true;
}

TEST_P(DirectedFaultsTest, LoadWithADelayedSealSurvivesTwoDiskLossesWithFullRedundancyBetween) {
  start_cluster_with_delayed_seal(2);
  replace_disk("page_server-1");
  if (wait_for_full_redundancy(5s)) replace_disk("page_server-2");
}

TEST_P(DirectedFaultsTest, SealOfLostObjectsDoesNotBlockTheReplacementOfAPageServer) {
  start_cluster_with_delayed_seal(3);
  const Catalog& catalog = *cluster_->get_workload().catalog;
  ASSERT_FALSE(catalog.open_loads.empty());
  const MapId table = catalog.open_loads.begin()->second.begin.tables.front();
  const std::vector<NodeName> replicas = catalog.find_map(table)->shards.front().replicas;
  replace_disk(replicas[0]);
  if (wait_for_full_redundancy(5s)) cluster_->lose_machine(replicas[1]);
}

TEST_P(DirectedFaultsTest, DeposedPrimaryWithoutPendingCommitsAnswersNoRead) {
  start_cluster(2, 1);
  Workload& workload = cluster_->get_workload();
  workload.read_only_primary = "primary-1";
  workload.is_running = false;  // a publish would be a pending commit
  get_simulation().run_for(8s);
  workload.is_running = true;
  for (const std::string& name : cluster_->list_machines()) {
    if (name == "primary-1" || name.starts_with("page_server")) continue;
    get_simulation().get_network().block_link(name, "primary-1");
    get_simulation().get_network().block_link("primary-1", name);
  }
  ASSERT_TRUE(cluster_->wait_for_event(kFailover, kEventTimeout));
  get_simulation().run_for(5s);
  workload.read_only_primary.clear();
}

TEST_P(DirectedFaultsTest, PublishThatOutlastsTheDriversTimeoutsAppliesAtMostOnce) {
  start_cluster(2);
  ASSERT_TRUE(cluster_->wait_for_event(kPublishRequest, kEventTimeout));
  get_machine("primary-1").pause();
  get_simulation().run_for(150s);
}

TEST_P(DirectedFaultsTest, PublishOfAZombieDriverIsRefusedAfterItsLeaseExpires) {
  start_cluster(2);
  delay_next_publish();
  get_machine("driver-1").pause();
  get_machine("driver-2").pause();
  ASSERT_TRUE(get_simulation().run_until([&] { return cluster_->get_workload().catalog->open_loads.empty(); }, 30s));
}

TEST_P(DirectedFaultsTest, PublishIsRepeatedAfterThePrimarysReadLeaseExpires) {
  adjust_settings_ = [](Settings& settings) { settings.minimum_history_ms = 200; };
  start_cluster(2);
  for (int round = 0; round < 10; ++round) {
    ASSERT_TRUE(cluster_->wait_for_event(kSeal, kEventTimeout));
    for (const char* server : {"page_server-1", "page_server-2"}) {
      get_simulation().get_network().block_link("primary-1", server);
    }
    get_simulation().run_for(1500us * cluster_->get_settings().read_lease_ms);
    get_simulation().get_network().heal();
    get_simulation().run_for(500ms);
  }
}

TEST_P(DirectedFaultsTest, FullPageServerDiskStopsLoadsButNotCommits) {
  start_cluster(2);
  fill_disk("page_server-1");
  get_simulation().run_for(3s);  // for the loads that were uploaded before
  EXPECT_FALSE(cluster_->wait_for_event(kSeal, 10s));
  EXPECT_TRUE(cluster_->wait_for_event(kAcknowledgment, 5s));
}

TEST_P(DirectedFaultsTest, ShardsOfAPageServerWhoseDiskStaysFullMoveToTheOthers) {
  // The first shards may otherwise all be on the other two servers, and then nothing could move.
  starts_primary_last_ = true;
  start_cluster(3);
  const auto has_replica = [&] {
    return std::ranges::any_of(cluster_->get_workload().catalog->maps, [](const auto& entry) {
      return std::ranges::any_of(entry.second->shards,
                                 [](const Shard& shard) { return shard.has_replica("page_server-1"); });
    });
  };
  ASSERT_TRUE(get_simulation().run_until(has_replica, kEventTimeout));
  get_machine("page_server-1").get_disk().set_capacity(0);
  ASSERT_TRUE(get_simulation().run_until(std::not_fn(has_replica), kEventTimeout));
  EXPECT_TRUE(poll_until([&] { return cluster_->summarize().under_replicated_shard_count == 0; }, kEventTimeout));
  EXPECT_TRUE(cluster_->wait_for_event(kPublish, kEventTimeout));
}

TEST_P(DirectedFaultsTest, ClusterRecoversAfterEveryDiskWasFullAcrossAPowerLoss) {
  start_cluster(3);
  for (const NodeConfig& node : cluster_->get_config().nodes) fill_disk(node.name);
  get_simulation().run_for(10s);
  for (const NodeConfig& node : cluster_->get_config().nodes) get_machine(node.name).cut_power();
  for (const NodeConfig& node : cluster_->get_config().nodes) get_machine(node.name).start();
  get_simulation().run_for(10s);
}

TEST_P(DirectedFaultsTest, DeadThirdReplicaWithoutASpareStopsNeitherCommitsNorTruncation) {
  adjust_settings_ = [](Settings& settings) { settings.replica_count = 3; };
  start_cluster(3);
  get_machine("page_server-1").cut_power();
  expect_truncation_beyond_retention_limit();
}

TEST_P(DirectedFaultsTest, PageServerThatOnlyThePrimaryCannotReachStopsNeitherCommitsNorTruncation) {
  start_cluster(3);
  get_simulation().get_network().block_link("primary-1", get_event_shard().replicas.front());
  expect_truncation_beyond_retention_limit();
}

TEST_P(DirectedFaultsTest, LaggingServerWithoutASpareRestoresTheLostDiskOfItsPeer) {
  start_cluster(2);
  ASSERT_TRUE(wait_for_full_redundancy(kEventTimeout));
  get_machine("page_server-1").cut_power();
  EXPECT_TRUE(cluster_->wait_for_retained_log(2, 120s));
  replace_disk("page_server-2");
}

TEST_P(DirectedFaultsTest, ReplicasOfAResponsiveServerBeyondTheRetentionLimitDoNotCountInTheStatus) {
  start_cluster(2);
  get_simulation().get_network().block_link("primary-1", "page_server-1");
  ASSERT_TRUE(cluster_->wait_for_retained_log(3, 180s));
  const ClusterSummary summary = cluster_->summarize();
  ASSERT_TRUE(summary.shard_count);
  EXPECT_GE(summary.under_replicated_shard_count, summary.shard_count);  // it includes pinned dropped shards
}

TEST_P(DirectedFaultsTest, LaggingReplicaIsNotEvictedBesideAnUndetectedCorruptPage) {
  start_cluster_without_scrubbing(3, 3);
  get_machine("page_server-1").cut_power();
  ASSERT_TRUE(cluster_->wait_for_retained_log(0.75, kEventTimeout));
  expect_no_removal_beside_corrupt_page({"page_server-2", "page_server-3"}, "page_server-1");
}

TEST_P(DirectedFaultsTest, SilentServerIsNotReplacedByACopyOfACorruptPage) {
  start_cluster_without_scrubbing(3);
  const std::vector<NodeName> replicas = get_event_shard().replicas;
  get_machine(replicas[0]).cut_power();
  expect_no_removal_beside_corrupt_page({replicas[1]}, replicas[0]);
}

TEST_P(DirectedFaultsTest, ReplicasWithCorruptPagesOfDifferentKeysRepairEachOther) {
  adjust_settings_ = [](Settings& settings) { settings.scrub_interval_ms = 2000; };
  start_cluster(2);
  SimulatedMachine& left = get_machine("page_server-1");
  SimulatedMachine& right = get_machine("page_server-2");
  const auto count_repairs = [&] {
    uint64_t repair_count = 0;
    for (const auto& [name, status] : cluster_->summarize().statuses)
      repair_count += status->get_metric("range_repairs");
    return repair_count;
  };
  // A compaction may replace a corrupt file before anything reads it, so a round may need no repair by key range.
  for (int round = 0; round < 10 && count_repairs() < 2; ++round) {
    ASSERT_TRUE(poll_until([&] { return !list_disjoint_page_pairs(left, right).empty(); }, kEventTimeout));
    const auto pairs = list_disjoint_page_pairs(left, right);
    const auto& [left_page, right_page] = pairs[get_simulation().get_events().draw_integer(pairs.size())];
    corrupt_page(left, left_page);
    corrupt_page(right, right_page);
    get_simulation().run_for(2ms * cluster_->get_settings().scrub_interval_ms);
    ASSERT_TRUE(wait_for_full_redundancy(kEventTimeout));
  }
  EXPECT_GE(count_repairs(), 2);
}

TEST_P(DirectedFaultsTest, PageServersAreLostOneAfterAnotherAtPublishes) {
  start_cluster(4);
  for (const char* server : {"page_server-1", "page_server-2"}) {
    ASSERT_TRUE(cluster_->wait_for_event(kPublish, kEventTimeout));
    cluster_->lose_machine(server);
    ASSERT_TRUE(wait_for_full_redundancy(kEventTimeout));
  }
}

TEST_P(DirectedFaultsTest, ServersThatHadOnlyDroppedReplicasKeepALaterLoadAcrossAPowerLoss) {
  adjust_settings_ = [](Settings& settings) {
    settings.memory_bytes = settings.minimum_shard_bytes = settings.log_retention_limit_bytes = 16 << 20;
    settings.log_file_bytes = 128 << 10;
    settings.minimum_history_ms = 30'000;
    settings.flush_interval_ms = 120'000;
    settings.page_server_timeout_ms = 60'000;
  };
  // The first tables would otherwise avoid page servers that are still starting, and no later one would get their
  // servers.
  starts_primary_last_ = true;
  start_cluster(8);
  Workload& workload = cluster_->get_workload();
  workload.ddl_probability = 0;
  const auto get_map = [&] { return *workload.catalog->find_map(workload.catalog->find_table(get_table_name(0))->id); };
  const auto get_servers = [&] { return get_map().shards.front().replicas; };
  const auto replace_table_until = [&](const std::function<bool()>& is_done) {
    workload.is_running = workload.replaces_first_table = true;
    ASSERT_TRUE(get_simulation().run_until(is_done, kEventTimeout));
    workload.replaces_first_table = false;
  };
  const auto restart_server = [&](const NodeName& name) {
    get_machine(name).cut_power();
    get_machine(name).start();
  };
  const std::vector<NodeName> servers = get_servers();
  workload.is_running = false;  // so that no transaction waits for these servers while it holds a lock
  get_simulation().run_for(4s);
  for (const NodeName& server : servers) get_simulation().get_network().block_link("primary-1", server);
  get_simulation().run_for(1500ms);
  replace_table_until([&] { return get_servers() != servers; });
  // Every other server flushes after its restart, which would permit a truncation of the log.
  get_simulation().get_network().heal();
  get_simulation().run_for(8s);
  for (const NodeConfig* node : cluster_->get_config().list_nodes(Role::kPageServer)) {
    if (std::ranges::count(servers, node->name) == 0) restart_server(node->name);
  }
  get_simulation().run_for(2s);
  replace_table_until([&] { return get_servers() == servers; });
  ASSERT_TRUE(poll_until([&] { return get_map().last_publish_lsn > Lsn(); }, kEventTimeout));
  get_simulation().run_for(1s);
  for (const NodeName& server : servers) restart_server(server);
}

TEST_P(DirectedFaultsTest, RemainingLogNodesRestartAfterPowerLosses) {
  start_cluster(2);
  cluster_->lose_machine("log_node-1");
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(cluster_->wait_for_event(kAcknowledgment, kEventTimeout));
    get_simulation().run_for(2s);
    ASSERT_TRUE(cluster_->wait_for_event(kAcknowledgment, kEventTimeout));
    // Without the lost node, only the running candidates can prove that the logs are current.
    for (const std::string& name : cluster_->list_machines()) {
      if (!name.starts_with("primary") && !name.starts_with("standby")) get_machine(name).cut_power();
    }
    for (const std::string& name : cluster_->list_machines()) cluster_->restore_machine(name);
  }
}

TEST_P(DirectedFaultsTest, RemainingLogNodesKeepEveryCommitAcrossPowerLossesOfAllMachines) {
  start_cluster(2);
  cluster_->lose_machine("log_node-1");
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(cluster_->wait_for_event(kAcknowledgment, kEventTimeout));
    get_simulation().run_for(2s);
    ASSERT_TRUE(cluster_->wait_for_event(kAcknowledgment, kEventTimeout));
    for (const std::string& name : cluster_->list_machines()) get_machine(name).cut_power();
    for (const std::string& name : cluster_->list_machines()) cluster_->restore_machine(name);
    ASSERT_FALSE(cluster_->wait_for_event(kAcknowledgment, 5s));
    // No directory was rolled back, so the history checker still requires every acknowledged commit.
    const Result<AcceptedLoss> loss =
        get_simulation().run_task(get_machine("observer"), [&] { return accept_data_loss(cluster_->get_config()); });
    ASSERT_TRUE(loss) << loss.get_error().message;
  }
}

INSTANTIATE_TEST_SUITE_P(Directed, DirectedFaultsTest, testing::ValuesIn(list_simulation_seeds(3)),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace sidedb
