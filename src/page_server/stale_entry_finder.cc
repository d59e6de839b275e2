#include "page_server/stale_entry_finder.h"

#include <set>

#include "runtime/bulk_pacing.h"
#include "storage/version_cursor.h"

namespace sidedb {
namespace {

uint64_t count_versions(std::span<const ShardView> replicas) {
  uint64_t version_count = 0;
  for (const ShardView& replica : replicas) version_count += estimate_view_size(replica).row_count;
  return version_count;
}

}  // namespace

uint64_t StaleEntryFinder::compute_partition_count(std::span<const ShardView> replicas, uint64_t memory_bytes) {
  return count_versions(replicas) * kBloomBitsPerKey / 8 / std::max<uint64_t>(memory_bytes, 1) + 1;
}

StaleEntryFinder::StaleEntryFinder(const Table& table, size_t index_position, std::vector<ShardView> replicas, Lsn lsn,
                                   KeyPartition partition)
    : codec_(table),
      column_count_(table.columns.size()),
      index_position_(index_position),
      replicas_(std::move(replicas)),
      lsn_(lsn),
      partition_(partition),
      current_keys_(KeyFilter::make_bloom_filter(count_versions(replicas_) / partition.count)),
      row_counts_(replicas_.size()) {
  std::set<ColumnId> columns;
  for (const KeyColumn& part : table.primary_key) columns.insert(part.column);
  for (const KeyColumn& part : table.indexes[index_position].columns) columns.insert(part.column);
  scan_columns_.assign(columns.begin(), columns.end());
  for (const ColumnId column : columns) column_indexes_.push_back(table.get_column_index(column));
}

Status StaleEntryFinder::add_rows(const ScanBatch& batch) {
  std::vector<Cell> absent_cells(column_count_);  // what a reader sees for a column that a row does not store
  SIDEDB_TRY(codec_.decode_row({}, absent_cells));
  std::vector<Cell> cells = absent_cells;
  std::vector<DecodedColumn> columns(scan_columns_.size());
  std::string primary_key;
  std::string index_key;
  for (size_t block = 0; block < batch.get_block_count(); ++block) {
    pace_bulk_thread();
    for (size_t i = 0; i < columns.size(); ++i) SIDEDB_TRY(batch.decode_column(block, i, columns[i]));
    for (size_t row = 0, row_count = batch.get_row_count(block); row < row_count; ++row) {
      for (size_t i = 0; i < columns.size(); ++i) {
        const Cell cell = columns[i].get_cell(row);
        cells[column_indexes_[i]] = cell.kind == CellKind::kAbsent ? absent_cells[column_indexes_[i]] : cell;
      }
      primary_key.clear();
      index_key.clear();
      SIDEDB_TRY(codec_.append_primary_key(primary_key, cells));
      SIDEDB_TRY(codec_.append_index_key(index_key, index_position_, cells, primary_key));
      add_current_key(index_key);
    }
  }
  return Ok{};
}

void StaleEntryFinder::add_current_key(std::string_view key) {
  const auto replica =
      std::ranges::partition_point(replicas_, [&](const ShardView& view) { return !view.range.is_before_end(key); });
  if (replica == replicas_.end() || key < replica->range.begin || !partition_.contains(key)) return;
  current_keys_.add_bloom_key(key);
  ++row_counts_[replica - replicas_.begin()];
}

Status StaleEntryFinder::write_tombstones(size_t replica_index, SegmentBuilder& output) const {
  SIDEDB_ASSIGN(const auto cursor, VersionCursor::open_cursor(
                                       replicas_[replica_index],
                                       {.access = PageAccess::kStreamed, .minimum_lsn = lsn_, .maximum_lsn = lsn_}));
  uint64_t current_count = 0;
  for (size_t key_count = 1; cursor->has_next_key(); ++key_count) {
    if (key_count % kRowsPerPacingCall == 0) pace_bulk_thread();
    SIDEDB_TRY(cursor->read_next_key());
    const VersionReference* entry = cursor->find_existing_row(lsn_);
    if (entry == nullptr || !partition_.contains(cursor->get_key())) continue;
    if (current_keys_.may_contain(cursor->get_key())) {
      ++current_count;
    } else if (entry->header.stamp.visibility < lsn_) {  // a tombstone at lsn_ would tie with a version at lsn_
      SIDEDB_TRY(output.append_row(cursor->get_key(), VersionKind::kTombstone, {}, {}));
    }
  }
  if (current_count < row_counts_[replica_index]) {
    return make_error(ErrorCode::kInternalError, "an index replica has {} current entries for {} rows at LSN {}",
                      current_count, row_counts_[replica_index], lsn_);
  }
  return output.finish();
}

}  // namespace sidedb
