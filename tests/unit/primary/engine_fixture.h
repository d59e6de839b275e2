// A TransactionEngine on a FakeCluster, and shorthands for driving it.
#pragma once

#include <gtest/gtest.h>

#include "primary/transaction_engine.h"
#include "unit/primary/fake_cluster.h"

namespace sidedb {

constexpr MapId kFirstTable(1);
constexpr MapId kFirstIndex(2);
constexpr MapId kSecondTable(3);

using SessionPointer = std::unique_ptr<EngineSession>;

// Constructed on the engine's maintenance loop.
class EngineFixture {
 public:
  explicit EngineFixture(const Settings& settings);

  FakeCluster& get_cluster() { return *terms_.back().cluster; }
  TransactionEngine& get_engine() { return *terms_.back().engine; }
  uint64_t get_metric(const std::string& name) { return get_engine().get_metrics().at(name); }
  // Replaces the engine by that of a new term, which has an empty cache.
  void start_new_term();

  // Creates kFirstTable, its index kFirstIndex, and kSecondTable.
  Task<> create_tables();
  // A session in a transaction that has its snapshot.
  SessionPointer begin_session(IsolationLevel level = IsolationLevel::kReadCommitted);
  // Commits row, or a deletion if it is empty, and waits until that is durable.
  Task<> commit_row(std::string key, std::string row, MapId table = kFirstTable);
  // As read_text(), in a transaction of its own.
  Task<std::string> read_newest(std::string key, MapId table = kFirstTable);
  Task<> wait_until_versions_dropped();

  Task<LoadId> begin_load(ConflictPolicy policy, std::vector<MapId> tables = {kFirstTable});
  Task<PublishLoad> seal_load(LoadId load, LoadRows rows, bool has_key_bounds = true);
  // Begins and seals a load of kFirstTable.
  Task<PublishLoad> prepare_load(ConflictPolicy policy, std::map<std::string, std::string> rows);
  Task<Result<ProposalResult>> propose_change(CatalogChange change);

 private:
  struct TermState {
    std::unique_ptr<FakeCluster> cluster;
    std::unique_ptr<TransactionEngine> engine;
  };

  const Settings settings_;
  std::vector<TermState> terms_;
  size_t load_count_ = 0;
};

using EngineScenario = std::function<Task<>(EngineFixture&)>;

// Runs scenario in the deterministic simulator, after create_tables().
void simulate_engine(const EngineScenario& scenario, const Settings& settings = {}, uint64_t seed = 1);
// The same on real threads and the real clock.
void run_engine_on_threads(const EngineScenario& scenario, const Settings& settings);

Table make_table(MapId id, const std::vector<MapId>& indexes = {});
// By the table in PostgreSQL's manual.
bool is_lock_conflict(RowLockMode held_mode, RowLockMode requested_mode);
// An empty row is null.
RowPointer make_row(std::string_view row);
// The row, "" for no row, or the SQLSTATE of the error.
std::string describe_row(const Result<RowPointer>& row);
Task<std::string> read_text(EngineSession& session, std::string key, MapId table = kFirstTable);
Task<std::string> lock_text(EngineSession& session, std::string key, MapId table = kFirstTable);
// Locks and writes key.
Task<> write_text(EngineSession& session, std::string key, std::string row, MapId table = kFirstTable);
// Commits and waits for durability.
Task<> commit_durably(EngineSession& session);
// Reads all of range in batches of row_limit, as "key=row".
Task<std::vector<std::string>> read_whole_range(EngineSession& session, MapId map, KeyRange range = {},
                                                Direction direction = Direction::kForward, size_t row_limit = 100);

template <typename T>
ErrorCode get_error_code(const Result<T>& result) {
  return result ? ErrorCode::kSuccessfulCompletion : result.get_error().code;
}

// Whether future is still not ready after a simulated second.
template <typename T>
Task<bool> stays_pending(Future<T> future) {
  co_await sleep_for(1s);
  co_return !future.is_ready();
}

}  // namespace sidedb
