#include "bulk_load/constraints/preview_reader.h"

#include "runtime/synchronization.h"
#include "sql/constraints/table_constraints.h"

namespace sidedb {
namespace {

constexpr size_t kRangesPerRequest = 8192;
constexpr uint64_t kRowsPerLoopBatch = 512;

}  // namespace

SortedKeys sort_keys(std::vector<std::string> keys) {
  if (!std::ranges::is_sorted(keys)) std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  return keys;
}

std::span<const std::string> find_keys_with_prefix(const SortedKeys& keys, std::string_view prefix) {
  return std::ranges::equal_range(keys, prefix, {}, [&](std::string_view key) { return key.substr(0, prefix.size()); });
}

Task<Status> PreviewReader::run_computation(std::function<Status()> function) const {
  if (compute_pool_ == nullptr) co_return function();
  co_return co_await run_blocking(*compute_pool_, [&] { return function(); });
}

Status PreviewReader::decode_rows(MapId table, std::span<const PreviewRow> rows, const RowVisitor& visitor) const {
  const CheckedTable& checked = constraints_.get_table(table);
  std::vector<Cell> cells(checked.definition->columns.size());
  for (const auto& [key, row] : rows) {
    SIDEDB_TRY(checked.codec.decode_row(row, cells));
    SIDEDB_TRY(visitor(key, cells));
  }
  return Ok{};
}

Task<Status> PreviewReader::read_ranges(MapId map, PreviewRows selection, std::vector<KeyRange> ranges,
                                        BatchVisitor visitor) const {
  PreviewLoad request{source_, map, selection, {}, std::move(ranges)};
  if (constraints_.get_tables().contains(map)) request.columns = constraints_.get_table(map).columns;
  if (compute_pool_ == nullptr) request.row_limit = kRowsPerLoopBatch;
  co_return co_await read_preview_batches(pages_, std::move(request), std::move(visitor));
}

Task<Status> PreviewReader::read_prefixes(MapId map, PreviewRows selection, const SortedKeys& prefixes,
                                          bool are_whole_keys, BatchVisitor visitor) const {
  for (size_t first = 0; first < prefixes.size(); first += kRangesPerRequest) {
    std::vector<KeyRange> ranges(std::min(kRangesPerRequest, prefixes.size() - first));
    std::ranges::transform(std::span(prefixes).subspan(first, ranges.size()), ranges.begin(), [&](const auto& prefix) {
      return are_whole_keys ? KeyRange{prefix, make_next_key(prefix)} : make_prefix_range(prefix);
    });
    SIDEDB_CO_TRY(co_await read_ranges(map, selection, std::move(ranges), visitor));
  }
  co_return Ok{};
}

Task<Status> PreviewReader::find_rows(const SearchKey& key, PreviewRows selection, const SortedKeys& prefixes,
                                      MatchVisitor visitor) const {
  std::string prefix;
  const RowVisitor match_row = [&](const std::string& row_key, std::span<const Cell> cells) -> Status {
    prefix.clear();
    SIDEDB_TRY(key.prefix_codec.append_value(prefix, cells));
    const auto match = std::ranges::lower_bound(prefixes, prefix);
    if (match == prefixes.end() || *match != prefix) return Ok{};  // a stale entry has led to the row
    return visitor(match - prefixes.begin(), row_key, cells);
  };
  const BatchVisitor match_rows = [&](std::vector<PreviewRow>& rows) {
    return run_computation([&] { return decode_rows(key.table, rows, match_row); });
  };
  if (key.map == key.table) {
    const bool are_whole_keys = key.prefix_codec.get_key_codec().get_parts().size() == key.codec.get_parts().size();
    co_return co_await read_prefixes(key.table, selection, prefixes, are_whole_keys, match_rows);
  }
  const BatchVisitor follow_entries = [&](std::vector<PreviewRow>& entries) -> Task<Status> {
    SortedKeys row_keys;
    SIDEDB_CO_TRY(co_await run_computation([&]() -> Status {
      for (const PreviewRow& entry : entries) {
        SIDEDB_ASSIGN(const std::string_view row_key, key.codec.get_key_suffix(entry.key));
        row_keys.emplace_back(row_key);
      }
      row_keys = sort_keys(std::move(row_keys));
      return Ok{};
    }));
    co_return co_await read_prefixes(key.table, selection, row_keys, /*are_whole_keys=*/true, match_rows);
  };
  co_return co_await read_prefixes(key.map, selection, prefixes, /*are_whole_keys=*/false, follow_entries);
}

Task<Status> read_preview_batches(PageClient& pages, PreviewLoad request, PreviewReader::BatchVisitor visitor) {
  while (!request.ranges.empty()) {
    SIDEDB_CO_ASSIGN(PreviewBatch batch, co_await pages.preview_load(request));
    if (!batch.rows.empty()) SIDEDB_CO_TRY(co_await visitor(batch.rows));
    if (batch.resume_key.empty()) break;
    std::erase_if(request.ranges, [&](const KeyRange& range) { return !range.is_before_end(batch.resume_key); });
    if (!request.ranges.empty()) request.ranges.front().begin = std::move(batch.resume_key);
  }
  co_return Ok{};
}

PreviewLoad make_staged_rows_request(const OpenLoad& load, const Table& table) {
  const PreviewSource source{load.id, load.seal_lsn, PreviewPriority::kCached};
  PreviewLoad request{source, table.id, PreviewRows::kStaged, {}, {KeyRange{}}, kRowsPerLoopBatch};
  for (const Column& column : table.columns) request.columns.push_back(column.id);
  return request;
}

Task<Result<UpdatedColumns>> read_updated_columns(PageClient& pages, const Catalog& catalog, const OpenLoad& load) {
  UpdatedColumns updated_columns;
  for (const MapId id : load.begin.tables) {
    const std::shared_ptr<const Table> table = catalog.find_table(id);
    if (load.begin.mode != LoadMode::kUpdate || !table || !has_constraints(*table)) continue;
    PreviewLoad request = make_staged_rows_request(load, *table);
    request.row_limit = 1;
    std::vector<ColumnId>& columns = updated_columns[id];
    do {
      SIDEDB_CO_ASSIGN(const PreviewBatch batch, co_await pages.preview_load(request));
      for (const PreviewRow& staged : batch.rows) {
        for (RowReader reader(staged.row); reader.read_next();) columns.push_back(reader.get_column());
      }
      request.ranges.front().begin = batch.resume_key;
    } while (columns.empty() && !request.ranges.front().begin.empty());
  }
  co_return updated_columns;
}

}  // namespace sidedb
