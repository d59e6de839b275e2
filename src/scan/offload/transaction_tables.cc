#include "scan/offload/transaction_tables.h"

#include <mutex>

#include "catalog/databases.h"
#include "common/serialization.h"
#include "storage/scan/scan_batch_writer.h"

namespace sidedb {
namespace {

// The uncommitted rows of a scan, followed by the stored ones.
class CombinedStream final : public BatchStream {
 public:
  // The viewed rows outlive the stream. stored_batches may be null.
  CombinedStream(ScanRequest request, std::vector<std::string_view> rows, std::unique_ptr<BatchStream> stored_batches)
      : request_(std::move(request)), rows_(std::move(rows)), stored_batches_(std::move(stored_batches)) {}

  std::optional<Result<ScanBatchPointer>> read_batch(Duration timeout) override {
    if (const std::span<const std::string_view> rows = take_rows(); !rows.empty()) return encode_batch(rows);
    if (!stored_batches_) return Result<ScanBatchPointer>(nullptr);
    return stored_batches_->read_batch(timeout);
  }

 private:
  std::span<const std::string_view> take_rows() {
    const std::scoped_lock lock(mutex_);
    const size_t begin = next_index_;
    for (uint64_t size_bytes = 0;
         next_index_ < std::min(rows_.size(), begin + kMaximumBlockRows) && size_bytes < request_.target_bytes;)
      size_bytes += rows_[next_index_++].size();
    return std::span(rows_).subspan(begin, next_index_ - begin);
  }

  Result<ScanBatchPointer> encode_batch(std::span<const std::string_view> rows) const {
    ScanBatchWriter writer(request_, 0);
    for (const std::string_view row : rows) writer.add_row(row);
    SIDEDB_ASSIGN(std::string bytes, writer.finish_batch());
    return ScanBatch::parse_bytes(std::move(bytes));
  }

