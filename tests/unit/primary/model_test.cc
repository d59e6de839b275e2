// Random transactions and loads on several loops, with a tiny cache. Every answer is compared with the version history
// that FakeCluster derives from the log.
#include <thread>

#include "simulator/simulation.h"
#include "unit/primary/engine_fixture.h"

namespace sidedb {
namespace {

constexpr uint64_t kKeyCount = 48;
constexpr size_t kLoadsPerDriver = 12;
constexpr size_t kLoopCount = 3;
constexpr size_t kClientsPerLoop = 4;

std::string make_key(uint64_t number) { return fmt::format("{:06}", number); }

using MapKey = std::pair<MapId, std::string>;
using RowsByKey = std::map<MapKey, std::string>;

struct HeldLock {
  RowLockMode mode = RowLockMode::kKeyShare;
  std::string row;  // the committed one when mode was acquired
};
using HeldLocks = std::map<MapKey, HeldLock>;

struct Workload {
  EngineFixture& fixture;
  std::atomic<uint64_t> next_row_number = 0;
  std::atomic<uint64_t> next_ascending_key = kKeyCount;
  std::atomic<uint64_t> commit_count = 0;
  std::atomic<bool> is_finished = false;
  std::array<uint64_t, 3> publish_counts{};  // by ConflictPolicy

  std::mutex lock_mutex;
  std::map<const void*, HeldLocks> locks_by_client;  // a subset of those that the engine has granted

  void set_held_locks(const void* client, const HeldLocks& locks) {
    const std::scoped_lock guard(lock_mutex);
    locks_by_client.erase(client);
    for (const auto& [other_client, other_locks] : locks_by_client) {
      for (const auto& [key, lock] : other_locks) {
        EXPECT_FALSE(locks.contains(key) && is_lock_conflict(lock.mode, locks.at(key).mode)) << "key " << key.second;
      }
    }
    locks_by_client[client] = locks;
  }

  // Every row that a transaction writes is unique, so it identifies its commit.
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
    savepoints_.clear();
    reads_.clear();
    level_ = static_cast<IsolationLevel>(draw_below(4));
    session_->prefetch_rows(std::array{RowKey{draw_table(), workload_.draw_key()}});
    session_->begin_transaction();
    session_->set_isolation_level(level_);
    EXPECT_TRUE(co_await session_->lock_table(kFirstTable, TableLockMode::kRowExclusive));
    bool has_failed = false;
    for (uint64_t i = 0, statement_count = 1 + draw_below(8); i < statement_count && !has_failed; ++i) {
      begin_statement(i == 0);
      if (draw_below(8) == 0) co_await sleep_randomly(draw_below(20) == 0 ? 80ms : 2ms);
      if (co_await run_statement()) continue;
      has_failed = savepoints_.empty();
      if (!has_failed) roll_back_to_random_savepoint();
    }
    check_and_replace_locks({});
    if (has_failed || draw_below(10) == 0) {
      session_->rollback();
    } else {
      co_await commit_transaction();
    }
    if (draw_below(3) == 0) co_return;
    EXPECT_TRUE(co_await session_->wait_until_durable());
    EXPECT_GE(cluster_.get_commit_watermark().get_lsn(), observed_lsn_);
  }

 private:
  struct Savepoint {
    RowsByKey writes;
    HeldLocks locks;
  };
  struct Read {
    MapId map;
    KeyRange range;
    RowsByKey earlier_writes;
    std::vector<std::string> rows;
  };

  // Returns false if the statement has failed.
  Task<bool> run_statement() {
    const uint64_t choice = draw_below(14);
    if (choice < 4) co_await read_key(draw_table(), workload_.draw_key());
    if (choice == 4) co_await read_range(draw_below(4) == 0 ? kFirstIndex : draw_table());
    if (choice == 5 || choice == 6) change_savepoints();
    if (choice < 7) co_return true;
    const MapKey key(draw_table(), workload_.draw_key());
    if (choice < 10) {
      if (!co_await lock_key(key, static_cast<RowLockMode>(draw_below(4)))) co_return false;
    }
    if (choice < 9) co_return true;
    co_return co_await update_key(key);
  }

