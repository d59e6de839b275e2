#include "duckdb_adapter/nan_handling.h"

#include <mutex>

#include "runtime/bulk_pacing.h"
#include "types/cell.h"

namespace sidedb {
namespace {

// How soon a search for NaNs notices an interrupt.
constexpr Duration kInterruptPollInterval = 20ms;

Result<bool> contains_nan(const ScanBatch& batch) {
  DecodedColumn cells;
  for (size_t block = 0; block < batch.get_block_count(); ++block) {
    SIDEDB_TRY(batch.decode_column(block, 0, cells));
    for (size_t row = 0; row < batch.get_row_count(block); ++row) {
      const Cell cell = cells.get_cell(row);
      if (cell.kind == CellKind::kInteger && cell.integer == kScaledNumericNan) return true;
    }
  }
  return false;
}

class NanAwareQuery final : public Query {
 public:
  NanAwareQuery(QueryRequest request, QueryFactory create_query)
      : request_(std::move(request)), create_query_(std::move(create_query)) {
    request_.add_decimal_scan = [this](std::shared_ptr<DecimalScan> scan) { scans_.push_back(std::move(scan)); };
    // The first fetch of a cursor may start the query again after the session's settings have changed.
    request_.get_setting = [this, get_setting = std::move(request_.get_setting)](std::string_view name) {
      auto entry = setting_values_.find(name);
      if (entry == setting_values_.end()) entry = setting_values_.emplace(name, get_setting(name)).first;
      return entry->second;
    };
    query_ = create_query_(request_);
  }

  Result<QueryDescription> describe(std::vector<TypeId> parameter_types) override {
    return query_->describe(std::move(parameter_types));
  }

  Status start(std::vector<TypeId> parameter_types, std::span<const Value> parameters) override {
    parameter_types_ = std::move(parameter_types);
    parameters_.assign(parameters.begin(), parameters.end());
    const Status status = query_->start(parameter_types_, parameters_);
    return status.has_error(kNanInDecimal) ? start_with_exact_numerics() : status;
  }

  Result<EncodedRows> fetch_rows(const DataRowEncoder& encoder, uint64_t row_limit) override {
    Result<EncodedRows> rows = query_->fetch_rows(encoder, row_limit);
    if (!std::exchange(can_start_again_, false)) return rows;
    bool has_nan = rows.has_error(kNanInDecimal);
    if (rows && !rows->is_last) {
      SIDEDB_ASSIGN(has_nan, search_unfinished_scans());
    }
    if (!has_nan) return rows;
    SIDEDB_TRY(start_with_exact_numerics());
    return query_->fetch_rows(encoder, row_limit);
  }

  void interrupt(const Error& error) override {
    const std::scoped_lock lock(mutex_);
    if (!interruption_) interruption_ = error;
    query_->interrupt(error);
  }

  uint64_t transfer_memory(uint64_t maximum_bytes) override {
    const std::scoped_lock lock(mutex_);
    return query_->transfer_memory(maximum_bytes);
  }

 private:
  Status check_interruption() {
    const std::scoped_lock lock(mutex_);
    if (interruption_) return *interruption_;
    return Ok{};
  }

  Status start_with_exact_numerics() {
    can_start_again_ = false;
    request_.reads_exact_numerics = true;
    request_.check_privileges = nullptr;  // the first start has passed it, with the role of that time
    std::unique_ptr<Query> other_query = create_query_(request_);
    {
      const std::scoped_lock lock(mutex_);
      if (interruption_) return *interruption_;
      query_.swap(other_query);
    }
    other_query.reset();
    return query_->start(parameter_types_, parameters_);
  }

  Result<bool> search_unfinished_scans() {
    for (const std::shared_ptr<DecimalScan>& scan : scans_) {
      if (scan->has_started && scan->unfinished_thread_count == 0) continue;
      for (const ColumnId column : scan->columns) {
        SIDEDB_ASSIGN(const bool has_nan, search_column(*scan, column));
        if (has_nan) return true;
      }
    }
    return false;
  }

  Result<bool> search_column(const DecimalScan& scan, ColumnId column) {
    const Cell absent_value = scan.table->columns[scan.table->get_column_index(column)].absent_value.get_cell();
    if (absent_value.kind == CellKind::kInteger && absent_value.integer == kScaledNumericNan) return true;
    const std::unique_ptr<BatchStream> batches = request_.tables->start_scan(
        {scan.table->id,
         {.range = scan.range, .columns = {column}, .bounds = {{column, kScaledNumericNan}}},
         scan.ranges});
    const BulkThreadWait wait;
    while (true) {
      SIDEDB_TRY(check_interruption());
      std::optional<Result<ScanBatchPointer>> result = batches->read_batch(kInterruptPollInterval);
      if (!result) continue;
      SIDEDB_ASSIGN(const ScanBatchPointer batch, *std::move(result));
      if (!batch) return false;
      SIDEDB_ASSIGN(const bool has_nan, contains_nan(*batch));
      if (has_nan) return true;
    }
  }

  QueryRequest request_;
  const QueryFactory create_query_;
  std::vector<TypeId> parameter_types_;
  std::vector<Value> parameters_;
  std::vector<std::shared_ptr<DecimalScan>> scans_;
  std::map<std::string, Result<std::string>, std::less<>> setting_values_;
  bool can_start_again_ = true;

  std::mutex mutex_;  // for interruption_, and for replacing query_
  std::optional<Error> interruption_;
  std::unique_ptr<Query> query_;
};

}  // namespace

std::unique_ptr<Query> create_nan_aware_query(QueryRequest request, QueryFactory create_query) {
  return std::make_unique<NanAwareQuery>(std::move(request), std::move(create_query));
}

}  // namespace sidedb