  const ScanRequest request_;
  const std::vector<std::string_view> rows_;
  const std::unique_ptr<BatchStream> stored_batches_;
  std::mutex mutex_;
  size_t next_index_ = 0;
};

}  // namespace

Task<Result<std::shared_ptr<const TransactionTables>>> TransactionTables::create(SnapshotSource& snapshots,
                                                                                 TransactionView view,
                                                                                 std::string database_name) {
  const auto tables = std::make_shared<TransactionTables>();
  SIDEDB_CO_ASSIGN(tables->snapshot_, co_await snapshots.pin_snapshot(view.snapshot_lsn, /*is_recent=*/true));
  SnapshotPointer definitions = tables->snapshot_;
  if (view.catalog_lsn != view.snapshot_lsn) {
    SIDEDB_CO_ASSIGN(definitions, co_await snapshots.pin_snapshot(view.catalog_lsn, /*is_recent=*/true));
  }
  SIDEDB_CO_ASSIGN(const CatalogPointer catalog,
                   definitions->get_catalog().apply(view.catalog_changes, Lsn(view.catalog_lsn.value + 1)));
  tables->catalog_ = *select_database(catalog, find_database_id(*catalog->access, database_name));
  // These two locate the stored rows, also for the fragments on other workers.
  tables->catalog_.lsn = tables->snapshot_->get_catalog().lsn;
  tables->catalog_.maps = tables->snapshot_->get_catalog().maps;
  tables->writes_ = std::move(view.writes);
  for (const auto& [id, writes] : tables->writes_) {
    const std::shared_ptr<const Table> table = catalog->find_table(id);
    if (!table)
      co_return make_error(ErrorCode::kUndefinedTable, "table {} does not exist at LSN {}", id, view.catalog_lsn);
    const std::shared_ptr<const Table> stored_table = tables->snapshot_->get_catalog().find_table(id);
    if (writes.empty() && stored_table && serialize(*stored_table) == serialize(*table)) continue;
    tables->is_committed_state_ = false;
    tables->remove_unusable_indexes(id);
  }
  if (tables->writes_.contains(view.keyed_table)) tables->add_key_column(view.keyed_table);
  co_return tables;
}

void TransactionTables::add_key_column(MapId table) {
  const auto definition = std::make_shared<Table>(*catalog_.find_table(table));
  keyed_table_ = table;
  key_column_ = ColumnId(++definition->last_column_id.value);
  definition->columns.push_back({key_column_, std::string(kRowKeyColumnName), {TypeId::kBytea}});
  catalog_.tables[table] = definition;
}

// Page servers lack the entries of uncommitted rows, and those of an index that was built after the snapshot.
void TransactionTables::remove_unusable_indexes(MapId table) {
  const std::shared_ptr<const Table> stored_table = snapshot_->get_catalog().find_table(table);
  const auto definition = std::make_shared<Table>(*catalog_.find_table(table));
  std::erase_if(definition->indexes, [&](const Index& index) {
    return !find_writes(table).empty() || !stored_table ||
           std::ranges::count(stored_table->indexes, index.id, &Index::id) == 0;
  });
  catalog_.tables[table] = definition;
}

std::span<const UncommittedWrite> TransactionTables::find_writes(MapId map, const KeyRange& range) const {
  const auto writes = writes_.find(map);
  if (writes == writes_.end()) return {};
  const auto begin = std::ranges::lower_bound(writes->second, range.begin, {}, &UncommittedWrite::key);
  return {begin, std::partition_point(begin, writes->second.end(),
                                      [&](const UncommittedWrite& write) { return range.is_before_end(write.key); })};
}

uint64_t TransactionTables::estimate_row_count(MapId table) const {
  return (is_map_stored(table) ? snapshot_->estimate_row_count(table) : 1) + find_writes(table).size();
}

// Batches have no keys, so the page servers are asked for the ranges between the written keys.
std::unique_ptr<BatchStream> TransactionTables::start_scan(TableScan scan) const {
  if (is_map_stored(scan.table) && find_writes(scan.table).empty()) return snapshot_->start_scan(std::move(scan));
  std::vector<std::string_view> rows;
  for (const KeyRange& requested_range : std::exchange(scan.ranges, {})) {
    KeyRange range = intersect_ranges(requested_range, scan.request.range);
    for (const UncommittedWrite& write : find_writes(scan.table, range)) {
      if (write.row) rows.emplace_back(*write.row);
      scan.ranges.push_back({std::exchange(range.begin, make_next_key(write.key)), write.key});
    }
    scan.ranges.push_back(std::move(range));
  }
  std::erase_if(scan.ranges, std::mem_fn(&KeyRange::is_empty));
  const bool has_stored_rows = is_map_stored(scan.table) && !scan.ranges.empty();
  return std::make_unique<CombinedStream>(scan.request, std::move(rows),
                                          has_stored_rows ? snapshot_->start_scan(scan) : nullptr);
}

RowBatch TransactionTables::complete_batch(const ExportRows& request, RowBatch batch) const {
  apply_writes(request, batch);
  if (request.map != keyed_table_) return batch;
  std::string bytes;
  for (KeyedRow& row : batch.rows) {
    bytes.clear();
    RowWriter writer(bytes);
    for (RowReader reader(*row.row); reader.read_next();) writer.append_cell(reader.get_column(), reader.get_cell());
    writer.append_cell(key_column_, Cell::make_bytes(row.key));
    row.row = RowPointer(bytes);
  }
  return batch;
}

void TransactionTables::apply_writes(const ExportRows& request, RowBatch& batch) const {
  const auto writes = find_writes(request.map, batch.get_covered_range(request.range, request.direction));
  if (writes.empty()) return;
  std::erase_if(batch.rows, [&](const KeyedRow& row) {
    return std::ranges::binary_search(writes, row.key, {}, &UncommittedWrite::key);
  });
  for (const UncommittedWrite& write : writes) {
    if (write.row) batch.rows.push_back({write.key, RowPointer(*write.row)});
  }
  std::ranges::sort(batch.rows, {}, &KeyedRow::key);
  if (request.direction == Direction::kBackward) std::ranges::reverse(batch.rows);
}

}  // namespace sidedb
