#include "export/export_driver.h"

#include <deque>

#include "catalog/name_resolution.h"
#include "runtime/retry.h"
#include "runtime/wall_clock.h"
#include "runtime/watched_call.h"

namespace sidedb {
namespace {

// It exceeds a worker's own limit, so that a worker never waits for the next request.
constexpr size_t kRequestsPerWorker = 8;
constexpr RetryPolicy kWorkerRetryPolicy{100ms, 2s};
// Counts from a part's first failure.
constexpr Duration kWorkerRetryTimeout = 60s;

// Only a hold makes page servers keep the keys of deleted rows.
Status check_changes_are_held(const Catalog& catalog, const ExportSource& source) {
  bool is_position_held = false;
  for (const auto& [name, hold] : catalog.holds) {
    if (hold->lsn != source.since_lsn) continue;
    const std::vector<MapId>& tables = hold->definition.tables;
    if (tables.empty() || std::ranges::count(tables, source.table) > 0) return Ok{};
    is_position_held = true;
  }
  return Error{ErrorCode::kObjectNotInPrerequisiteState,
               fmt::format("the changes of table {} since LSN {} are unknown", source.table_name, source.since_lsn),
               is_position_held
                   ? "That position is held for another table, or this one has been truncated or rewritten."
                   : "No hold keeps that position; `sidedb holds list` shows the latest releases.",
               "Export the whole table, without --since."};
}

class ExportDriver {
 public:
  ExportDriver(const ClusterConfig& cluster, HoldClient& holds, Executor& file_pool, ExportOptions options)
      : cluster_(cluster),
        holds_(holds),
        file_pool_(file_pool),
        options_(std::move(options)),
        result_{options_.source, options_.format} {}

  Task<Result<ExportResult>> run() {
    SIDEDB_CO_ASSIGN(std::shared_ptr<ObjectStore> store, open_export_store(options_.url, get_environment()));
    destination_.emplace(std::move(store), options_.url, file_pool_);
    SIDEDB_CO_TRY(co_await destination_->check_is_unused());
    SIDEDB_CO_ASSIGN(const CatalogPointer catalog, co_await holds_.read_latest_catalog());
    SIDEDB_CO_TRY(find_workers());
    ExportSource& source = result_.source;
    CreateHold hold{.name = fmt::format("export-{:016x}", export_id_), .owner = "export"};
    if (source.query.empty()) {
      SIDEDB_CO_TRY(resolve_source_table(*catalog));
      hold.tables = {source.table};
    }
    const bool keeps_hold = !result_.primary_key.empty() && options_.hold_seconds > 0;
    const std::chrono::seconds lifetime(keeps_hold ? options_.hold_seconds : kDefaultExportHoldSeconds);
    hold.expiry_unix_microseconds = get_unix_microseconds() + lifetime / 1us;
    const Result<Lsn> hold_lsn = co_await holds_.create_hold(hold);
    if (hold_lsn.has_error(ErrorCode::kUndefinedTable)) {
      co_return make_error(ErrorCode::kSerializationFailure, "table {} was replaced or dropped during the export",
                           source.table_name);
    }
    SIDEDB_CO_ASSIGN(source.lsn, hold_lsn);
    const Status status = co_await write_files();
    const bool is_abandoned = !status && !destination_->may_have_claim();
    if (is_abandoned) std::ignore = co_await destination_->delete_staged_files(format_name_prefix());
    if (is_abandoned || !keeps_hold) {
      const ReleaseHold release{hold.name, source.lsn};
      std::ignore = co_await holds_.release_hold(release);  // otherwise it expires
    }
    SIDEDB_CO_TRY(status);
    co_return std::move(result_);
  }

 private:
  std::string format_name_prefix() const {
    return fmt::format("{}{}-{:016x}-", kExportFilePrefix, result_.source.lsn, export_id_);
  }

  Status find_workers() {
    for (const NodeConfig* worker : cluster_.list_active_nodes(Role::kScanWorker)) workers_.push_back(worker->name);
    if (!workers_.empty()) return Ok{};
    return Error{ErrorCode::kObjectNotInPrerequisiteState, "an export needs a scan worker, and the cluster has none"};
  }

  Status resolve_source_table(const Catalog& catalog) {
    ExportSource& source = result_.source;
    SIDEDB_ASSIGN(const QualifiedName name, parse_qualified_name(source.table_name));
    SIDEDB_ASSIGN(const std::shared_ptr<const Table> table, resolve_table(catalog, name));
    source.table = table->id;
    for (const KeyColumn& part : table->primary_key) result_.primary_key.push_back(table->get_column(part.column).name);
    if (!source.since_lsn) return Ok{};
    if (table->primary_key.empty())
      return make_error(ErrorCode::kFeatureNotSupported, "--since needs a primary key, and {} has none", table->name);
    return check_changes_are_held(catalog, source);
  }

