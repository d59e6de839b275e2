// Random transactions and loads on several loops, with a tiny cache. Every answer is compared with the version history
// that FakeCluster derives from the log.
#include "simulator/simulation.h"
#include "unit/primary/engine_fixture.h"

namespace sidedb {
namespace {

constexpr uint64_t kKeyCount = 48;
constexpr size_t kLoadsPerDriver = 12;
constexpr size_t kLoopCount = 3;
constexpr size_t kClientsPerLoop = 4;

std::string make_key(uint64_t number) { return fmt::format("{:06}", number); }

struct Workload {
  EngineFixture& fixture;
  std::atomic<uint64_t> next_row_number = 0;
  std::atomic<uint64_t> next_ascending_key = kKeyCount;
  std::atomic<uint64_t> commit_count = 0;
  std::atomic<bool> is_finished = false;
  std::array<uint64_t, 3> publish_counts{};  // by ConflictPolicy

  // Every row is unique, so it identifies its version.
  std::string make_unique_row() { return fmt::format("row-{}", next_row_number++); }

  std::string draw_key() {
    if (draw_below(4) > 0) return make_key(draw_below(draw_below(kKeyCount) + 1));
    if (draw_below(4) == 0) ++next_ascending_key;
    return make_key(next_ascending_key + draw_below(8) - 4);
  }
};

MapId draw_table() { return draw_below(3) == 0 ? kSecondTable : kFirstTable; }

class ModelClient {
 public:
  explicit ModelClient(Workload& workload)
      : workload_(workload),
        cluster_(workload.fixture.get_cluster()),
        session_(workload.fixture.get_engine().create_session()) {}

  Task<> run_transaction() {
    writes_.clear();
    locked_rows_.clear();
    is_repeatable_ = draw_below(3) == 0;
    session_->prefetch_rows(std::array{RowKey{draw_table(), workload_.draw_key()}});
    session_->begin_transaction();
    session_->set_isolation_level(is_repeatable_ ? IsolationLevel::kRepeatableRead : IsolationLevel::kReadCommitted);
    EXPECT_TRUE(co_await session_->lock_table(kFirstTable, TableLockMode::kShared));
    bool has_failed = false;
    for (uint64_t i = 0, statement_count = 1 + draw_below(5); i < statement_count && !has_failed; ++i) {
      begin_statement(i == 0);
      if (draw_below(8) == 0) co_await sleep_randomly(draw_below(20) == 0 ? 80ms : 2ms);
      const uint64_t choice = draw_below(10);
      if (choice < 4) co_await read_key(draw_table(), workload_.draw_key());
      if (choice == 4) co_await read_range(draw_below(4) == 0 ? kFirstIndex : draw_table());
      if (choice > 4) has_failed = !co_await update_key(draw_table(), workload_.draw_key());
    }
    for (const auto& [key, row] : locked_rows_) {
      EXPECT_EQ(cluster_.get_version(key.first, key.second).row, row) << "locked key " << key.second << " changed";
    }
    if (has_failed || draw_below(10) == 0) {
      session_->rollback();
    } else {
      EXPECT_TRUE(co_await session_->commit());
      ++workload_.commit_count;
    }
    if (draw_below(3) == 0) co_return;
    EXPECT_TRUE(co_await session_->wait_until_durable());
    EXPECT_GE(cluster_.get_commit_watermark().get_lsn(), observed_lsn_);
  }

 private:
  using MapKey = std::pair<MapId, std::string>;

  void begin_statement(bool is_first) {
    const Lsn end_lsn = cluster_.get_end_lsn();
    session_->begin_statement();
    if (is_first || !is_repeatable_) possible_snapshots_ = cluster_.list_record_lsns(end_lsn);
  }

  // The rows that the transaction should see in range at snapshot, as "key=row".
  std::vector<std::string> list_expected_rows(MapId map, const KeyRange& range, Lsn snapshot) const {
    std::map<std::string, std::string> rows;
    for (const auto& [key, version] : cluster_.list_versions(map, range, snapshot)) rows[key] = version.row;
    for (const auto& [key, row] : writes_) {
      if (key.first == map && range.contains(key.second)) rows[key.second] = row;
    }
    std::vector<std::string> expected;
    for (const auto& [key, row] : rows) {
      if (!row.empty()) expected.push_back(fmt::format("{}={}", key, row));
    }
    return expected;
  }

