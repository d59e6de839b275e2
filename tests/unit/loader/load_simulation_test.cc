// Runs whole loads on a simulated cluster while its nodes, and the driver, fail at random.
#include <spdlog/spdlog.h>

#include "bulk_load/driver/cluster_clients.h"
#include "bulk_load/load_driver.h"
#include "controller/controller.h"
#include "loader/loader.h"
#include "loader_fixture.h"
#include "log_node/log_node.h"
#include "page_server/page_server.h"
#include "primary/primary.h"
#include "runtime/rpc.h"
#include "runtime/wall_clock.h"
#include "simulator/simulation.h"
#include "sql/rows/row_builder.h"

namespace sidedb {
namespace {

constexpr size_t kRowCount = 1500;
constexpr size_t kFileCount = 3;
constexpr std::string_view kImportDirectory = "/import";

// Row i is in file i / (kRowCount / kFileCount). A split that starts inside a long name guesses a wrong quote state.
std::string make_name(size_t row_index) {
  std::string name = fmt::format("{:04}", row_index * 7919 % kRowCount);
  for (size_t line = 0; line < (row_index % 300 == 7 ? 400 : row_index % 3); ++line) name += "\nx,y";
  return name;
}

Task<Status> write_input_files(size_t padding_bytes) {
  FileSystem& file_system = get_environment().get_file_system();
  SIDEDB_CO_TRY(file_system.create_directories(std::string(kImportDirectory)));
  for (size_t file_index = 0; file_index < kFileCount; ++file_index) {
    std::string text = "name,note\n";
    for (size_t i = 0; i < kRowCount / kFileCount; ++i) {
      const std::string name = make_name(file_index * (kRowCount / kFileCount) + i);
      text += fmt::format("\"{}\",\",{}\"\n", name, std::string(padding_bytes + i % 200, ','));
    }
    const std::string path = fmt::format("{}/{}.csv", kImportDirectory, file_index);
    SIDEDB_CO_ASSIGN(const auto file, file_system.open_file(path, OpenMode::kCreate, Caching::kBuffered));
    SIDEDB_CO_TRY(file->write(0, text));
    SIDEDB_CO_TRY(file->sync());
  }
  co_return file_system.sync_directory(std::string(kImportDirectory));
}

Task<Result<std::unique_ptr<Node>>> start_role(const ClusterConfig& cluster, const NodeConfig& config) {
  if (config.role == Role::kLogNode) return start_log_node(cluster, config);
  if (config.role == Role::kPageServer) return start_page_server(cluster, config);
  if (config.role == Role::kController) return start_controller(cluster, config);
  if (config.role == Role::kLoader) return start_loader(cluster, config);
  return start_primary(cluster, config);
}

struct DriverNode : Node {
  std::unique_ptr<LoadDriver> driver;
  std::optional<ClusterClients> clients;
};

class LoadSimulationTest : public testing::TestWithParam<uint64_t> {
 protected:
  LoadSimulationTest() {
    add_nodes(Role::kLogNode, 3);
    add_nodes(Role::kPageServer, 4);
    add_nodes(Role::kPrimary, 1);
    add_nodes(Role::kStandby, 1);
    add_nodes(Role::kController, 1);
    add_nodes(Role::kLoader, 4);
    simulation.scheduling.maximum_job_delay = 20ms;
    for (const NodeConfig& node : cluster.nodes) {
      SimulatedMachine& machine = simulation.add_machine(node.name, [&] { return start_role(cluster, node); });
      if (node.role == Role::kLoader) SIDEDB_CHECK(simulation.run_task(machine, [] { return write_input_files(0); }));
    }
    // The sequence makes the keys depend on the records' order, which every repeated task must reproduce.
    table->columns[0].default_value = {.kind = DefaultKind::kSequence, .sequence = SequenceId(3)};
    run_transaction([&](EngineSession& session) -> Task<Status> {
      SIDEDB_CO_TRY(co_await session.lock_schema());
      SIDEDB_CO_TRY(session.change_catalog(PutTable{*table}));
      co_return session.change_catalog(PutSequence{{SequenceId(3), "items_id_seq"}});
    });
  }

