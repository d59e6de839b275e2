// The part of an EngineSession that runs a statement's query on scan workers.
#pragma once

#include <absl/functional/function_ref.h>

#include "pgwire/excluded_row_count.h"
#include "protocol/offload_messages.h"
#include "runtime/environment.h"
#include "runtime/task.h"

namespace sidedb {

struct ExecutionContext;
struct Plan;
struct TableReference;

// The commit of a large write does the rest of its statement, so it inherits the statement's timeouts.
struct PublishTimeouts {
  std::optional<Duration> lock_timeout;
  std::optional<Duration> remaining_statement_time;
  TimePoint transaction_deadline = TimePoint::max();
};

// The session's interrupts end its calls. Workers may be throttled, so a call also fails, with kSerializationFailure,
// when another transaction waits for a row lock of this one.
class OffloadService {
 public:
  virtual ~OffloadService() = default;

  // What the current statement sees of tables. A kSerializable transaction has then read all of their rows.
  virtual Task<Result<TransactionView>> export_view(std::vector<MapId> tables) = 0;
  // kUnavailable if no worker is.
  virtual Task<Result<OffloadedRows>> run_query(RunOffloadedQuery request) = 0;
  // Awaits consume_rows with each part of a result of any size. After the first part, a worker's failure is
  // kSerializationFailure.
  using RowsConsumer = absl::FunctionRef<Task<Status>(const OffloadedRows&)>;
  virtual Task<Status> stream_query(OffloadedQuery query, RowsConsumer consume_rows) = 0;

  // These two choose the request's label, and return the number of rows.
  virtual Task<Result<uint64_t>> fill_staging_table(PrepareQueryLoad request) = 0;
  // The transaction's commit publishes the load. Until then it can neither use the table nor change anything.
  virtual Task<Result<uint64_t>> prepare_load(PrepareQueryLoad request) = 0;
  // Follows prepare_load().
  virtual void set_publish_timeouts(PublishTimeouts timeouts) = 0;
  // kFeatureNotSupported with the obstacle, unless one publish can be the whole commit of the transaction.
  virtual Status check_may_prepare_load() const = 0;
  // Undoes all writes and row locks of the transaction. None precedes its last savepoint.
  virtual void discard_writes() = 0;
  // Precedes the export_view() of an UPDATE or DELETE under READ COMMITTED, and may advance its snapshot. If the
  // statement allows it, its load then takes account of concurrent writes instead of failing.
  virtual Status begin_row_rechecks(const Plan& plan, const TableReference& target,
                                    const ExecutionContext& context) = 0;
  // For ExecutionResult, after prepare_load().
  virtual std::shared_ptr<ExcludedRowCount> get_excluded_row_count() const = 0;
  // Also undoes begin_row_rechecks().
  virtual void discard_prepared_load() = 0;
};

}  // namespace sidedb
