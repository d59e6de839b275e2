#include "simulation/cluster/clients.h"

namespace sidedb {
namespace {

class TransactionClient {
 public:
  TransactionClient(Workload& workload, EngineSession& session)
      : workload_(workload), events_(workload.events), history_(workload.history), session_(session) {}

  Task<Status> create_tables() {
    session_.begin_transaction();
    SIDEDB_CO_TRY(co_await session_.lock_schema());
    if (session_.get_catalog()->tables.empty()) {
      SIDEDB_CO_TRY(session_.change_catalog(PutTable{make_table(kEventTable, kEventMap)}));
      SIDEDB_CO_TRY(session_.change_catalog(PutSequence{{kEventSequence, "event_sequence"}}));
      for (size_t table = 0; table < kDataTableCount; ++table) {
        SIDEDB_CO_TRY(session_.change_catalog(PutTable{make_table(table, get_unused_id())}));
      }
    }
    co_return co_await session_.commit();
  }

  // Returns false if the session must be closed.
  Task<bool> run_transaction(bool is_read_only) {
    index_ = history_.transactions.size();
    TransactionRecord& record = history_.transactions.emplace_back();
    SnapshotRead read{.begin_time = events_.get_time()};
    const bool is_ddl =
        !is_read_only && (workload_.replaces_first_table || events_.draw_chance(workload_.ddl_probability));
    const bool is_repeatable_read = !is_ddl && events_.draw_chance(0.3);
    session_.begin_transaction();
    if (is_repeatable_read) session_.set_isolation_level(IsolationLevel::kRepeatableRead);

    Status status = co_await (is_ddl ? change_schema(record) : read_snapshot(read.rows, is_repeatable_read));
    const bool has_read = status && !is_ddl;
    if (has_read && !is_read_only && events_.draw_chance(0.7)) status = co_await write_rows(record);
    if (status && (is_ddl || !record.written_rows.empty()) && events_.draw_chance(0.95)) {
      record.commit_time = events_.get_time();
      status = co_await session_.commit();
    } else {
      session_.rollback();
    }
    if (!co_await session_.wait_until_durable()) co_return false;

    if (!status && !is_permitted_error(status.get_error().code, is_repeatable_read)) {
      history_.violations.push_back(fmt::format("transaction {} failed: {}", index_, status.get_error()));
    }
    read.end_time = events_.get_time();
    if (has_read) history_.reads.push_back(std::move(read));
    if (status && record.commit_time != kNever) {
      record.acknowledged_time = events_.get_time();
      workload_.event_counts.add_event(ProtocolEvent::kAcknowledgment);
    }
    co_return true;
  }

 private:
  // A snapshot's history may be collected while the primary is cut off from a page server for a whole read lease.
  static bool is_permitted_error(ErrorCode code, bool is_repeatable_read) {
    if (code == ErrorCode::kSerializationFailure) return is_repeatable_read;
    return is_retryable(code) || code == ErrorCode::kSnapshotTooOld;
  }

  MapId get_unused_id() { return MapId(session_.get_catalog()->last_object_id + 1); }
  MapId get_table_map(size_t table) const { return tables_[table]->id; }
  MapId get_index_map(size_t table) const { return tables_[table]->indexes.front().id; }

  Task<Status> lock_table(size_t table, TableLockMode mode) {
    do {
      tables_[table] = session_.get_catalog()->find_table(get_table_name(table));
      SIDEDB_CO_TRY(co_await session_.lock_table(get_table_map(table), mode));
    } while (tables_[table] != session_.get_catalog()->find_table(get_table_name(table)));
    co_return Ok{};
  }

