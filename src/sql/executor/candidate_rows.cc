#include "sql/executor/candidate_rows.h"

namespace sidedb {
namespace {

constexpr size_t kConcurrentReadCount = 256;

Status add_candidate(const TableReference& reference, KeyedRow row, CandidateRows& candidates) {
  const Table& table = *reference.table;
  CellList cells;
  SIDEDB_TRY(reference.decode_row(*row.row, cells));
  for (size_t i = 0; i < table.indexes.size(); ++i) {
    std::string entry_key;
    SIDEDB_TRY(reference.codec.append_index_key(entry_key, i, cells, row.key));
    if (entry_key.empty()) continue;
    candidates[table.indexes[i].id].push_back({std::move(entry_key), RowPointer("")});
  }
  candidates[table.id].push_back(std::move(row));
  return Ok{};
}

}  // namespace

const CandidateRows* find_candidate_rows(const ExecutionContext& context, const TableReference& reference) {
  const auto state = context.node_states.find(&reference);
  return state == context.node_states.end() ? nullptr : static_cast<const CandidateRows*>(state->second.get());
}

Task<Status> set_candidate_rows(ExecutionContext& context, const TableReference& reference,
                                std::vector<std::string> keys) {
  const std::vector<MapId> maps = reference.table->list_maps();
  auto& candidates = context.get_node_state<CandidateRows>(&reference);
  for (const MapId map : maps) candidates.try_emplace(map);
  {
    const DetachableSection section;
    std::ranges::sort(keys);
    keys.erase(std::ranges::unique(keys).begin(), keys.end());
  }
  for (size_t begin = 0; begin < keys.size(); begin += kConcurrentReadCount) {
    SIDEDB_CO_TRY(co_await context.yield_and_check_interruption());
    RowKeyList batch;
    for (size_t i = begin; i < std::min(keys.size(), begin + kConcurrentReadCount); ++i)
      batch.push_back({reference.table->id, std::move(keys[i])});
    context.get_engine().prefetch_rows(batch);
    for (RowKey& key : batch) {
      SIDEDB_CO_ASSIGN(RowPointer row, co_await context.get_engine().read_row(key.map, key.key));
      if (!row) continue;
      SIDEDB_CO_TRY(
          context.count_buffered_bytes(row.get_memory_bytes() + maps.size() * (sizeof(KeyedRow) + key.key.size())));
      SIDEDB_CO_TRY(add_candidate(reference, {std::move(key.key), std::move(row)}, candidates));
    }
  }
  const DetachableSection section;
  for (auto& [map, rows] : candidates) std::ranges::sort(rows, {}, &KeyedRow::key);
  co_return Ok{};
}

Status set_only_candidate(ExecutionContext& context, const TableReference& reference, KeyedRow row) {
  auto& candidates = context.get_node_state<CandidateRows>(&reference);
  for (const MapId map : reference.table->list_maps()) candidates[map].clear();
  return add_candidate(reference, std::move(row), candidates);
}

RowPointer find_sorted_row(const std::vector<KeyedRow>& rows, std::string_view key) {
  const auto found = std::ranges::lower_bound(rows, key, {}, &KeyedRow::key);
  return found != rows.end() && found->key == key ? found->row : RowPointer();
}

RowBatch search_sorted_rows(const std::vector<KeyedRow>& rows, const KeyRange& range, Direction direction,
                            size_t row_limit) {
  const auto begin = std::ranges::lower_bound(rows, range.begin, {}, &KeyedRow::key);
  const auto end =
      std::partition_point(begin, rows.end(), [&](const auto& row) { return range.is_before_end(row.key); });
  const ptrdiff_t row_count = std::min<size_t>(end - begin, row_limit);
  RowBatch batch;
  if (direction == Direction::kForward) {
    batch.rows.assign(begin, begin + row_count);
    if (row_count < end - begin) batch.remaining = {begin[row_count].key, range.end};
  } else {
    std::reverse_copy(end - row_count, end, std::back_inserter(batch.rows));
    if (row_count < end - begin) batch.remaining = {range.begin, batch.rows.back().key};
  }
  return batch;
}

}  // namespace sidedb
