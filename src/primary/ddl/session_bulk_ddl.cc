#include "primary/ddl/session_bulk_ddl.h"

#include <spdlog/spdlog.h>

#include "catalog/staging_tables.h"
#include "primary/ddl/bulk_ddl_client.h"
#include "primary/session.h"
#include "runtime/retry.h"

namespace sidedb {
namespace {

// Above either, a table is large. They bound the work of an event loop that also runs transactions.
constexpr size_t kMaximumSmallTableRows = 20'000;
constexpr size_t kMaximumSmallTableBytes = size_t{16} << 20;
constexpr size_t kProbeBatchRows = 2048;
constexpr RetryPolicy kDropRetryPolicy{500ms, 2s};

// Afterwards no transaction uses the map of index. It takes no table lock, which the holder of the schema lock may
// need.
Task<Status> remove_pending_index(Session& session, MapId table, MapId index) {
  session.begin_transaction();
  const std::shared_ptr<const Table> unlocked = session.get_catalog()->find_table(table);
  const bool is_temporary = unlocked && is_temporary_schema(unlocked->schema_name);
  SIDEDB_CO_TRY(co_await session.lock_schema(is_temporary ? SchemaLockMode::kExclusive : SchemaLockMode::kAddition));
  if (const std::shared_ptr<const Table> current = session.get_catalog()->find_table(table)) {
    Table definition = *current;
    if (std::erase_if(definition.pending_indexes, [&](const Index& pending) { return pending.id == index; }) > 0) {
      SIDEDB_CO_TRY(session.change_catalog(PutTable{std::move(definition)}));
    }
  }
  SIDEDB_CO_TRY(co_await session.commit());
  // It holds no lock, so this wait cannot be part of a deadlock.
  co_return co_await session.get_bulk_ddl_service()->wait_for_writers(table);
}

Task<Status> try_drop_staging_table(SharedState& shared, LoopState& loop, MapId staging_table) {
  const CatalogPointer catalog = shared.sequencer.get_catalog().catalog;
  if (const auto table = catalog->find_table(staging_table); !table || !table->is_staging) co_return Ok{};
  // Before the first suspension, so that the session's client learns of the failure only afterwards.
  shared.sequencer.find_map(staging_table)->mark_abandoned();
  for (const auto& [id, table] : catalog->tables) {
    if (std::ranges::count(table->pending_indexes, staging_table, &Index::id) == 0) continue;
    Session session(shared, loop);
    SIDEDB_CO_TRY(co_await remove_pending_index(session, id, staging_table));
  }
  SIDEDB_CO_TRY(shared.sequencer.append_changes({DropTable{staging_table}}));
  co_return Ok{};
}

Task<> drop_staging_table(SharedState& shared, LoopState& loop, MapId staging_table) {
  for (Backoff backoff(kDropRetryPolicy);; co_await backoff.wait_for_retry()) {
    const Status status = co_await try_drop_staging_table(shared, loop, staging_table);
    if (status) co_return;
    spdlog::warn("dropping staging table {} failed and will be repeated: {}", staging_table, status.get_error());
  }
}

Task<> drop_index_after_readers(SharedState& shared, LoopState& loop, MapId table, MapId index) {
  const LockOwnerPointer owner = shared.owners.create_owner();
  // Nothing interrupts this owner or waits for it.
  const Status status = co_await shared.table_locks.wait_for_holders(*owner, table, TableLockMode::kAccessExclusive);
  SIDEDB_CHECK(status);
  co_await drop_staging_table(shared, loop, index);
}

}  // namespace

bool SessionBulkDdl::is_being_dropped(MapId index) const {
  const MapStatePointer map = shared_.sequencer.find_map(index);
  return map && map->is_being_dropped();
}

Task<Status> SessionBulkDdl::drop_pending_index(MapId table, MapId index) {
  if (const MapStatePointer map = shared_.sequencer.find_map(index)) map->mark_as_being_dropped();
  const Status status = co_await shared_.table_locks.wait_for_holders(*owner_, table, TableLockMode::kAccessExclusive);
  spawn(status ? drop_staging_table(shared_, loop_, index) : drop_index_after_readers(shared_, loop_, table, index));
  co_return status;
}

Task<Result<bool>> SessionBulkDdl::is_large_table(MapId table) {
  const MapStatePointer map = shared_.sequencer.find_map(table);
  if (!map) co_return false;
  const std::pair version(table, map->get_publish_lsn());
  if (version == last_small_table_) co_return false;
  TransactionState reader{owner_};  // without the transaction's writes
  size_t row_count = 0;
  size_t size_bytes = 0;
  for (std::optional<KeyRange> range = KeyRange{}; range; co_await yield_to_loop()) {
    SIDEDB_CO_ASSIGN(RowBatch batch, co_await loop_.ranges.read_range(reader, *map, *range, Direction::kForward,
                                                                      kProbeBatchRows, retain_latest_lsn()));
    row_count += batch.rows.size();
    for (const KeyedRow& row : batch.rows) size_bytes += row.row.get_memory_bytes();
    if (row_count > kMaximumSmallTableRows || size_bytes > kMaximumSmallTableBytes) co_return true;
    range = std::move(batch.remaining);
  }
  last_small_table_ = version;
  co_return false;
}

bool SessionBulkDdl::has_loaders() const { return shared_.bulk_ddl_client->has_loaders(); }

Result<StagingTablePointer> SessionBulkDdl::create_staging_table(ObjectId table, Table definition) {
  const std::scoped_lock lock(shared_.staging_mutex);
  const auto removal_guard = shared_.sequencer.defer_server_removals();
  const CatalogPointer catalog = shared_.sequencer.get_catalog().catalog;
  definition = assign_staging_maps(*catalog, std::move(definition));
  PutTable change{definition};
  shared_.page_servers.assign_replicas(*catalog, change, table);
  SIDEDB_TRY(shared_.sequencer.append_changes({std::move(change)}));
  return StagingTablePointer(new Table(std::move(definition)),
                             [&shared = shared_, &loop = loop_](const Table* staging) {
                               spawn(drop_staging_table(shared, loop, staging->id));
                               delete staging;
                             });
}

Task<Status> SessionBulkDdl::copy_table(TableCopy copy) {
  retain_latest_lsn();  // loaders read the source at a later position, and hold no lease
  // The load may outlive this call, on another thread.
  copy.target = std::make_shared<Table>(*copy.target);
  const auto is_canceled = std::make_shared<std::atomic<bool>>(false);
  Status status =
      co_await await_interruptibly(owner_, shared_.bulk_ddl_client->copy_table(std::move(copy), is_canceled));
  *is_canceled = true;
  co_return status;
}

Lsn SessionBulkDdl::retain_latest_lsn() { return owner_->retain_history_from(shared_.sequencer.get_visible_lsn()); }

Task<Result<Lsn>> SessionBulkDdl::wait_for_latest_lsn() {
  const Lsn lsn = retain_latest_lsn();
  SIDEDB_CO_TRY(co_await loop_.durability.wait_until_durable(lsn));
  co_return lsn;
}

Task<Result<std::optional<std::string>>> SessionBulkDdl::find_duplicate_entry(MapId index,
                                                                              std::vector<KeyPartFormat> parts,
                                                                              bool are_nulls_distinct,
                                                                              std::string first_key) {
  SIDEDB_CO_ASSIGN(const Lsn lsn, co_await wait_for_latest_lsn());
  FindDuplicateEntry request{index, {std::move(first_key)}, lsn, std::move(parts), are_nulls_distinct};
  while (true) {
    SIDEDB_CO_ASSIGN(DuplicateSearch search,
                     co_await await_interruptibly(owner_, loop_.page_client->find_duplicate_entry(request)));
    if (search.is_found) co_return std::optional(std::move(search.last_key));
    if (!search.remaining) co_return std::nullopt;
    request.range = *std::move(search.remaining);
    request.previous_key = std::move(search.last_key);
  }
}

Task<Result<std::optional<TextRow>>> SessionBulkDdl::find_first_row(FindFirstRow request) {
  SIDEDB_CO_ASSIGN(request.lsn, co_await wait_for_latest_lsn());
  co_return co_await await_interruptibly(owner_, shared_.bulk_ddl_client->find_first_row(std::move(request)));
}

}  // namespace sidedb
