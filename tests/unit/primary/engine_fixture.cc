#include "unit/primary/engine_fixture.h"

#include "runtime/system_environment.h"
#include "simulator/simulation.h"

namespace sidedb {

EngineFixture::EngineFixture(const Settings& settings) : settings_(settings) { start_new_term(); }

void EngineFixture::start_new_term() {
  static const ClusterConfig config = [] {
    ClusterConfig servers;
    for (const NodeName& name : FakeCluster::list_page_servers()) servers.nodes.push_back({name, Role::kPageServer});
    return servers;
  }();
  auto cluster = std::make_unique<FakeCluster>(terms_.empty() ? nullptr : &get_cluster());
  auto engine = std::make_unique<TransactionEngine>(
      settings_, *cluster, config,
      [servers = cluster.get()](const RoutingCatalogSource&) { return servers->create_page_client(); });
  terms_.push_back({std::move(cluster), std::move(engine)});
}

Task<> EngineFixture::create_tables() {
  const SessionPointer session = begin_session();
  EXPECT_TRUE(co_await session->lock_schema());
  EXPECT_TRUE(session->change_catalog(PutTable{make_table(kFirstTable, {kFirstIndex})}));
  EXPECT_TRUE(session->change_catalog(PutTable{make_table(kSecondTable)}));
  co_await commit_durably(*session);
}

SessionPointer EngineFixture::begin_session(IsolationLevel level) {
  SessionPointer session = get_engine().create_session();
  session->begin_transaction();
  session->set_isolation_level(level);
  session->begin_statement();
  return session;
}

Task<> EngineFixture::commit_row(std::string key, std::string row, MapId table) {
  const SessionPointer session = begin_session();
  co_await write_text(*session, std::move(key), std::move(row), table);
  co_await commit_durably(*session);
}

Task<std::string> EngineFixture::read_newest(std::string key, MapId table) {
  const SessionPointer session = begin_session();
  co_return co_await read_text(*session, std::move(key), table);
}

Task<> EngineFixture::wait_until_versions_dropped() {
  while (get_metric("recent_version_bytes") > 0) co_await sleep_for(10ms);
}

Task<LoadId> EngineFixture::begin_load(ConflictPolicy policy, std::vector<MapId> tables) {
  const BeginLoad begin{fmt::format("load-{}", ++load_count_), std::move(tables), policy};
  for (;; co_await sleep_for(10ms)) {
    const Result<ProposalResult> result = co_await propose_change(begin);
    if (!result.has_error(ErrorCode::kInsufficientResources)) co_return LoadId(result->lsn.value);
    // No test writes enough for a refusal under the default budget.
    SIDEDB_CHECK(settings_.memory_bytes < Settings().memory_bytes);
  }
}

Task<PublishLoad> EngineFixture::seal_load(LoadId load, LoadRows rows, bool has_key_bounds) {
  SealLoad seal{.load = load, .prepared_lsn = get_cluster().get_end_lsn()};
  for (const auto& [map, map_rows] : rows) {
    if (get_cluster().get_catalog()->find_table(map)) seal.row_count += map_rows.size();
    if (has_key_bounds && !map_rows.empty()) seal.key_upper_bounds[map] = make_next_key(map_rows.rbegin()->first);
  }
  get_cluster().stage_load(load, std::move(rows));
  const Lsn seal_lsn = (co_await propose_change(seal))->lsn;
  co_return PublishLoad{load, get_cluster().get_catalog()->find_open_load(load)->begin.tables, 0, seal_lsn};
}

Task<PublishLoad> EngineFixture::prepare_load(ConflictPolicy policy, std::map<std::string, std::string> rows) {
  const LoadRows load_rows = {{kFirstTable, std::move(rows)}};
  co_return co_await seal_load(co_await begin_load(policy), load_rows);
}

Task<Result<ProposalResult>> EngineFixture::propose_change(CatalogChange change) {
  return get_engine().propose_change({std::move(change)});
}

void simulate_engine(const EngineScenario& scenario, const Settings& settings, uint64_t seed) {
  struct FixtureNode : Node, EngineFixture {
    using EngineFixture::EngineFixture;
  };
  Simulation simulation(seed);
  SimulatedMachine& machine = simulation.add_machine(
      "primary", [&]() -> Task<Result<std::unique_ptr<Node>>> { co_return std::make_unique<FixtureNode>(settings); });
  ASSERT_TRUE(simulation.run_until([&] { return machine.get_node() != nullptr; }, 1s));
  simulation.run_task(machine, [&]() -> Task<Ok> {
    auto& fixture = static_cast<FixtureNode&>(*machine.get_node());
    co_await fixture.create_tables();
    co_await scenario(fixture);
    co_return Ok{};
  });
}

void run_engine_on_threads(const EngineScenario& scenario, const Settings& settings) {
  const std::unique_ptr<SystemEnvironment> environment = SystemEnvironment::create();
  std::optional<EngineFixture> fixture;
  run_synchronously(environment->create_event_loop("maintenance", Priority::kForeground), [&]() -> Task<> {
    co_await fixture.emplace(settings).create_tables();
    co_await scenario(*fixture);
  });
  environment->stop();
}

Table make_table(MapId id, const std::vector<MapId>& indexes) {
  Table table{.id = id, .name = fmt::format("table_{}", id)};
  for (const MapId index : indexes) table.indexes.push_back({index, fmt::format("index_{}", index)});
  return table;
}

bool is_lock_conflict(RowLockMode held_mode, RowLockMode requested_mode) {
  constexpr std::array kConflicts = {"...X", "..XX", ".XXX", "XXXX"};
  return kConflicts[static_cast<size_t>(held_mode)][static_cast<size_t>(requested_mode)] == 'X';
}

RowPointer make_row(std::string_view row) { return row.empty() ? nullptr : RowPointer(row); }

std::string describe_row(const Result<RowPointer>& row) {
  if (!row) return format_sqlstate(row.get_error().code);
  return std::string(**row);
}

Task<std::string> read_text(EngineSession& session, std::string key, MapId table) {
  co_return describe_row(co_await session.read_row(table, key));
}

Task<std::string> lock_text(EngineSession& session, std::string key, MapId table) {
  co_return describe_row(co_await session.lock_row(table, key, LockWaitPolicy::kWait, false));
}

Task<> write_text(EngineSession& session, std::string key, std::string row, MapId table) {
  EXPECT_TRUE(co_await session.lock_row(table, key, LockWaitPolicy::kWait, false));
  EXPECT_TRUE(session.write_row(table, key, make_row(std::move(row))));
}

Task<> commit_durably(EngineSession& session) {
  EXPECT_TRUE(co_await session.commit());
  EXPECT_TRUE(co_await session.wait_until_durable());
}

Task<std::vector<std::string>> read_whole_range(EngineSession& session, MapId map, KeyRange range, Direction direction,
                                                size_t row_limit) {
  std::vector<std::string> rows;
  for (std::optional<KeyRange> remaining = std::move(range); remaining;) {
    RowBatch batch = *co_await session.read_range(map, *remaining, direction, row_limit);
    EXPECT_LE(batch.rows.size(), row_limit);
    for (const auto& [key, row] : batch.rows) rows.push_back(fmt::format("{}={}", key, *row));
    remaining = std::move(batch.remaining);
  }
  co_return rows;
}

}  // namespace sidedb