  void add_nodes(Role role, size_t count) {
    const Settings settings{.memory_bytes = role == Role::kLoader ? 32'768U : 1U << 20,
                            .log_file_bytes = 1 << 20,
                            .page_server_timeout_ms = 3000,
                            .minimum_shard_bytes = 16'384};
    for (size_t i = 0; i < count; ++i) {
      const std::string name = fmt::format("{}-{}", format_role(role), i);
      cluster.nodes.push_back({name, role, name, 5000, "/data", {std::string(kImportDirectory)}, settings});
    }
  }

  // Runs a transaction on whichever node is the primary, until it succeeds.
  void run_transaction(const std::function<Task<Status>(EngineSession&)>& run_statements) {
    for (int attempt = 0; attempt < 200; ++attempt, simulation.run_for(200ms)) {
      SimulatedMachine& machine = simulation.get_machine(cluster.list_primary_candidates()[attempt % 2]->name);
      const auto try_transaction = [&]() -> Task<Status> {
        auto* node = static_cast<PrimaryNode*>(machine.get_node());
        const std::unique_ptr<EngineSession> session = node ? node->create_engine_session() : nullptr;
        if (!session) co_return make_error(ErrorCode::kNotPrimary, "standby");
        session->begin_transaction();
        session->begin_statement();
        SIDEDB_CO_TRY(co_await run_statements(*session));
        SIDEDB_CO_TRY(co_await session->commit());
        co_return co_await session->wait_until_durable();
      };
      // A deposed primary restarts, which destroys the task.
      std::optional<Status> status;
      spawn_on(machine.get_main_loop(), [&]() -> Task<> { status = co_await try_transaction(); });
      if (simulation.run_until([&] { return status.has_value(); }, 120s) && *status) return;
    }
    FAIL() << "no transaction succeeded";
  }

  std::vector<KeyedRow> read_map(MapId map) {
    std::vector<KeyedRow> rows;
    run_transaction([&](EngineSession& session) -> Task<Status> {
      rows.clear();
      for (std::optional<KeyRange> range = KeyRange{}; range;) {
        SIDEDB_CO_ASSIGN(RowBatch batch, co_await session.read_range(map, *range, Direction::kForward, 1000));
        rows.insert(rows.end(), batch.rows.begin(), batch.rows.end());
        range = std::move(batch.remaining);
      }
      co_return Ok{};
    });
    return rows;
  }

  // Each start of the driver's machine runs the load again, under the same label, until it has a result.
  Task<Result<std::unique_ptr<Node>>> start_driver() {
    SIDEDB_CO_TRY(co_await write_input_files(padding_bytes));
    auto node = std::make_unique<DriverNode>();
    node->driver = LoadDriver::create(cluster);
    spawn(run_load_until_final(*node->driver));
    co_return std::unique_ptr<Node>(std::move(node));
  }

  void record_progress(const LoadProgress& reported) {
    progress = reported;
    spdlog::debug("phase {}: {} rows mapped, {} built {}", fmt::underlying(progress.phase), progress.mapped_row_count,
                  progress.built_row_count, progress.delay_reason);
  }

  Task<> run_load_until_final(LoadDriver& driver) {
    const LoadOptions options{.inputs = {{"items", {fmt::format("{}/*.csv", kImportDirectory)}}},
                              .label = "night",
                              .is_on_workers = GetParam() % 2 == 0,
                              .report_progress = std::bind_front(&LoadSimulationTest::record_progress, this),
                              .split_bytes = split_bytes,
                              .partition_bytes = partition_bytes};
    while (!result) {
      Result<LoadResult> outcome = co_await driver.run_load(options);
      if (!outcome) spdlog::info("the load failed: {}", outcome.get_error());
      if (outcome || !is_retryable(outcome.get_error().code)) result = std::move(outcome);
    }
  }

  // One machine fails for a while. Loaders are the most likely.
  void inject_fault() {
    EventQueue& events = simulation.get_events();
    const size_t index = events.draw_integer(cluster.nodes.size() + 9);
    const std::string name = index < cluster.nodes.size()    ? cluster.nodes[index].name
                             : index == cluster.nodes.size() ? "driver"
                                                             : fmt::format("loader-{}", index % 4);
    SimulatedMachine& machine = simulation.get_machine(name);
    const uint64_t kind = events.draw_integer(4);
    spdlog::info("fault of kind {} on {}", kind, name);
    if (kind == 0) machine.kill();
    if (kind == 1) machine.cut_power();
    if (kind == 2) machine.pause();
    if (kind == 3) simulation.isolate_machine(name);
    simulation.run_for(events.draw_duration(0s, events.draw_chance(0.3) ? 25s : 300ms));
    simulation.get_network().heal();
    machine.resume();
    machine.start();
  }

  uint64_t read_metric(const NodeName& node, const std::string& metric) {
    return simulation.run_task(simulation.get_machine("driver"), [&]() -> Task<uint64_t> {
      RpcChannel channel(cluster.find_node(node)->get_rpc_address());
      co_return (co_await channel.call(GetNodeStatus{}, 5s))->metrics.at(metric);
    });
  }

  uint64_t sum_metric(Role role, const std::string& metric) {
    uint64_t sum = 0;
    for (const NodeConfig* node : cluster.list_nodes(role)) sum += read_metric(node->name, metric);
    return sum;
  }

  // The load has many more partitions than the loaders have slots, and their memory holds all segments. Without the
  // controller, the shards stay on the first two page servers.
  void start_load_of_many_partitions() {
    simulation.get_machine("controller-0").kill();
    padding_bytes = 1000;  // two loaders
    for (NodeConfig& node : cluster.nodes) {
      if (node.role != Role::kLoader) continue;
      SimulatedMachine& machine = simulation.get_machine(node.name);
      machine.kill();
      node.settings.memory_bytes = 16 << 20;
      machine.start();
      SIDEDB_CHECK(simulation.run_task(machine, [&] { return write_input_files(padding_bytes); }));
    }
    partition_bytes = split_bytes = 40'000;
    simulation.add_machine("driver", [&] { return start_driver(); });
  }

  // Separates the loaders from each other when the build begins, and completes the load.
  uint64_t count_rows_mapped_again(Duration separation) {
    EXPECT_TRUE(simulation.run_until([&] { return progress.phase == LoadPhase::kBuilding; }, 180s));
    for (const NodeConfig* source : cluster.list_nodes(Role::kLoader)) {
      for (const NodeConfig* destination : cluster.list_nodes(Role::kLoader))
        simulation.get_network().block_link(source->name, destination->name);
    }
    const uint64_t mapped_row_count = sum_metric(Role::kLoader, "mapped_rows");
    simulation.run_for(separation);
    simulation.get_network().heal();
    check_published_load();
    return sum_metric(Role::kLoader, "mapped_rows") - mapped_row_count;
  }

  void check_rows() {
    const RowBuilder codec(*table);
    const std::vector<KeyedRow> rows = read_map(table->id);
    ASSERT_EQ(rows.size(), kRowCount);
    std::vector<std::string> expected_index_keys;
    std::vector<Cell> cells(table->columns.size());
    for (size_t i = 0; i < kRowCount; ++i) {
      ASSERT_TRUE(codec.decode_row(*rows[i].row, cells));
      ASSERT_EQ(cells[1].bytes, make_name(i));
      ASSERT_TRUE(codec.append_index_key(expected_index_keys.emplace_back(), 0, cells, rows[i].key));
    }
    std::ranges::sort(expected_index_keys);
    EXPECT_TRUE(std::ranges::equal(read_map(table->indexes[0].id), expected_index_keys, {}, &KeyedRow::key));
  }

  void check_published_load() {
    ASSERT_TRUE(simulation.run_until([&] { return result.has_value(); }, 180s));
    ASSERT_TRUE(*result) << fmt::format("{}", result->get_error());
    EXPECT_EQ((*result)->row_count, kRowCount);
    check_rows();

    simulation.run_for(30s);
    EXPECT_EQ(sum_metric(Role::kPageServer, "staged_bytes"), 0);
    EXPECT_EQ(sum_metric(Role::kLoader, "shuffle_memory_bytes") + sum_metric(Role::kLoader, "spill_file_bytes"), 0);
  }

  ClusterConfig cluster;
  LoadProgress progress;
  size_t padding_bytes = 0;
  uint64_t split_bytes = 0;
  uint64_t partition_bytes = GetParam() % 3 == 0 ? 60'000 : 0;
  std::shared_ptr<Table> table = make_items_table();
  std::optional<Result<LoadResult>> result;
  Simulation simulation{GetParam()};
};

TEST_P(LoadSimulationTest, PublishesExactlyItsRowsUnderRandomFaults) {
  simulation.add_machine("driver", [&] { return start_driver(); });
  for (int i = 0; i < 30 && !result; ++i) {
    simulation.run_for(simulation.get_events().draw_duration(0s, 400ms));
    inject_fault();
  }
  check_published_load();
}

TEST_P(LoadSimulationTest, RebuildsObjectsWhoseOnlyHolderHasFailed) {
  // Without the controller, the shards stay on the first two page servers.
  simulation.get_machine("controller-0").kill();
  simulation.get_machine("page_server-1").kill();
  simulation.add_machine("driver", [&] { return start_driver(); });
  ASSERT_TRUE(simulation.run_until([&] { return progress.phase == LoadPhase::kSealing; }, 180s));

  simulation.get_machine("page_server-0").kill();
  simulation.get_machine("page_server-1").start();
  ASSERT_TRUE(simulation.run_until([&] { return progress.phase == LoadPhase::kBuilding; }, 180s));
  simulation.run_for(30s);
  ASSERT_FALSE(result) << "the load ended with one replica";

  simulation.get_machine("page_server-0").start();
  check_published_load();
}

TEST_P(LoadSimulationTest, BuildsAllPartitionsWhileOneReplicaIsSlow) {
  start_load_of_many_partitions();
  ASSERT_TRUE(simulation.run_until([&] { return progress.phase == LoadPhase::kBuilding; }, 180s));
  simulation.get_machine("page_server-1").pause();
  simulation.run_for(10s);
  const uint64_t staged_bytes = read_metric("page_server-0", "staged_bytes");
  ASSERT_EQ(progress.built_row_count, 0) << "a partition counts as built before both replicas have it";

  simulation.get_machine("page_server-1").resume();
  ASSERT_TRUE(simulation.run_until([&] { return progress.phase == LoadPhase::kSealing; }, 180s));
  EXPECT_EQ(read_metric("page_server-0", "staged_bytes"), staged_bytes);
  check_published_load();
}

TEST_P(LoadSimulationTest, AnotherLoaderRepeatsStalledUploads) {
  start_load_of_many_partitions();
  partition_bytes = 8000;
  ASSERT_TRUE(simulation.run_until([&] { return progress.built_row_count >= kRowCount * 3 / 4; }, 180s));
  ASSERT_EQ(progress.phase, LoadPhase::kBuilding);
  const std::vector<const NodeConfig*> loaders = cluster.list_nodes(Role::kLoader);
  const NodeConfig* loader = *std::ranges::find_if(
      loaders, [&](const NodeConfig* node) { return read_metric(node->name, "built_segments") > 0; });
  for (const NodeConfig* server : cluster.list_nodes(Role::kPageServer))
    simulation.get_network().block_link(loader->name, server->name);
  // The uploads would time out after 15 s.
  EXPECT_TRUE(simulation.run_until([&] { return progress.phase != LoadPhase::kBuilding; }, 10s));
  simulation.get_network().heal();
  check_published_load();
}

TEST_P(LoadSimulationTest, KeepsMapOutputsThatWereUnreachableOnce) {
  start_load_of_many_partitions();
  EXPECT_EQ(count_rows_mapped_again(/*separation=*/5s), 0);
}

TEST_P(LoadSimulationTest, GivesUpMapOutputsThatStayUnreachable) {
  start_load_of_many_partitions();
  EXPECT_GT(count_rows_mapped_again(/*separation=*/30s), 0);
}

TEST_P(LoadSimulationTest, ALabelOutlivesItsPrimaryAndIsRefusedOnceItHasExpired) {
  SimulatedMachine& machine = simulation.add_machine("driver", [&] { return start_driver(); });
  ASSERT_TRUE(simulation.run_until([&] { return result.has_value(); }, 180s));
  const auto run_load = [&](const std::string& label, uint64_t requested_split_bytes) {
    return simulation.run_task(machine, [&] {
      return static_cast<DriverNode*>(machine.get_node())
          ->driver->run_load({.inputs = {{"items", {fmt::format("{}/*.csv", kImportDirectory)}}},
                              .label = label,
                              .is_on_workers = GetParam() % 2 == 0,
                              .split_bytes = requested_split_bytes});
    });
  };
  const std::string label =
      simulation.run_task(machine, []() -> Task<std::string> { co_return generate_load_label(); });
  ASSERT_EQ(run_load(label, 3000 + 1001 * (GetParam() % 12))->state, LoadState::kPublished);
  for (const NodeConfig* node : cluster.list_primary_candidates()) {
    simulation.get_machine(node->name).kill();
    simulation.get_machine(node->name).start();
  }
  simulation.run_for(10s);
  EXPECT_EQ(run_load(label, 0)->state, LoadState::kAlreadyPublished);

  ASSERT_TRUE(simulation.run_task(machine, [&] {
    const RecordTime time{get_unix_microseconds() + (kGeneratedLabelRetention + 1h) / 1us};
    return static_cast<DriverNode*>(machine.get_node())->clients.emplace(cluster).propose_change(time);
  }));
  EXPECT_THAT(run_load(label, 0), fails_with(ErrorCode::kDuplicateObject, "expired"));
  EXPECT_EQ(run_load("night", 0)->state, LoadState::kAlreadyPublished);
  EXPECT_EQ(read_map(table->id).size(), 2 * kRowCount);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LoadSimulationTest, testing::ValuesIn(list_simulation_seeds(12)),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace sidedb
