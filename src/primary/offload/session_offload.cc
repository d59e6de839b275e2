#include "primary/offload/session_offload.h"

#include "bulk_load/load_driver.h"
#include "primary/ddl/bulk_ddl_client.h"
#include "primary/offload/publish_wait.h"
#include "primary/publish/load_corrector.h"
#include "primary/session.h"
#include "protocol/spill_errors.h"
#include "runtime/detachable_section.h"

namespace sidedb {
namespace {

// A transaction that waits for one of the session's row locks is delayed by up to this.
constexpr Duration kLockWaiterCheckInterval = 2ms;
constexpr Duration kInterruptCheckInterval = 20ms;
constexpr uint64_t kMaximumExportedWriteBytes = uint64_t{64} << 20;

Error make_prepared_load_error() {
  return {ErrorCode::kFeatureNotSupported, "after a large write, its transaction can only read other tables and end",
          "The write runs as a load, whose rows become visible at the commit.", "Commit the transaction first."};
}

}  // namespace

Task<Result<TransactionView>> SessionOffload::export_view(std::vector<MapId> tables) {
  const Lsn latest_lsn = session_.owner_.retain_history_from(session_.shared_.sequencer.get_visible_lsn());
  TransactionView view{session_.snapshot_, latest_lsn, session_.catalog_.list_changes()};
  // READ COMMITTED allows a later snapshot, and the commits after the first one may have been dropped.
  if (corrector_ && !load_) view.snapshot_lsn = corrector_->get_snapshot_lsn();
  const StatementViews* views = session_.find_entered_views();
  uint64_t write_bytes = 0;
  for (const MapId table : tables) {
    const auto [entry, is_new] = view.writes.try_emplace(table);
    if (!is_new) continue;
    SIDEDB_CO_ASSIGN(MapState* const map, session_.find_map_for_read(table, view.snapshot_lsn));
    if (session_.reads_) session_.reads_->add_range(*map, {});
    if (!session_.has_written(table)) continue;
    const DetachableSection section;
    for (const auto& [key, version] : *session_.transaction_.writes->find_map_writes(table)) {
      const RowPointer* row = views != nullptr ? views->find_visible_write(table, key, version.row) : &version.row;
      if (row == nullptr) continue;
      entry->second.push_back({key, *row ? std::optional<std::string>(**row) : std::nullopt});
      write_bytes += key.size() + (**row).size();
      if (write_bytes <= kMaximumExportedWriteBytes) continue;
      co_return make_error(ErrorCode::kFeatureNotSupported,
                           "its tables have more than {} bytes of uncommitted writes; commit them first",
                           kMaximumExportedWriteBytes);
    }
  }
  SIDEDB_CO_TRY(co_await wait_until_durable(latest_lsn));
  co_return view;
}

Task<Status> SessionOffload::wait_until_durable(Lsn lsn) const {
  return await_interruptibly(session_.transaction_.owner, session_.loop_.durability.wait_until_durable(lsn));
}

Task<Result<OffloadedRows>> SessionOffload::run_query(RunOffloadedQuery request) {
  WorkerConnection connection;
  co_return co_await call_any_worker(request, connection);
}

Task<Status> SessionOffload::stream_query(OffloadedQuery query, RowsConsumer consume_rows) {
  WorkerConnection connection;
  FetchOffloadedRows request{.query = std::move(query)};
  SIDEDB_CO_ASSIGN(OffloadedRows rows, co_await call_any_worker(request, connection));
  request.query.reset();
  while (!rows.messages.empty()) {
    SIDEDB_CO_TRY(co_await consume_rows(rows));
    Result<OffloadedRows> next_rows = co_await wait_for_worker(*connection, connection->start_call(request));
    if (!next_rows && is_node_failure(next_rows.get_error())) {
      co_return Error{ErrorCode::kSerializationFailure, "the scan worker of a large result has failed",
                      next_rows.get_error().message, "Retry the statement."};
    }
    SIDEDB_CO_ASSIGN(rows, std::move(next_rows));
  }
  co_return Ok{};
}

Task<Result<uint64_t>> SessionOffload::fill_staging_table(PrepareQueryLoad request) {
  // The worker's driver sees only durable tables.
  SIDEDB_CO_TRY(co_await wait_until_durable(session_.shared_.sequencer.get_visible_lsn()));
  SIDEDB_CO_ASSIGN(const uint64_t row_count, co_await prepare_load(std::move(request)));
  SIDEDB_CO_TRY(co_await publish_load());
  co_return row_count;
}

bool SessionOffload::has_other_changes() const {
  return session_.transaction_.writes || session_.catalog_.has_changes() || session_.get_row_lock_count() > 0;
}

Status SessionOffload::check_may_prepare_load() const {
  // The publish would wait for these locks, and it does not validate reads.
  if (!has_other_changes() && !session_.locks_.has_strong_table_lock() && !session_.reads_) return Ok{};
  return Error{ErrorCode::kFeatureNotSupported,
               "a large write needs a transaction without other writes, DDL, LOCK or row locks, below SERIALIZABLE"};
}

void SessionOffload::discard_writes() {
  const DetachableSection section(session_.reserved_bytes_);
  if (session_.savepoints_) session_.undo_writes(session_.savepoints_->stack.back());
  session_.transaction_.writes = nullptr;
  session_.release_row_locks_after(0);
  session_.memory_.reset();
  session_.reserved_bytes_ = 0;
}

Status SessionOffload::begin_row_rechecks(const Plan& plan, const TableReference& target,
                                          const ExecutionContext& context) {
  SIDEDB_ASSIGN(std::unique_ptr<RowRecheck> recheck, RowRecheck::create(plan, target, context));
  if (recheck) corrector_ = session_.shared_.load_correctors.create_corrector(session_.shared_, std::move(recheck));
  return Ok{};
}

Task<Result<uint64_t>> SessionOffload::prepare_load(PrepareQueryLoad request) {
  request.is_corrected = corrector_ != nullptr;
  request.term = session_.shared_.term;
  auto slot = session_.shared_.statement_loads.try_reserve_bytes(request.query.session.session_role.value, 1);
  if (!slot) {
    discard_prepared_load();
    co_return Error{ErrorCode::kInsufficientResources,
                    fmt::format("{} or more large writes are uncommitted, and the session's role has used its share",
                                SharedState::kMaximumStatementLoads),
                    "", "Retry the statement after some of their transactions have ended."};
  }
  load_.emplace("", request.table.id, std::move(slot));
  Result<uint64_t> row_count = co_await call_any_worker(request, load_->connection);
  if (row_count && corrector_) {
    const Status status = co_await await_interruptibly(
        session_.transaction_.owner, session_.shared_.load_correctors.count_excluded_rows(corrector_, load_->label));
    if (!status) row_count = status.get_error();
  }
  if (!row_count) discard_prepared_load();
  co_return row_count;
}

std::shared_ptr<ExcludedRowCount> SessionOffload::get_excluded_row_count() const {
  return corrector_ ? corrector_->get_excluded_row_count() : nullptr;
}

Status SessionOffload::check_may_lock_table(MapId table, TableLockMode mode) const {
  if (!load_ || (table != load_->table && mode == TableLockMode::kAccessShare)) return Ok{};
  return make_prepared_load_error();
}

Task<Status> SessionOffload::commit_prepared_load() {
  if (has_other_changes()) co_return make_prepared_load_error();
  // DDL that waits for these locks would block the publish. Now it goes first, and aborts the load.
  session_.shared_.table_locks.release_weak_locks(session_.owner_);
  session_.shared_.wait_graph.remove_edges_to(session_.owner_.get_transaction());
  co_return co_await publish_load();
}

Task<Status> SessionOffload::publish_load() {
  WorkerConnection& connection = load_->connection;
  const auto response = connection->start_call(PublishQueryLoad{load_->label});
  const Future<Status> outcome = start_task(wait_for_worker(*connection, response));
  PublishWait wait(session_.shared_, session_.owner_, load_->table, load_->label, load_->timeouts);
  const Status status = co_await wait.wait_for_outcome(outcome, load_->wait_status);
  if (close_load() || status) co_return Ok{};
  if (!is_node_failure(status.get_error())) co_return status;
  co_return Error{ErrorCode::kSerializationFailure, "the scan worker of a large write has failed",
                  status.get_error().message, "Nothing was written. Retry the transaction."};
}

// The worker's response may be lost, but this node appends both the publish and the abort, which exclude each other.
bool SessionOffload::close_load() {
  corrector_ = nullptr;
  if (!load_) return false;
  const std::string label = std::move(load_->label);
  load_.reset();
  Sequencer& sequencer = session_.shared_.sequencer;
  const CatalogPointer catalog = sequencer.get_catalog().catalog;
  if (const OpenLoad* load = catalog->find_open_load(label))
    std::ignore = sequencer.append_changes({AbortLoad{load->id}});
  const bool is_published = sequencer.get_catalog().catalog->find_published_load(label) != nullptr;
  session_.observe_latest_commit();  // the client learns of either outcome only once it is durable
  return is_published;
}

Status SessionOffload::check_may_wait() const {
  if (load_) SIDEDB_TRY(load_->wait_status);
  SIDEDB_TRY(session_.owner_.check_interrupt());
  if (session_.get_row_lock_count() == 0 ||
      !session_.shared_.wait_graph.has_row_lock_waiter(session_.owner_.get_transaction()))
    return Ok{};
  return Error{ErrorCode::kSerializationFailure,
               "canceling a large statement because another transaction waits for a row lock of its transaction", "",
               "Retry the transaction, and run its large statements before it writes or locks rows."};
}

template <typename Request>
Task<Result<typename Request::Response>> SessionOffload::call_any_worker(Request& request,
                                                                         WorkerConnection& connection) {
  // A statement that fits on no disk must not fill each of them in turn.
  constexpr size_t kMaximumDiskErrorCount = 3;
  auto workers = session_.shared_.bulk_ddl_client->get_cluster().list_active_nodes(Role::kScanWorker);
  Error failure{ErrorCode::kUnavailable, "the cluster has none"};
  size_t disk_error_count = 0;
  CrashedWorkers crashed_workers;
  for (size_t i = 0; i < workers.size() && disk_error_count < kMaximumDiskErrorCount; ++i) {
    // In random order, because neighbors often share a machine and its disk.
    std::swap(workers[i], workers[i + get_environment().draw_random() % (workers.size() - i)]);
    const NodeConfig& worker = *workers[i];
    request.statement_id = connection.emplace(worker).get_id();
    // A failed worker may still have its label open. Without a PublishQueryLoad, that load can only abort.
    if constexpr (std::is_same_v<Request, PrepareQueryLoad>) {
      load_->label = request.label = generate_load_label();
      if (corrector_) session_.shared_.load_correctors.set_label(corrector_, request.label);
    }
    auto result = co_await wait_for_worker(*connection, connection->start_call(request), &crashed_workers);
    if (result) co_return result;
    // Page servers report the errors of their disks with other codes.
    if (has_reason(result.get_error(), kSpillDiskFull) || result.has_error(ErrorCode::kIoError)) {
      ++disk_error_count;
      failure = result.get_error();
    } else if (!is_node_failure(result.get_error())) {
      co_return result;
    } else if (disk_error_count == 0) {
      failure.message = fmt::format("{} is unavailable: {}", worker.name, result.get_error().message);
    }
  }
  co_return failure;
}

template <typename Response>
Task<Result<Response>> SessionOffload::wait_for_worker(WorkerStatement& statement, Future<Result<Response>> response,
                                                       CrashedWorkers* crashed_workers) {
  // The time must not count as the latency of a transaction, which would throttle the workers further.
  const TracedWait wait(session_.owner_.get_trace(), DelayCause::kClient);
  const Duration interval = session_.get_row_lock_count() > 0 ? kLockWaiterCheckInterval : kInterruptCheckInterval;
  Result<Response> result = co_await wait_while_responsive(
      statement.get_worker(), std::move(response), interval, [this] { return check_may_wait(); }, crashed_workers);
  if (!result && is_node_failure(result.get_error())) statement.retire_connection();
  co_return result;
}

}  // namespace sidedb