  // Replaces a table by an empty one, which the history records as a delete of every key, or replaces its index.
  Task<Status> change_schema(TransactionRecord& record) {
    const bool is_directed = workload_.replaces_first_table;
    const size_t table = is_directed ? 0 : events_.draw_integer(kDataTableCount);
    SIDEDB_CO_TRY(co_await session_.lock_schema());
    SIDEDB_CO_TRY(co_await lock_table(table, TableLockMode::kAccessExclusive));
    SIDEDB_CO_TRY(co_await lock_table(kEventTable, TableLockMode::kRowExclusive));
    session_.begin_statement();
    if (is_directed || events_.draw_chance(0.3)) {
      SIDEDB_CO_TRY(session_.change_catalog(DropTable{get_table_map(table)}));
      SIDEDB_CO_TRY(session_.change_catalog(PutTable{make_table(table, get_unused_id())}));
      cover_keys(record.written_rows, table, 0, kKeyCount);
      record.replaced_table = table;
    } else {
      Table definition = *tables_[table];
      const MapId index = definition.indexes.front().id = get_unused_id();
      SIDEDB_CO_TRY(session_.change_catalog(PutTable{std::move(definition)}));
      SIDEDB_CO_ASSIGN(const auto rows, co_await read_range(get_table_map(table), {}));
      cover_keys(record.locked_rows, table, 0, kKeyCount);
      for (const KeyedRow& row : rows) {
        const auto [key, value] = decode_row(*row.row);
        record.locked_rows[{table, key}] = value;
        SIDEDB_CO_TRY(session_.write_row(index, EncodedRow(key, value).index_key, RowPointer("")));
      }
    }
    co_await pause_sometimes();
    co_return co_await write_event();
  }

  TableKey draw_key() {
    const uint64_t bound = events_.draw_chance(0.4) ? 8 : events_.draw_chance(0.97) ? kSharedKeyCount : kKeyCount;
    return {events_.draw_integer(kDataTableCount), static_cast<int64_t>(events_.draw_integer(bound))};
  }

  // As an interactive client between statements.
  Task<> pause_sometimes() {
    if (events_.draw_chance(0.2)) co_await sleep_for(events_.draw_duration(0ms, events_.draw_chance(0.03) ? 2s : 30ms));
  }

  Task<Status> read_snapshot(RowValues& rows, bool is_repeatable_read) {
    for (size_t table = 0; table <= kEventTable; ++table) {
      SIDEDB_CO_TRY(co_await lock_table(table, TableLockMode::kRowExclusive));
    }
    session_.begin_statement();
    for (uint64_t count = events_.draw_integer(4); count > 0; --count) {
      const TableKey key = draw_key();
      SIDEDB_CO_ASSIGN(const RowPointer row, co_await session_.read_row(get_table_map(key.table), encode_key(key.key)));
      add_read_value(rows, key, row ? std::optional(decode_row(*row).second) : std::nullopt);
      if (row && events_.draw_chance(0.3)) SIDEDB_CO_TRY(co_await check_index_entry(key, decode_row(*row).second));
      co_await pause_sometimes();
      if (is_repeatable_read) session_.begin_statement();
    }
    if (!events_.draw_chance(0.3)) co_return Ok{};

    const auto [table, first_key] = draw_key();
    const int64_t end_key = first_key + 1 + static_cast<int64_t>(events_.draw_integer(30));
    RowValues range_rows;
    cover_keys(range_rows, table, first_key, end_key);
    SIDEDB_CO_ASSIGN(const auto found,
                     co_await read_range(get_table_map(table), {encode_key(first_key), encode_key(end_key)}));
    for (const KeyedRow& entry : found)
      range_rows.at({table, decode_row(*entry.row).first}) = decode_row(*entry.row).second;
    for (const auto& [key, value] : range_rows) add_read_value(rows, key, value);
    co_return Ok{};
  }

  // Two different values for one key are recorded as a value that no state has.
  static void add_read_value(RowValues& rows, const TableKey& key, std::optional<int64_t> value) {
    if (rows.try_emplace(key, value).first->second != value) rows[key] = -2;
  }