  void change_savepoints() {
    if (savepoints_.empty() || draw_below(3) == 0) {
      session_->create_savepoint();
      savepoints_.push_back({writes_, locks_});
    } else if (draw_below(3) == 0) {
      savepoints_.resize(draw_below(savepoints_.size()));
      session_->release_savepoint(savepoints_.size());
    } else {
      roll_back_to_random_savepoint();
    }
  }

  void roll_back_to_random_savepoint() {
    savepoints_.resize(1 + draw_below(savepoints_.size()));
    writes_ = savepoints_.back().writes;
    check_and_replace_locks(savepoints_.back().locks);
    session_->roll_back_to_savepoint(savepoints_.size() - 1);
  }

  void check_and_replace_locks(HeldLocks locks) {
    for (const auto& [key, lock] : locks_) {
      const std::string row = cluster_.get_version(key.first, key.second).row;
      EXPECT_TRUE(lock.mode == RowLockMode::kKeyShare ? lock.row.empty() || !row.empty() : row == lock.row)
          << "locked key " << key.second << " changed";
    }
    locks_ = std::move(locks);
    workload_.set_held_locks(this, locks_);
  }

  Task<> commit_transaction() {
    const Lsn earlier_lsn = cluster_.get_end_lsn();
    const Status status = co_await session_->commit();
    EXPECT_TRUE(status ||
                (level_ == IsolationLevel::kSerializable && status.has_error(ErrorCode::kSerializationFailure)));
    workload_.commit_count += status.is_ok();
    const auto write = std::ranges::find_if(writes_, [](const auto& entry) { return !entry.second.empty(); });
    if (!status || level_ != IsolationLevel::kSerializable || write == writes_.end()) co_return;
    // Every read must have the same result just before the commit, which the written row identifies.
    const std::vector<Lsn> lsns = cluster_.list_record_lsns(earlier_lsn);
    const Lsn commit_lsn = *std::ranges::find(lsns, write->second, [&](Lsn lsn) {
      return cluster_.get_version(write->first.first, write->first.second, lsn).row;
    });
    for (const Read& read : reads_) EXPECT_EQ(read.rows, list_expected_rows(read, Lsn(commit_lsn.value - 1)));
  }

  // Another thread's commit is visible just before the log receives it.
  std::vector<Lsn> list_visible_lsns(Lsn first_lsn) const {
    const Lsn visible_lsn = position_session_->get_current_lsn();
    while (cluster_.get_end_lsn() < visible_lsn) std::this_thread::yield();
    return cluster_.list_record_lsns(first_lsn);
  }

  void begin_statement(bool is_first) {
    const Lsn end_lsn = cluster_.get_end_lsn();
    session_->begin_statement();
    if (is_first || !has_transaction_snapshot(level_)) possible_snapshots_ = list_visible_lsns(end_lsn);
  }