  Task<Status> write_files() {
    const ExportSource& source = result_.source;
    parts_ = {{.worker = workers_[get_environment().draw_random() % workers_.size()]}};
    if (source.query.empty()) {
      SIDEDB_CO_ASSIGN(parts_,
                       co_await call_worker(parts_[0].worker, [&](uint32_t) { return PlanExport{source, workers_}; }));
    }
    part_files_.resize(parts_.size());
    std::map<NodeName, std::deque<size_t>> queues;
    for (size_t i = 0; i < parts_.size(); ++i) queues[parts_[i].worker].push_back(i);
    std::vector<Task<Ok>> writers;
    for (auto& [worker, queue] : queues) {
      for (size_t i = 0; i < kRequestsPerWorker; ++i) writers.push_back(write_parts(queue));
    }
    co_await wait_for_all(std::move(writers));
    SIDEDB_CO_TRY(status_);
    for (ExportedFiles& part : part_files_) {
      result_.contents.columns = std::move(part.columns);
      std::ranges::move(part.files, std::back_inserter(result_.contents.files));
    }
    if (source.since_lsn) {
      SIDEDB_CO_ASSIGN(const CatalogPointer catalog, co_await holds_.read_latest_catalog());
      SIDEDB_CO_TRY(check_changes_are_held(*catalog, source));
    }
    co_return co_await destination_->complete_export(result_);
  }

  Task<Ok> write_parts(std::deque<size_t>& queue) {
    while (status_ && !queue.empty()) {
      const size_t index = queue.front();
      queue.pop_front();
      Result<ExportedFiles> files = co_await call_worker(parts_[index].worker, [&](uint32_t attempt) {
        const std::string name_prefix = fmt::format("{}{:05}-attempt{}", format_name_prefix(), index, attempt);
        return WriteExportPart{result_.source, parts_[index].range, options_.format,
                               options_.url,   name_prefix,         /*writes_empty_file=*/index == 0};
      });
      if (!files) {
        if (status_) status_ = files.get_error();
        break;
      }
      part_files_[index] = *std::move(files);
      if (options_.report_progress) options_.report_progress(++finished_part_count_, parts_.size());
    }
    co_return Ok{};
  }

  // Tries the workers in turn, from preferred_worker on. make_request(attempt) returns the request.
  template <typename Function, typename Response = typename std::invoke_result_t<Function, uint32_t>::Response>
  Task<Result<Response>> call_worker(NodeName preferred_worker, Function make_request) {
    const size_t first_index = std::ranges::find(workers_, preferred_worker) - workers_.begin();
    std::optional<TimePoint> deadline;
    Backoff backoff(kWorkerRetryPolicy);
    CrashedWorkers crashed_workers;
    for (uint32_t attempt = 0;; ++attempt) {
      const NodeConfig& worker = *cluster_.find_node(workers_[(first_index + attempt) % workers_.size()]);
      RpcChannel channel(worker.get_bulk_address());
      Result<Response> result = co_await wait_while_responsive(
          worker, start_task(channel.call(make_request(attempt), kWatchedCallTimeout)), 100ms, [&] { return status_; },
          &crashed_workers);
      if (result || !status_) co_return result;
      if (!deadline) deadline = get_monotonic_time() + kWorkerRetryTimeout;
      const ErrorCode code = result.get_error().code;
      if ((!is_node_failure(result.get_error()) && code != ErrorCode::kOutOfMemory) || get_monotonic_time() > *deadline)
        co_return result;
      if (attempt + 1 >= workers_.size()) co_await backoff.wait_for_retry();
    }
  }

  const ClusterConfig& cluster_;
  HoldClient& holds_;
  Executor& file_pool_;
  const ExportOptions options_;
  const uint64_t export_id_ = get_environment().draw_random();
  std::optional<ExportDestination> destination_;
  std::vector<NodeName> workers_;
  std::vector<ExportPart> parts_;
  std::vector<ExportedFiles> part_files_;
  size_t finished_part_count_ = 0;
  Status status_ = Ok{};  // the first failure of a part, which ends the others
  ExportResult result_;
};

}  // namespace

Task<Result<ExportResult>> run_export(const ClusterConfig& cluster, HoldClient& holds, Executor& file_pool,
                                      ExportOptions options) {
  ExportDriver driver(cluster, holds, file_pool, std::move(options));
  co_return co_await driver.run();
}

}  // namespace sidedb
