// The methods of Session that lock the schema, and report what other transactions' DDL has done to a map.
#include "primary/session.h"
#include "statistics/size_reports.h"

namespace sidedb {
namespace {

// It doubles with each attempt, so that a statement eventually gets both locks although each always has a holder.
constexpr Duration kFirstSchemaLockTimeout = 20ms;
// How long the session of a role that cannot log in may make others wait for the schema lock.
constexpr Duration kDisabledRoleLockTimeout = 1s;
// Above every valid id, and below those of staging maps.
constexpr uint32_t kExhaustedObjectId = uint32_t{1} << 29;

// By SchemaLockMode, the mode of kSchemaLockTable that has its conflicts.
constexpr std::array kSchemaTableModes = {TableLockMode::kAccessShare, TableLockMode::kRowExclusive,
                                          TableLockMode::kShareUpdateExclusive, TableLockMode::kShareRowExclusive,
                                          TableLockMode::kAccessExclusive};

TableLockMode get_table_mode(SchemaLockMode mode) { return kSchemaTableModes[static_cast<size_t>(mode)]; }

}  // namespace

Task<Status> Session::lock_schema(SchemaLockMode mode) {
  return lock_table(kSchemaLockTable, get_table_mode(mode), LockWaitPolicy::kWait);
}

std::optional<SchemaLockMode> Session::get_schema_lock_mode() const {
  for (size_t i = kSchemaTableModes.size(); i-- > 0;) {
    if (locks_.has_transaction_lock(kSchemaLockTable, kSchemaTableModes[i])) return static_cast<SchemaLockMode>(i);
  }
  return std::nullopt;
}

Task<Status> Session::lock_table_and_schema(MapId table, TableLockMode mode, SchemaLockMode schema_mode) {
  const auto release_new_locks = [this, mark = locks_.get_mark()] {
    locks_.release_transaction_locks(mark);
    shared_.wait_graph.remove_edges_to(owner_.get_transaction());
  };
  for (Duration timeout = kFirstSchemaLockTimeout;; timeout *= 2) {
    SIDEDB_CO_TRY(co_await lock_table(table, mode, LockWaitPolicy::kWait));
    const Result<bool> schema_lock =
        co_await locks_.acquire_lock(kSchemaLockTable, get_table_mode(schema_mode), LockScope::kTransaction,
                                     LockWaitPolicy::kWait, get_monotonic_time() + timeout);
    if (schema_lock) co_return Ok{};
    if (!schema_lock.has_error(ErrorCode::kLockNotAvailable)) co_return schema_lock.get_error();
    SIDEDB_CO_TRY(owner_.check_interrupt());
    release_new_locks();

    SIDEDB_CO_TRY(co_await lock_schema(schema_mode));
    const Status table_lock = co_await lock_table(table, mode, LockWaitPolicy::kFail);
    if (table_lock) co_return Ok{};
    release_new_locks();
  }
}

void Session::unlock_unchanged_schema() {
  if (catalog_.needs_schema_lock()) return;
  for (const TableLockMode mode : kSchemaTableModes) {
    if (!is_weak_mode(mode) || !catalog_.has_changes()) locks_.release_transaction_lock(kSchemaLockTable, mode);
  }
}

void Session::unlock_temporary_dependencies() {
  const TableLockMode kept_mode = get_table_mode(SchemaLockMode::kTemporaryObjects);
  if (!locks_.has_transaction_lock(kSchemaLockTable, kept_mode))
    owner_.add_weak_lock_if({kSchemaLockTable, kept_mode}, [] { return true; });
  locks_.release_transaction_lock(kSchemaLockTable, get_table_mode(SchemaLockMode::kTemporaryDependencies));
}

uint32_t Session::allocate_object_ids(uint32_t count) {
  const uint32_t catalog_id = catalog_.get_catalog()->last_object_id;
  for (uint32_t allocated_id = shared_.last_allocated_object_id;;) {
    const uint32_t last_id = std::max(catalog_id, std::min(allocated_id, kExhaustedObjectId));
    if (shared_.last_allocated_object_id.compare_exchange_weak(allocated_id, last_id + count)) return last_id + 1;
  }
}

Task<Status> Session::lock_catalog_commit() {
  SIDEDB_CO_TRY(co_await locks_.acquire_lock(kCatalogCommitLockTable, TableLockMode::kAccessExclusive,
                                             LockScope::kTransaction, LockWaitPolicy::kWait));
  co_return catalog_.check_access_edits();
}

Status Session::check_may_keep_schema_lock(RoleId login_role) const {
  if (!shared_.table_locks.may_have_strong_request(kSchemaLockTable)) return Ok{};
  const AccessPointer access = shared_.sequencer.get_catalog().catalog->access;
  const auto role = access->roles.find(login_role);
  if (role != access->roles.end() && role->second.can_login) return Ok{};
  if (!shared_.table_locks.blocks_old_request(owner_, kSchemaLockTable, kDisabledRoleLockTimeout)) return Ok{};
  return Error{ErrorCode::kAdminShutdown,
               "terminating connection because its role cannot log in and its transaction blocks schema changes"};
}

bool Session::is_index_abandoned(MapId index) {
  const Result<MapState*> state = catalog_.find_map(index);
  return state && (*state)->is_abandoned();
}

Task<TableStatisticsPointer> Session::get_statistics(std::shared_ptr<const Table> table) {
  const CatalogPointer catalog = shared_.sequencer.get_catalog().catalog;
  if (catalog->find_table(table->id) != table) co_return nullptr;
  co_return co_await loop_.statistics.get_statistics(std::move(table), *catalog, shared_.sequencer.get_visible_lsn());
}

Task<Result<MapSizes>> Session::read_map_sizes() {
  const CatalogPointer catalog = shared_.sequencer.get_catalog().catalog;
  co_return co_await read_reported_sizes(*loop_.page_client, *catalog, shared_.sequencer.get_visible_lsn());
}

bool Session::is_map_in_snapshot(MapId map) {
  const Result<MapState*> state = catalog_.find_map(map);
  if (!state || (*state)->get_first_complete_lsn() > snapshot_) return false;
  // The id of a map that loaders built is outside the sequence of object ids, and its publish has committed.
  static const MapId kLastOrdinaryMap = Catalog().last_staging_map;
  return map > kLastOrdinaryMap || !is_in_statement_view() || !views_->is_created_after_view(map);
}

}  // namespace sidedb