  // One snapshot must explain all reads since it was taken.
  void check_rows(MapId map, const KeyRange& range, const std::vector<std::string>& rows) {
    const Lsn newest = possible_snapshots_.back();
    std::erase_if(possible_snapshots_, [&](Lsn snapshot) { return list_expected_rows(map, range, snapshot) != rows; });
    if (possible_snapshots_.empty()) {
      EXPECT_EQ(rows, list_expected_rows(map, range, newest)) << "at LSN " << newest.value;
      possible_snapshots_ = {newest};
    }
    for (const auto& [key, version] : cluster_.list_versions(map, range, possible_snapshots_[0])) {
      if (!writes_.contains({map, key})) observed_lsn_ = std::max(observed_lsn_, version.stamp.visibility);
    }
  }

  Task<> read_key(MapId table, std::string key) {
    const std::string row = co_await read_text(*session_, key, table);
    check_rows(table, {key, make_next_key(key)},
               row.empty() ? std::vector<std::string>() : std::vector{key + "=" + row});
  }

  Task<> read_range(MapId map) {
    const KeyRange range{draw_below(4) == 0 ? "" : workload_.draw_key(),
                         draw_below(4) == 0 ? "" : workload_.draw_key()};
    const Direction direction = draw_below(2) == 0 ? Direction::kForward : Direction::kBackward;
    std::vector<std::string> rows = co_await read_whole_range(*session_, map, range, direction, 1 + draw_below(40));
    if (direction == Direction::kBackward) std::ranges::reverse(rows);
    check_rows(map, range, rows);
  }

  // Returns false if the transaction has failed.
  Task<bool> update_key(MapId table, std::string key) {
    const Result<RowPointer> locked = co_await session_->lock_row(table, key, LockWaitPolicy::kWait, false);
    if (locked.has_error(ErrorCode::kDeadlockDetected)) co_return false;
    const RowVersion newest = cluster_.get_version(table, key);
    if (!locked) {
      EXPECT_EQ(locked.get_error().code, ErrorCode::kSerializationFailure);
      EXPECT_TRUE(is_repeatable_ && newest.stamp.visibility > possible_snapshots_[0]) << "no overlap on key " << key;
      co_return false;
    }
    const auto write = writes_.find({table, key});
    EXPECT_EQ(describe_row(locked), write == writes_.end() ? newest.row : write->second) << "locked key " << key;
    if (is_repeatable_ && !newest.row.empty()) {
      EXPECT_LE(newest.stamp.visibility, possible_snapshots_.back());
    }
    observed_lsn_ = std::max(observed_lsn_, newest.stamp.visibility);
    locked_rows_[{table, key}] = newest.row;
    if (draw_below(8) == 0) co_return true;
    const std::string row = draw_below(3) == 0 ? "" : workload_.make_unique_row();
    for (const MapId map : table == kFirstTable ? std::vector{table, kFirstIndex} : std::vector{table}) {
      EXPECT_TRUE(session_->write_row(map, key, make_row(row)));
      writes_[{map, key}] = row;
    }
    co_return true;
  }

