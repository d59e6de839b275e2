// Reads a table by primary keys, by ranges of its primary key, or through an index.
#include <algorithm>
#include <ranges>

#include "sql/executor/plan_node.h"

namespace sidedb {
namespace {

// Also the number of rows that are fetched concurrently, and that are processed without yielding to the loop.
constexpr uint64_t kMaximumBatchRows = 256;

class ScanNode : public PlanNode {
 public:
  ScanNode(const TableReference& reference, KeySearch search)
      : reference_(reference), table_(*reference.table), search_(std::move(search)) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t expected_row_count,
                            RowConsumer consume_row) const override {
    return search_.is_point_lookup ? read_keys(context, consume_row)
                                   : read_ranges(context, expected_row_count, consume_row);
  }

 private:
  Result<KeyList> compute_ordered_prefixes(ExecutionContext& context) const {
    SIDEDB_ASSIGN(KeyList prefixes, compute_key_prefixes(search_.equalities, context));
    if (search_.direction == Direction::kBackward) std::ranges::reverse(prefixes);
    return prefixes;
  }

  Task<Status> read_keys(ExecutionContext& context, RowConsumer consume_row) const {
    SIDEDB_CO_ASSIGN(KeyList keys, compute_ordered_prefixes(context));
    for (size_t i = 0; i < keys.size(); ++i) {
      if (i % kMaximumBatchRows == 0) {
        if (i > 0) SIDEDB_CO_TRY(co_await context.yield_and_check_interruption());
        if (i + 1 < keys.size()) prefetch_first_batch(context, std::span(keys).subspan(i + 1));
      }
      SIDEDB_CO_TRY(context.count_examined_rows(1));
      SIDEDB_CO_ASSIGN(RowPointer row, co_await context.get_engine().read_row(table_.id, keys[i]));
      if (!row) continue;
      SIDEDB_CO_TRY(reference_.load_row(context.frame, {std::move(keys[i]), std::move(row)}));
      SIDEDB_CO_ASSIGN(const Flow flow, co_await consume_row());
      if (flow == Flow::kStop) break;
    }
    co_return Ok{};
  }

  void prefetch_first_batch(ExecutionContext& context, std::span<const std::string> keys) const {
    RowKeyList batch;
    for (const std::string& key : keys | std::views::take(kMaximumBatchRows - 1)) batch.push_back({table_.id, key});
    context.get_engine().prefetch_rows(batch);
  }

  Task<Status> read_ranges(ExecutionContext& context, uint64_t expected_row_count, RowConsumer consume_row) const {
    const MapId map = search_.index_position ? table_.indexes[*search_.index_position].id : table_.id;
    uint64_t batch_size = std::clamp<uint64_t>(expected_row_count, 1, kMaximumBatchRows);
    SIDEDB_CO_ASSIGN(const KeyList prefixes, compute_ordered_prefixes(context));
    bool is_first_batch = true;
    for (const std::string& prefix : prefixes) {
      SIDEDB_CO_ASSIGN(std::optional<KeyRange> range, compute_key_range(search_, prefix, context));
      while (range) {
        if (!std::exchange(is_first_batch, false)) SIDEDB_CO_TRY(co_await context.yield_and_check_interruption());
        SIDEDB_CO_ASSIGN(RowBatch batch, co_await context.get_engine().read_range(map, *std::move(range),
                                                                                  search_.direction, batch_size));
        if (batch.rows.empty() && prefixes.size() > 1) SIDEDB_CO_TRY(context.count_examined_rows(1));
        SIDEDB_CO_ASSIGN(const Flow flow, co_await consume_batch(context, batch.rows, consume_row));
        if (flow == Flow::kStop) co_return Ok{};
        range = std::move(batch.remaining);
        batch_size = std::min(batch_size * 2, kMaximumBatchRows);
      }
    }
    co_return Ok{};
  }

  Task<Result<Flow>> consume_batch(ExecutionContext& context, std::span<KeyedRow> batch,
                                   RowConsumer consume_row) const {
    if (search_.index_position) SIDEDB_CO_TRY(prefetch_indexed_rows(context, batch));
    for (KeyedRow& item : batch) {
      SIDEDB_CO_TRY(context.count_examined_rows(1));
      if (search_.index_position) {
        SIDEDB_CO_ASSIGN(item, co_await read_indexed_row(context, item.key));
        if (!item.row) continue;
      }
      SIDEDB_CO_TRY(reference_.load_row(context.frame, std::move(item)));
      SIDEDB_CO_ASSIGN(const Flow flow, co_await consume_row());
      if (flow == Flow::kStop) co_return flow;
    }
    co_return Flow::kContinue;
  }

  Status prefetch_indexed_rows(ExecutionContext& context, std::span<const KeyedRow> entries) const {
    RowKeyList keys;
    for (const KeyedRow& entry : entries) {
      SIDEDB_ASSIGN(const auto key, reference_.codec.extract_primary_key(*search_.index_position, entry.key));
      keys.push_back({table_.id, std::string(key)});
    }
    context.get_engine().prefetch_rows(keys);
    return Ok{};
  }

  // The row is null if the entry is stale.
  Task<Result<KeyedRow>> read_indexed_row(ExecutionContext& context, std::string_view entry_key) const {
    SIDEDB_CO_ASSIGN(const auto key, reference_.codec.extract_primary_key(*search_.index_position, entry_key));
    SIDEDB_CO_ASSIGN(RowPointer row, co_await context.get_engine().read_row(table_.id, key));
    if (!row) co_return KeyedRow{};
    SIDEDB_CO_ASSIGN(const bool is_current, is_entry_current(entry_key, key, *row));
    co_return is_current ? KeyedRow{std::string(key), std::move(row)} : KeyedRow{};
  }

  Result<bool> is_entry_current(std::string_view entry_key, std::string_view primary_key, std::string_view row) const {
    CellList cells;
    SIDEDB_TRY(reference_.decode_row(row, cells));
    std::string expected_key;
    expected_key.reserve(entry_key.size());
    SIDEDB_TRY(reference_.codec.append_index_key(expected_key, *search_.index_position, cells, primary_key));
    return expected_key == entry_key;
  }

  const TableReference& reference_;
  const Table& table_;
  KeySearch search_;
};

}  // namespace

PlanNodePointer make_scan_node(const TableReference& reference, KeySearch search) {
  return std::make_unique<ScanNode>(reference, std::move(search));
}

}  // namespace sidedb
