#include "sql/executor/original_rows.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace sidedb {
namespace {

class OriginalRowsNode : public PlanNode {
 public:
  explicit OriginalRowsNode(PlanNodePointer input) : input_(std::move(input)) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t expected_row_count,
                            RowConsumer consume_row) const override {
    context.original_rows = &context.get_node_state<OriginalRows>(this);
    return input_->produce_rows(context, expected_row_count, consume_row);
  }

 private:
  PlanNodePointer input_;
};

class UnmodifiedRowNode : public PlanNode {
 public:
  UnmodifiedRowNode(PlanNodePointer input, const TableReference& reference)
      : input_(std::move(input)), reference_(reference) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t expected_row_count,
                            RowConsumer consume_row) const override {
    absl::flat_hash_set<std::string> produced_keys;
    const auto filter_row = [&]() -> Task<Result<Flow>> {
      const std::string& key = context.frame.rows[reference_.row_index].key;
      const bool is_written =
          context.original_rows != nullptr && context.original_rows->find_row(reference_.table->id, key) != nullptr;
      if (is_written || !produced_keys.insert(key).second) co_return Flow::kContinue;
      co_return co_await consume_row();
    };
    co_return co_await input_->produce_rows(context, expected_row_count, filter_row);
  }

 private:
  PlanNodePointer input_;
  const TableReference& reference_;
};

}  // namespace

Task<Status> OriginalRows::record_write(const TableReference& reference, std::string_view key,
                                        ExecutionContext& context) {
  const Table& table = *reference.table;
  if (find_row(table.id, key) != nullptr) co_return Ok{};
  SIDEDB_CO_ASSIGN(const RowPointer row, co_await context.get_engine().read_row(table.id, key));
  co_return add_row(reference, key, row, context);
}

Status OriginalRows::add_row(const TableReference& reference, std::string_view key, const RowPointer& row,
                             ExecutionContext& context) {
  const Table& table = *reference.table;
  rows_[table.id].emplace(key, row);
  if (!row) return Ok{};
  CellList cells;
  SIDEDB_TRY(reference.decode_row(*row, cells));
  for (size_t i = 0; i < table.indexes.size(); ++i) {
    std::string index_key;
    SIDEDB_TRY(reference.codec.append_index_key(index_key, i, cells, key));
    if (index_key.empty()) continue;
    SIDEDB_TRY(context.count_buffered_bytes(sizeof(KeyedRow) + index_key.size()));
    rows_[table.indexes[i].id].try_emplace(std::move(index_key), "");
  }
  return context.count_buffered_bytes(sizeof(KeyedRow) + key.size() + row.get_memory_bytes());
}

const RowPointer* OriginalRows::find_row(MapId map, std::string_view key) const {
  const auto rows = rows_.find(map);
  if (rows == rows_.end()) return nullptr;
  const auto row = rows->second.find(key);
  return row == rows->second.end() ? nullptr : &row->second;
}

void OriginalRows::restore_batch(MapId map, KeyRange range, Direction direction, RowBatch& batch) const {
  const auto found = rows_.find(map);
  if (found == rows_.end()) return;
  const auto& rows = found->second;
  range = batch.get_covered_range(std::move(range), direction);
  std::erase_if(batch.rows, [&](const KeyedRow& row) { return rows.contains(row.key); });
  for (auto row = rows.lower_bound(range.begin); row != rows.end() && range.contains(row->first); ++row) {
    if (row->second) batch.rows.push_back({row->first, row->second});
  }
  std::ranges::sort(batch.rows, {}, &KeyedRow::key);
  if (direction == Direction::kBackward) std::ranges::reverse(batch.rows);
}

PlanNodePointer make_original_rows_node(PlanNodePointer input) {
  return std::make_unique<OriginalRowsNode>(std::move(input));
}

PlanNodePointer make_unmodified_row_node(PlanNodePointer input, const TableReference& reference) {
  return std::make_unique<UnmodifiedRowNode>(std::move(input), reference);
}

}  // namespace sidedb
