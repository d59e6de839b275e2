#include "sql/constraints/latest_rows.h"

namespace sidedb {
namespace {

constexpr size_t kFirstBatchRows = 16;
constexpr size_t kMaximumBatchRows = 256;

}  // namespace

Task<Status> visit_latest_rows(ExecutionContext& context, MapId map, KeyRange range, BatchVisitor visit_batch,
                               Lsn* read_lsn) {
  Lsn lsn;
  for (size_t row_limit = kFirstBatchRows;; row_limit = kMaximumBatchRows) {
    SIDEDB_CO_ASSIGN(RowBatch batch, co_await context.get_engine().read_latest_range(map, range, row_limit, lsn));
    if (read_lsn != nullptr) *read_lsn = lsn;
    SIDEDB_CO_ASSIGN(const Flow flow, co_await visit_batch(batch.rows));
    if (flow == Flow::kStop || !batch.remaining) co_return Ok{};
    range = *std::move(batch.remaining);
    SIDEDB_CO_TRY(co_await context.yield_and_check_interruption());
  }
}

Task<Status> record_range_read(ExecutionContext& context, MapId table, MapId map, const KeyCodec& codec,
                               KeyRange keys) {
  for (std::optional<KeyRange> range = std::move(keys); range;) {
    SIDEDB_CO_ASSIGN(RowBatch batch,
                     co_await context.get_engine().read_range(map, *range, Direction::kForward, kMaximumBatchRows));
    // An entry that a load has left stale becomes valid through a change of its row alone.
    for (size_t i = 0; map != table && i < batch.rows.size(); ++i) {
      SIDEDB_CO_ASSIGN(const std::string_view key, codec.get_key_suffix(batch.rows[i].key));
      SIDEDB_CO_TRY(co_await context.get_engine().read_row(table, key));
    }
    range = std::move(batch.remaining);
    if (range) SIDEDB_CO_TRY(co_await context.yield_and_check_interruption());
  }
  co_return Ok{};
}

Task<Result<RowPointer>> read_row_at(ReadAccess& engine, MapId map, std::string_view key, Lsn lsn) {
  KeyRange range{std::string(key), make_next_key(key)};
  SIDEDB_CO_ASSIGN(const RowBatch batch, co_await engine.read_latest_range(map, std::move(range), 1, lsn));
  co_return batch.rows.empty() ? RowPointer() : batch.rows.front().row;
}

Task<Status> read_latest_indexed_rows(ReadAccess& engine, MapId table, const KeyCodec& index_codec,
                                      std::span<KeyedRow> entries) {
  RowKeyList row_keys;
  for (KeyedRow& entry : entries) {
    SIDEDB_CO_ASSIGN(const std::string_view key, index_codec.get_key_suffix(entry.key));
    entry.key = row_keys.emplace_back(RowKey{table, std::string(key)}).key;
  }
  if (row_keys.size() > 1) engine.prefetch_rows(row_keys);
  for (KeyedRow& entry : entries) {
    SIDEDB_CO_ASSIGN(entry.row, co_await engine.read_latest_row(table, entry.key));
  }
  co_return Ok{};
}

}  // namespace sidedb