  // The rows that the transaction should see in read's range at snapshot, as "key=row".
  std::vector<std::string> list_expected_rows(const Read& read, Lsn snapshot) const {
    const auto& [map, range, writes, observed_rows] = read;
    std::map<std::string, std::string> rows;
    for (const auto& [key, version] : cluster_.list_versions(map, range, snapshot)) rows[key] = version.row;
    for (const auto& [key, row] : writes) {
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
    const Read& read = reads_.emplace_back(map, range, writes_, rows);
    const Lsn newest = possible_snapshots_.back();
    std::erase_if(possible_snapshots_, [&](Lsn snapshot) { return list_expected_rows(read, snapshot) != rows; });
    if (possible_snapshots_.empty()) {
      EXPECT_EQ(rows, list_expected_rows(read, newest)) << "at LSN " << newest.value;
      possible_snapshots_ = {newest};
    }
    const bool is_point_read = range.end == make_next_key(range.begin);
    for (const auto& [key, version] : cluster_.list_versions(map, range, possible_snapshots_[0])) {
      if (writes_.contains({map, key})) continue;
      observed_lsn_ =
          std::max(observed_lsn_, is_point_read ? version.stamp.visibility : find_first_lsn(map, key, version));
    }
  }

  // The position of version, or for a tombstone that of the deletion of the last row. A range read that skips a range
  // of deleted rows does not depend on a later tombstone for one of them.
  Lsn find_first_lsn(MapId map, const std::string& key, RowVersion version) const {
    while (version.row.empty() && version.stamp.visibility) {
      RowVersion previous = cluster_.get_version(map, key, Lsn(version.stamp.visibility.value - 1));
      if (!previous.row.empty()) break;
      version = std::move(previous);
    }
    return version.stamp.visibility;
  }

  Task<> read_key(MapId table, std::string key) { check_row(table, key, co_await read_text(*session_, key, table)); }

  void check_row(MapId table, const std::string& key, const std::string& row) {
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

  // This and update_key() return false if the statement has failed.
  Task<bool> lock_key(MapKey map_key, RowLockMode mode) {
    const auto& [table, key] = map_key;
    const Lsn earlier_lsn = cluster_.get_end_lsn();
    const Result<RowPointer> locked = co_await session_->lock_row(table, key, LockWaitPolicy::kWait, false, mode);
    if (locked.has_error(ErrorCode::kDeadlockDetected)) co_return false;
    const RowVersion newest = cluster_.get_version(table, key);
    const bool is_repeatable = has_transaction_snapshot(level_);
    const bool is_row_locked = locks_.contains(map_key) && locks_.at(map_key).mode != RowLockMode::kKeyShare;
    if (!locked) {
      EXPECT_FALSE(is_row_locked) << "locked key " << key;
      EXPECT_EQ(locked.get_error().code, ErrorCode::kSerializationFailure);
      EXPECT_TRUE(is_repeatable && newest.stamp.visibility > possible_snapshots_[0]) << "no overlap on key " << key;
      co_return false;
    }
    const std::string row = describe_row(locked);
    if (is_repeatable) check_row(table, key, row);
    if (writes_.contains(map_key)) {
      EXPECT_EQ(row, writes_[map_key]) << "locked key " << key;
    } else if (mode != RowLockMode::kKeyShare) {
      EXPECT_EQ(row, newest.row) << "locked key " << key;
      // A load may have rewritten a locked row with the same bytes.
      EXPECT_TRUE(!is_repeatable || row.empty() || is_row_locked ||
                  newest.stamp.visibility <= possible_snapshots_.back());
      observed_lsn_ = std::max(observed_lsn_, newest.stamp.visibility);
    } else if (!is_repeatable) {
      // Others may update the row at any time.
      const auto has_row = [&](Lsn lsn) { return cluster_.get_version(table, key, lsn).row == row; };
      EXPECT_TRUE(std::ranges::any_of(list_visible_lsns(earlier_lsn), has_row)) << "locked key " << key;
    }
    HeldLocks locks = locks_;
    if (mode >= locks[map_key].mode) locks[map_key] = {mode, newest.row};
    check_and_replace_locks(std::move(locks));
    co_return true;
  }

  Task<bool> update_key(MapKey map_key) {
    const auto& [table, key] = map_key;
    const std::string row = draw_below(3) == 0 ? "" : workload_.make_unique_row();
    const RowLockMode mode = row.empty() ? RowLockMode::kUpdate : RowLockMode::kNoKeyUpdate;
    if (!co_await lock_key(map_key, mode)) co_return false;
    for (const MapId map : table == kFirstTable ? std::vector{table, kFirstIndex} : std::vector{table}) {
      EXPECT_TRUE(session_->write_row(map, key, make_row(row)));
      writes_[{map, key}] = row;
    }
    co_return true;
  }

  Workload& workload_;
  FakeCluster& cluster_;
  const SessionPointer session_;
  const SessionPointer position_session_ = workload_.fixture.get_engine().create_session();
  IsolationLevel level_ = IsolationLevel::kReadCommitted;
  std::vector<Lsn> possible_snapshots_;
  RowsByKey writes_;
  HeldLocks locks_;
  std::vector<Savepoint> savepoints_;
  std::vector<Read> reads_;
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
      // A refresh leaves many rows as they are.
      const std::string current_row = fixture.get_cluster().get_version(table, key).row;
      rows[table][key] = !current_row.empty() && draw_below(2) == 0 ? current_row : workload.make_unique_row();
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
  fixture.get_cluster().sends_key_filters = draw_below(3) != 0;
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
          .publish_timeout_ms = 600'000,
          .publish_long_hold_ms = seed % 7 < 2 ? 200U : 0};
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
