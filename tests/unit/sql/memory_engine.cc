#include "unit/sql/memory_engine.h"

namespace sidedb {
namespace {

class MemoryEngine final : public EngineSession {
 public:
  explicit MemoryEngine(MemoryDatabase& database) : database_(database) {}

  void begin_transaction() override { savepoints_ = {{0, database_.catalog}}; }
  void set_isolation_level(IsolationLevel /*level*/) override {}
  void begin_statement() override {}

  Task<Status> commit() override {
    undo_log_.clear();
    co_return Ok{};
  }

  void rollback() override { restore_savepoint(savepoints_.front()); }
  void create_savepoint() override { savepoints_.push_back({undo_log_.size(), database_.catalog}); }
  void release_savepoint(size_t index) override { savepoints_.resize(index + 1); }

  void roll_back_to_savepoint(size_t index) override {
    release_savepoint(index + 1);
    restore_savepoint(savepoints_.back());
  }

  Task<Status> wait_until_durable() override { co_return Ok{}; }
  void interrupt(Error /*error*/) override {}
  void clear_interrupt() override {}

  const CatalogPointer& get_catalog() override { return database_.catalog; }
  Task<Status> lock_table(MapId /*table*/, TableLockMode /*mode*/, LockWaitPolicy /*policy*/) override {
    co_return Ok{};
  }
  Task<Status> lock_schema(SchemaLockMode /*mode*/) override { co_return Ok{}; }

  Status change_catalog(CatalogChange change) override {
    if (auto* put = std::get_if<PutTable>(&change)) put->initial_replicas = {"page-1"};
    if (auto* put = std::get_if<PutSequence>(&change)) {
      database_.next_sequence_values[put->sequence.id] = put->sequence.start;
    }
    SIDEDB_ASSIGN(database_.catalog, database_.catalog->apply({&change, 1}, Lsn(database_.catalog->lsn.value + 1)));
    return Ok{};
  }

  Task<Result<RowPointer>> read_row(MapId map, std::string_view key) override {
    database_.read_keys.emplace_back(key);
    co_return find_row(map, key);
  }

  Task<Result<RowBatch>> read_range(MapId map, KeyRange range, Direction direction, size_t row_limit) override {
    database_.range_reads.push_back({map, direction, row_limit});
    RowBatch batch;
    for (const auto& [key, row] : database_.maps[map]) {
      if (range.contains(key)) batch.rows.push_back({key, row});
    }
    if (direction == Direction::kBackward) std::ranges::reverse(batch.rows);
    if (batch.rows.size() > row_limit) {
      batch.rows.resize(row_limit);
      const std::string& last_key = batch.rows.back().key;
      batch.remaining = direction == Direction::kForward ? KeyRange{make_next_key(last_key), range.end}
                                                         : KeyRange{range.begin, last_key};
    }
    co_return batch;
  }

  Task<Result<RowPointer>> read_latest_row(MapId map, std::string_view key) override { return read_row(map, key); }
  Task<Result<RowBatch>> read_latest_range(MapId map, KeyRange range, size_t row_limit, Lsn& /*lsn*/) override {
    return read_range(map, std::move(range), Direction::kForward, row_limit);
  }

  Task<Result<std::vector<RowBatch>>> read_latest_ranges(MapId map, std::span<const KeyRange> ranges,
                                                         size_t row_limit) override {
    return read_ranges(map, ranges, Direction::kForward, row_limit);
  }

  bool has_written(MapId map) const override {
    return std::ranges::any_of(undo_log_, [&](const auto& entry) { return entry.first == map; });
  }

  void prefetch_rows(std::span<const RowKey> keys) override {
    for (const RowKey& row : keys) database_.prefetched_keys.push_back(row.key);
  }

  Task<Result<RowPointer>> lock_row(MapId map, std::string_view key, LockWaitPolicy /*policy*/,
                                    bool /*ignore_snapshot*/, RowLockMode /*mode*/) override {
    co_return find_row(map, key);
  }

  Status write_row(MapId map, std::string_view key, RowPointer row) override {
    ++database_.write_counts[map];
    undo_log_.emplace_back(map, KeyedRow{std::string(key), find_row(map, key)});
    store_row(map, std::string(key), std::move(row));
    return Ok{};
  }

  // No other transaction runs concurrently.
  void record_relocation(MapId /*map*/, std::string_view /*old_key*/,
                         std::optional<std::string_view> /*new_key*/) override {}
  Result<std::optional<RowRelocation>> find_relocation(MapId /*map*/, std::string_view /*key*/, Lsn /*lsn*/) override {
    return std::nullopt;
  }

  Task<Result<bool>> acquire_advisory_lock(AdvisoryLock /*lock*/, LockScope /*scope*/,
                                           LockWaitPolicy /*policy*/) override {
    co_return true;
  }
  bool release_advisory_lock(AdvisoryLock /*lock*/) override { return true; }
  void release_advisory_locks() override {}

  Task<Result<int64_t>> get_next_sequence_value(SequenceId sequence) override {
    int64_t& next_value = database_.next_sequence_values[sequence];
    co_return std::exchange(next_value, next_value + get_increment(sequence));
  }

  Task<Status> set_sequence_value(SequenceId sequence, int64_t value, bool is_called) override {
    database_.next_sequence_values[sequence] = value + (is_called ? get_increment(sequence) : 0);
    co_return Ok{};
  }

  std::string generate_hidden_key() override { return fmt::format("{:08}", ++database_.hidden_key_count); }
  Lsn get_current_lsn() override { return database_.catalog->lsn; }

 private:
  struct Savepoint {
    size_t undo_entry_count = 0;
    CatalogPointer catalog;
  };

  void restore_savepoint(const Savepoint& savepoint) {
    for (; undo_log_.size() > savepoint.undo_entry_count; undo_log_.pop_back()) {
      const auto& [map, old_row] = undo_log_.back();
      store_row(map, old_row.key, old_row.row);
    }
    database_.catalog = savepoint.catalog;
  }

  int64_t get_increment(SequenceId sequence) const { return database_.catalog->sequences.at(sequence).increment; }

  RowPointer find_row(MapId map, std::string_view key) {
    const auto found = database_.maps[map].find(std::string(key));
    return found == database_.maps[map].end() ? nullptr : found->second;
  }

  void store_row(MapId map, const std::string& key, RowPointer row) {
    if (row) {
      database_.maps[map][key] = std::move(row);
    } else {
      database_.maps[map].erase(key);
    }
  }

  MemoryDatabase& database_;
  std::vector<Savepoint> savepoints_;  // the first is the start of the transaction
  std::vector<std::pair<MapId, KeyedRow>> undo_log_;
};

}  // namespace

std::unique_ptr<EngineSession> create_memory_engine(MemoryDatabase& database) {
  return std::make_unique<MemoryEngine>(database);
}

}  // namespace sidedb