  Task<Result<std::vector<KeyedRow>>> read_range(MapId map, KeyRange range) {
    const Direction direction = events_.draw_chance(0.5) ? Direction::kForward : Direction::kBackward;
    std::vector<KeyedRow> rows;
    for (std::optional<KeyRange> remaining = std::move(range); remaining;) {
      SIDEDB_CO_ASSIGN(RowBatch batch,
                       co_await session_.read_range(map, *remaining, direction, 1 + events_.draw_integer(20)));
      std::ranges::move(batch.rows, std::back_inserter(rows));
      remaining = std::move(batch.remaining);
    }
    co_return rows;
  }

  Task<Status> check_index_entry(TableKey key, int64_t value) {
    const KeyRange range = make_prefix_range(EncodedRow(key.key, value).index_key);
    SIDEDB_CO_ASSIGN(const auto entries, co_await read_range(get_index_map(key.table), range));
    if (entries.size() == 1) co_return Ok{};
    // A deposed primary may read anything. The result of a statement reaches its client once this wait succeeds.
    SIDEDB_CO_TRY(co_await session_.wait_until_durable());
    history_.violations.push_back(fmt::format("at {} ms, table {} key {} has {} index entries for value {}",
                                              events_.get_time() / 1ms, key.table, key.key, entries.size(), value));
    co_return Ok{};
  }

  Task<Status> write_rows(TransactionRecord& record) {
    for (uint64_t count = 1 + events_.draw_integer(3); count > 0; --count) {
      const TableKey key = draw_key();
      if (record.locked_rows.contains(key)) continue;
      session_.begin_statement();
      SIDEDB_CO_ASSIGN(
          const RowPointer old_row,
          co_await session_.lock_row(get_table_map(key.table), encode_key(key.key), LockWaitPolicy::kWait, false));
      record.locked_rows[key] = old_row ? std::optional(decode_row(*old_row).second) : std::nullopt;
      if (old_row) {
        SIDEDB_CO_TRY(session_.write_row(get_index_map(key.table),
                                         EncodedRow(key.key, decode_row(*old_row).second).index_key, nullptr));
      }
      if (events_.draw_chance(0.15)) {
        if (!old_row) continue;
        record.written_rows[key] = std::nullopt;
        SIDEDB_CO_TRY(session_.write_row(get_table_map(key.table), encode_key(key.key), nullptr));
      } else {
        const EncodedRow row(key.key, record.written_rows[key].emplace(++history_.last_value));
        SIDEDB_CO_TRY(session_.write_row(get_table_map(key.table), row.key, RowPointer(row.row)));
        SIDEDB_CO_TRY(session_.write_row(get_index_map(key.table), row.index_key, RowPointer("")));
      }
      co_await pause_sometimes();
    }
    co_return co_await write_event();
  }

  Task<Status> write_event() {
    SIDEDB_CO_ASSIGN(const int64_t event_id, co_await session_.get_next_sequence_value(kEventSequence));
    const EncodedRow event(event_id, static_cast<int64_t>(index_));
    SIDEDB_CO_TRY(co_await session_.lock_row(get_table_map(kEventTable), event.key, LockWaitPolicy::kWait, true));
    co_return session_.write_row(get_table_map(kEventTable), event.key, RowPointer(event.row));
  }

  Workload& workload_;
  EventQueue& events_;
  History& history_;
  EngineSession& session_;
  size_t index_ = 0;                                                  // of the open transaction
  std::array<std::shared_ptr<const Table>, kEventTable + 1> tables_;  // as the open transaction has locked them
};

}  // namespace

Task<> run_transaction_client(Workload& workload, PrimaryNode& node, std::function<bool()> is_read_only) {
  for (;; co_await sleep_for(50ms)) {
    const std::unique_ptr<EngineSession> session = node.create_engine_session();
    if (!session) continue;
    TransactionClient client(workload, *session);
    if (!co_await client.create_tables()) continue;
    while (workload.is_running) {
      if (!co_await client.run_transaction(is_read_only())) break;
      co_await sleep_for(workload.events.draw_duration(0ms, is_read_only() ? 400ms : 100ms));
    }
  }
}

}  // namespace sidedb
