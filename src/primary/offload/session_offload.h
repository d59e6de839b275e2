// The implementation of OffloadService.
#pragma once

#include "primary/engine_state.h"
#include "primary/offload/worker_statement.h"
#include "sql/offload/offload_service.h"

namespace sidedb {

class Session;

// The session destroys it when its transaction ends.
class SessionOffload final : public OffloadService {
 public:
  explicit SessionOffload(Session& session) : session_(session) {}
  ~SessionOffload() override { discard_prepared_load(); }

  Task<Result<TransactionView>> export_view(std::vector<MapId> tables) override;
  Task<Result<OffloadedRows>> run_query(RunOffloadedQuery request) override;
  Task<Status> stream_query(OffloadedQuery query, RowsConsumer consume_rows) override;
  Task<Result<uint64_t>> fill_staging_table(PrepareQueryLoad request) override;
  Task<Result<uint64_t>> prepare_load(PrepareQueryLoad request) override;
  void set_publish_timeouts(PublishTimeouts timeouts) override { load_->timeouts = timeouts; }
  Status check_may_prepare_load() const override;
  void discard_writes() override;
  Status begin_row_rechecks(const Plan& plan, const TableReference& target, const ExecutionContext& context) override;
  std::shared_ptr<ExcludedRowCount> get_excluded_row_count() const override;

  bool has_prepared_load() const { return load_.has_value(); }
  // kFeatureNotSupported if a statement with this lock could miss the prepared load, or not commit together with it.
  Status check_may_lock_table(MapId table, TableLockMode mode) const;
  // After an error, the load is not published and never will be.
  Task<Status> commit_prepared_load();
  void discard_prepared_load() override { std::ignore = close_load(); }

 private:
  using WorkerConnection = std::optional<WorkerStatement>;
  struct QueryLoad {
    std::string label;
    MapId table;
    MemoryQuota::Reservation slot;  // of SharedState::statement_loads
    WorkerConnection connection;
    PublishTimeouts timeouts;
    Status wait_status = Ok{};  // an error ends the wait for the worker
  };

  Task<Status> wait_until_durable(Lsn lsn) const;
  bool has_other_changes() const;
  Task<Status> publish_load();
  // Aborts the load if it is open. Returns whether it has been published.
  bool close_load();
  Status check_may_wait() const;
  // Tries each worker until one is available. connection is then that of the last call.
  template <typename Request>
  Task<Result<typename Request::Response>> call_any_worker(Request& request, WorkerConnection& connection);
  // Waits for response as long as the worker answers status requests.
  template <typename Response>
  Task<Result<Response>> wait_for_worker(WorkerStatement& statement, Future<Result<Response>> response,
                                         CrashedWorkers* crashed_workers = nullptr);

  Session& session_;
  std::optional<QueryLoad> load_;
  std::shared_ptr<LoadCorrector> corrector_;  // of load_, or of the next one
};

}  // namespace sidedb
