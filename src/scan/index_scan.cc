#include "scan/index_scan.h"

#include <set>

#include "runtime/synchronization.h"
#include "scan/batch_queue.h"
#include "storage/scan/scan_batch_writer.h"
#include "types/table_codec.h"

namespace sidedb {
namespace {

// Reading one row by its key costs about as much as scanning this many.
constexpr uint64_t kScannedRowsPerLookup = 32'768;
// So few lookups take one round trip. A table of fewer rows than one lookup costs is always scanned.
constexpr uint64_t kMinimumLookupCount = 16;
constexpr uint64_t kMaximumLookupCount = 50'000;
// The rows of a batch are read concurrently.
constexpr size_t kRowsPerBatch = 64;
constexpr size_t kQueuedBatchCount = 2;

using PrimaryKeys = std::set<std::string>;

// Shared by the coroutine and the readers.
struct IndexScan {
  IndexScanContext context;
  CatalogPointer catalog;
  TableScan scan;
  Notifier batch_taken;
  std::atomic<size_t> queued_batch_count = 0;
  BatchQueue queue{scan.batch_bytes};
  std::unique_ptr<BatchStream> table_batches;  // set before the queue finishes, if no index is used
  std::atomic<bool> is_abandoned = false;
};

// Returns nullopt if the range has more than maximum_count entries, or the table lacks the index.
Task<Result<std::optional<PrimaryKeys>>> find_primary_keys(IndexScan& state, const Table& table, IndexRange index_range,
                                                           uint64_t maximum_count) {
  const auto index = std::ranges::find(table.indexes, index_range.index, &Index::id);
  if (index == table.indexes.end()) co_return std::nullopt;
  const KeyCodec codec(table, index->name, index->columns);
  PrimaryKeys keys;
  uint64_t entry_count = 0;
  for (std::optional<KeyRange> range = std::move(index_range.range); range && !state.is_abandoned;) {
    const ExportRows request{index->id, *range, state.scan.request.lsn, maximum_count + 1 - entry_count};
    SIDEDB_CO_ASSIGN(RangeReadResult entries, co_await state.context.page_client.export_rows(request));
    entry_count += entries.rows.size();
    if (entry_count > maximum_count) co_return std::nullopt;
    for (const KeyedVersion& entry : entries.rows) {
      SIDEDB_CO_ASSIGN(const std::string_view key, codec.get_key_suffix(entry.key));
      const auto has_key = [&](const KeyRange& scanned) { return scanned.contains(key); };
      if (has_key(state.scan.request.range) && std::ranges::any_of(state.scan.ranges, has_key)) keys.emplace(key);
    }
    range = std::move(entries.remaining);
  }
  co_return keys;
}

Task<Status> read_rows(std::shared_ptr<IndexScan> state, PrimaryKeys keys) {
  ++state->context.metrics.index_scans;
  const TableScan& scan = state->scan;
  for (auto key = keys.begin(); key != keys.end();) {
    while (state->queued_batch_count >= kQueuedBatchCount && !state->is_abandoned)
      co_await state->batch_taken.wait_without_timeout();
    if (state->is_abandoned) break;
    std::vector<Task<Result<RangeReadResult>>> reads;
    for (; key != keys.end() && reads.size() < kRowsPerBatch; ++key) {
      reads.push_back(state->context.page_client.export_rows(
          {scan.table, {*key, make_next_key(*key)}, scan.request.lsn, /*row_limit=*/1}));
    }
    const std::vector<Result<RangeReadResult>> results = co_await wait_for_all(std::move(reads));
    ScanBatchWriter writer(scan.request, 0);
    for (const Result<RangeReadResult>& result : results) {
      SIDEDB_CO_TRY(result);
      for (const KeyedVersion& row : result->rows) {
        writer.add_row(row.version.row);
        ++state->context.metrics.scanned_rows;
        state->context.metrics.received_bytes += row.version.row.size();
      }
    }
    SIDEDB_CO_ASSIGN(std::string bytes, writer.finish_batch());
    const uint64_t size_bytes = bytes.size();
    SIDEDB_CO_ASSIGN(const ScanBatchPointer batch, ScanBatch::parse_bytes(std::move(bytes)));
    ++state->queued_batch_count;
    state->queue.add_batch(batch, size_bytes);
  }
  co_return Ok{};
}

Task<Status> run_scan(std::shared_ptr<IndexScan> state) {
  const TableScan& scan = state->scan;
  const std::shared_ptr<const Table> table = state->catalog->find_table(scan.table);
  const uint64_t row_count =
      co_await state->context.unit_cache.estimate_row_count(*state->catalog, scan.request.lsn, scan.table);
  const uint64_t maximum_count =
      std::clamp(row_count / kScannedRowsPerLookup, kMinimumLookupCount, kMaximumLookupCount);
  for (size_t i = 0; table && row_count >= kScannedRowsPerLookup && i < scan.index_ranges.size(); ++i) {
    SIDEDB_CO_ASSIGN(std::optional<PrimaryKeys> keys,
                     co_await find_primary_keys(*state, *table, scan.index_ranges[i], maximum_count));
    if (keys) co_return co_await read_rows(state, *std::move(keys));
  }
  state->table_batches = state->context.fetcher.start_scan(*state->catalog->find_map(scan.table), scan);
  co_return Ok{};
}

Task<> finish_scan(std::shared_ptr<IndexScan> state) {
  if (const Status status = co_await run_scan(state)) {
    state->queue.finish_scan();
  } else {
    state->queue.fail_scan(describe_read_failure(status.get_error()));
  }
}

class IndexScanReader final : public BatchStream {
 public:
  explicit IndexScanReader(std::shared_ptr<IndexScan> state) : state_(std::move(state)) {}
  IndexScanReader(const IndexScanReader&) = delete;
  ~IndexScanReader() override {
    state_->is_abandoned = true;
    state_->batch_taken.notify();
  }

  std::optional<Result<ScanBatchPointer>> read_batch(Duration timeout) override {
    std::optional<Result<ScanBatchPointer>> batch = state_->queue.read_batch(timeout);
    if (!batch || !*batch) return batch;
    if (!**batch) return state_->table_batches ? state_->table_batches->read_batch(timeout) : batch;
    --state_->queued_batch_count;
    state_->batch_taken.notify();
    return batch;
  }

 private:
  std::shared_ptr<IndexScan> state_;
};

}  // namespace

std::unique_ptr<BatchStream> start_index_scan(const IndexScanContext& context, CatalogPointer catalog, TableScan scan) {
  const auto state = std::make_shared<IndexScan>(context, std::move(catalog), std::move(scan));
  spawn_on(context.loop, [state] { return finish_scan(state); });
  return std::make_unique<IndexScanReader>(state);
}

}  // namespace sidedb
