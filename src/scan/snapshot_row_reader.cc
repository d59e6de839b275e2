#include "scan/snapshot_row_reader.h"

#include <ranges>

#include "scan/offload/transaction_tables.h"
#include "sql/executor/candidate_rows.h"

namespace sidedb {
namespace {

// A request takes about as long as copying this many rows. A map is copied once its searches have taken as long as the
// copy would.
constexpr uint64_t kCopiedRowsPerRequest = 256;
constexpr uint64_t kMinimumSearchesBeforeCopy = 16;
// Reads of this many rows belong to a sequential pass, which a copy would not speed up.
constexpr size_t kMinimumSequentialRows = 512;
constexpr uint64_t kRowsPerCopyRequest = 4096;

}  // namespace

SnapshotRowReader::~SnapshotRowReader() {
  for (const MapState& state : std::views::values(maps_)) budget_.available_bytes += state.size_bytes;
}

Task<Result<RowBatch>> SnapshotRowReader::read_range(MapId map, KeyRange range, Direction direction, size_t row_limit) {
  if (range.is_empty()) co_return RowBatch{};
  MapState& state = maps_[map];
  if (row_limit < kMinimumSequentialRows) ++state.search_count;
  if (!state.has_tried_copy &&
      state.search_count > kMinimumSearchesBeforeCopy + snapshot_->estimate_row_count(map) / kCopiedRowsPerRequest) {
    state.has_tried_copy = true;
    SIDEDB_CO_TRY(co_await copy_map(map, state));
  }
  if (state.rows) co_return search_sorted_rows(*state.rows, range, direction, row_limit);
  co_return co_await fetch_rows({map, std::move(range), snapshot_->get_lsn(), row_limit, direction});
}

Task<Result<RowBatch>> SnapshotRowReader::fetch_rows(ExportRows request) {
  co_await pacer_.pace_statement();
  if (interruption_) co_return *interruption_;
  const auto* transaction_tables = dynamic_cast<const TransactionTables*>(snapshot_.get());
  if (transaction_tables != nullptr && !transaction_tables->is_map_stored(request.map))
    co_return transaction_tables->complete_batch(request, {});
  pending_response_ = start_task(page_client_.export_rows(request));
  SIDEDB_CO_ASSIGN(RangeReadResult response, co_await pending_response_);
  pacer_.end_wait();
  RowBatch batch{.remaining = std::move(response.remaining)};
  batch.rows.reserve(response.rows.size());
  for (KeyedVersion& row : response.rows) batch.rows.push_back({std::move(row.key), RowPointer(row.version.row)});
  if (transaction_tables != nullptr) co_return transaction_tables->complete_batch(request, std::move(batch));
  co_return batch;
}

Task<Status> SnapshotRowReader::copy_map(MapId map, MapState& state) {
  std::vector<KeyedRow> rows;
  for (std::optional<KeyRange> range = KeyRange(); range;) {
    SIDEDB_CO_ASSIGN(RowBatch batch, co_await fetch_rows({map, *range, snapshot_->get_lsn(), kRowsPerCopyRequest}));
    uint64_t batch_bytes = 0;
    for (const KeyedRow& row : batch.rows) batch_bytes += sizeof row + row.key.size() + row.row.get_memory_bytes();
    if (batch_bytes > budget_.available_bytes) {
      budget_.available_bytes += std::exchange(state.size_bytes, 0);
      co_return Ok{};
    }
    budget_.available_bytes -= batch_bytes;
    state.size_bytes += batch_bytes;
    std::ranges::move(batch.rows, std::back_inserter(rows));
    range = std::move(batch.remaining);
  }
  state.rows = std::move(rows);
  co_return Ok{};
}

}  // namespace sidedb