  Workload& workload_;
  FakeCluster& cluster_;
  const SessionPointer session_;
  bool is_repeatable_ = false;
  std::vector<Lsn> possible_snapshots_;
  std::map<MapKey, std::string> writes_;
  std::map<MapKey, std::string> locked_rows_;
  Lsn observed_lsn_;
};

// Whether a key of rows has a row at any of lsns.
bool has_existing_key(const FakeCluster& cluster, const LoadRows& rows, const std::vector<Lsn>& lsns) {
  for (const auto& [map, map_rows] : rows) {
    for (const auto& [key, row] : map_rows) {
      const auto has_row = [&](Lsn lsn) { return !cluster.get_version(map, key, lsn).row.empty(); };
      if (map != kFirstIndex && std::ranges::any_of(lsns, has_row)) return true;
    }
  }
  return false;
}

Task<> run_load(Workload& workload) {
  EngineFixture& fixture = workload.fixture;
  const auto policy = static_cast<ConflictPolicy>(draw_below(3));
  const std::vector<MapId> tables =
      draw_below(3) == 0 ? std::vector{kFirstTable, kSecondTable} : std::vector{draw_table()};
  const LoadId load = co_await fixture.begin_load(policy, tables);
  co_await sleep_randomly(20ms);
  LoadRows rows;
  for (const MapId table : tables) {
    for (uint64_t count = 1 + draw_below(policy == ConflictPolicy::kFail ? 2 : 20); count > 0; --count) {
      const std::string key = workload.draw_key();
      rows[table][key] = workload.make_unique_row();
      if (table == kFirstTable) rows[kFirstIndex][key] = workload.make_unique_row();
    }
  }
  const PublishLoad publish = co_await fixture.seal_load(load, rows, draw_below(2) == 0);
  co_await sleep_randomly(20ms);
  const FakeCluster& cluster = fixture.get_cluster();
  // The driver's part of the check.
  if (policy == ConflictPolicy::kFail && has_existing_key(cluster, rows, {publish.seal_lsn})) {
    EXPECT_TRUE(co_await fixture.propose_change(AbortLoad{load}));
    co_return;
  }
  const Result<ProposalResult> result = co_await fixture.propose_change(publish);
  if (result) {
    ++workload.publish_counts[static_cast<size_t>(policy)];
    EXPECT_FALSE(policy == ConflictPolicy::kFail && has_existing_key(cluster, rows, {Lsn(result->lsn.value - 1)}));
    co_return;
  }
  if (result.has_error(ErrorCode::kUniqueViolation)) {
    EXPECT_TRUE(has_existing_key(cluster, rows, cluster.list_record_lsns(publish.seal_lsn)));
  } else {
    EXPECT_TRUE(policy == ConflictPolicy::kFail && result.has_error(ErrorCode::kLoadNotSealed))
        << result.get_error().message;
  }
  EXPECT_TRUE(co_await fixture.propose_change(AbortLoad{load}));
}

Task<Ok> run_client(Workload& workload) {
  ModelClient client(workload);
  while (!workload.is_finished && !testing::Test::HasFailure()) co_await client.run_transaction();
  co_return Ok{};
}

Task<Ok> run_loads(Workload& workload) {
  for (size_t i = 0; i < kLoadsPerDriver && !testing::Test::HasFailure(); ++i) co_await run_load(workload);
  co_return Ok{};
}

Task<> run_workload(EngineFixture& fixture) {
  if (draw_below(2) == 0) fixture.start_new_term();
  Workload workload{fixture};
  std::vector<Future<>> clients;
  for (size_t i = 0; i < kLoopCount; ++i) {
    EventLoop& loop = get_environment().create_event_loop("clients", Priority::kForeground);
    for (size_t j = 0; j < kClientsPerLoop; ++j) {
      clients.push_back(start_task(run_on_loop(loop, [&] { return run_client(workload); })));
    }
  }
  const Future<> other_driver = start_task(run_loads(workload));
  co_await run_loads(workload);
  co_await other_driver;
  workload.is_finished = true;
  for (const Future<>& client : clients) co_await client;
  EXPECT_GT(workload.commit_count, 0);
  EXPECT_GT(workload.publish_counts[1] + workload.publish_counts[2], 0);
  co_await fixture.wait_until_versions_dropped();
}

Settings make_settings(uint64_t seed) {
  return {.cache_bytes = std::array{0U, 8U << 10, 24U << 10, 1U << 20}[seed % 4],
          .memory_bytes = seed % 3 == 0 ? 8U << 10 : 1U << 20,
          .publish_warmup_ms = seed % 5 == 0 ? 0U : 5'000,
          .publish_timeout_ms = 600'000};
}

TEST(EngineModelTest, AgreesWithHistoryInSimulation) {
  for (const uint64_t seed : list_simulation_seeds(60)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    simulate_engine(run_workload, make_settings(seed), seed);
    if (HasFailure()) return;
  }
}

// The simulator never interleaves two critical sections or two atomic operations; real threads do.
TEST(EngineModelTest, AgreesWithHistoryOnThreads) {
  for (uint64_t variant = 0; variant < 4; ++variant) run_engine_on_threads(run_workload, make_settings(variant));
}

}  // namespace
}  // namespace sidedb
